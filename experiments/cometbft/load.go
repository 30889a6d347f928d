package main

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

const (
	transactionSize = 250
	// copyCount is the number of upcoming proposers that get each transaction.
	copyCount = 3
	// warmHeight is a height by which every validator has proposed.
	warmHeight   = 100
	startDelay   = 5 * time.Second
	startTimeout = time.Minute
	drainTimeout = 5 * time.Second
)

// chain records the blocks of validator 0.
type chain struct {
	mutex       sync.Mutex
	height      int
	committedAt map[int]time.Time
}

func (c *chain) readBlocks(output io.Reader) {
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, 16<<20)
	for lines.Scan() {
		now, fields := time.Now(), strings.Fields(lines.Text())
		c.mutex.Lock()
		c.height, _ = strconv.Atoi(fields[0])
		for _, field := range fields[1:] {
			index, _ := strconv.Atoi(field)
			if c.committedAt[index].IsZero() {
				c.committedAt[index] = now
			}
		}
		c.mutex.Unlock()
	}
}

func (c *chain) getProgress() (height, committedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.height, len(c.committedAt)
}

// waitUntil reports whether condition held within timeout.
func (c *chain) waitUntil(timeout time.Duration, condition func(height, committedCount int) bool) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if condition(c.getProgress()) {
			return true
		}
	}
	return false
}

type child struct {
	*exec.Cmd
	// transactions is long enough that a slow validator never delays the load.
	transactions chan string
}

func startChild(index int, dataDirectory string, startTime time.Time, blocks *chain) (*child, error) {
	command := exec.Command(os.Args[0], append(slices.Clone(os.Args[1:]), "-validator", strconv.Itoa(index),
		"-dir", filepath.Join(dataDirectory, strconv.Itoa(index)), "-genesis-time", fmt.Sprint(startTime.Unix()))...)
	command.Env, command.Stderr = append(os.Environ(), "GOGC=400", "GOMAXPROCS=4"), os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	err := errors.Join(inputErr, outputErr, command.Start())
	if err != nil {
		return nil, fmt.Errorf("start validator %d: %w", index, err)
	}
	started := &child{command, make(chan string, 1<<16)}
	go blocks.readBlocks(output)
	go func() {
		for transaction := range started.transactions {
			_, _ = io.WriteString(input, transaction) // a lost transaction counts as failed
		}
	}()
	return started, nil
}

func sumCPUSeconds(children []*child) (total float64) {
	for _, validator := range children {
		process, _ := procfs.NewProc(validator.Process.Pid) // the directory remains until Wait
		stat, _ := process.Stat()
		total += stat.CPUTime()
	}
	return total
}

// offerLoad returns the scheduled time of each transaction.
func offerLoad(children []*child, blocks *chain) (scheduled []time.Time) {
	for next, end := time.Now(), time.Now().Add(*duration); next.Before(end); {
		time.Sleep(time.Until(next))
		transaction := fmt.Sprintf("%d=", len(scheduled))
		for len(transaction) < transactionSize {
			transaction += rand.Text()
		}
		// Validator (h - 1) mod n proposes height h, and the block after height has probably been proposed.
		height, _ := blocks.getProgress()
		for i := range copyCount {
			children[(height+1+i)%len(children)].transactions <- transaction[:transactionSize] + "\n"
		}
		scheduled = append(scheduled, next)
		next = next.Add(time.Duration(mathrand.ExpFloat64() / *rate * float64(time.Second)))
	}
	return scheduled
}

// listLatencies returns the sorted waits in milliseconds. That of a transaction without a block is infinite.
func (c *chain) listLatencies(scheduled []time.Time) []float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latencies := slices.Repeat([]float64{math.Inf(1)}, len(scheduled))
	for index, committedAt := range c.committedAt {
		latencies[index] = committedAt.Sub(scheduled[index]).Seconds() * 1000
	}
	slices.Sort(latencies)
	return latencies
}

func runLoad() error {
	dataDirectory, err := os.MkdirTemp("", "cometbft-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dataDirectory)
	blocks, startTime := &chain{committedAt: map[int]time.Time{}}, time.Now().Add(startDelay)
	var children []*child
	for index := range *validatorCount {
		started, err := startChild(index, dataDirectory, startTime, blocks)
		if err != nil {
			return err
		}
		defer func() { _, _ = started.Process.Kill(), started.Wait() }()
		children = append(children, started)
	}
	if !blocks.waitUntil(startTimeout, func(height, _ int) bool { return height >= warmHeight }) {
		return fmt.Errorf("the validators did not reach height %d within %s", warmHeight, startTimeout)
	}
	startCPUSeconds := sumCPUSeconds(children)
	startHeight, _ := blocks.getProgress()
	scheduled := offerLoad(children, blocks)
	coreCount := (sumCPUSeconds(children) - startCPUSeconds) / duration.Seconds()
	endHeight, _ := blocks.getProgress()
	blocks.waitUntil(drainTimeout, func(_, committedCount int) bool { return committedCount == len(scheduled) })
	latencies := blocks.listLatencies(scheduled)
	_, committedCount := blocks.getProgress()
	fmt.Printf("offered %d, failed %d, blocks %d, p50 %.0f ms, p99 %.0f ms, cores %.1f\n", len(scheduled), len(scheduled)-committedCount,
		endHeight-startHeight, latencies[len(latencies)/2], latencies[len(latencies)*99/100], coreCount)
	return nil
}
