//go:build ignore

package main

// A child process that delays and drops the router's packets through a TUN device, for kernels without netem.

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// roundTripsMs is indexed by the two sites.
var roundTripsMs = [5][5]int64{{0, 12, 10, 14, 24}, {12, 0, 16, 24, 30}, {10, 16, 0, 14, 34}, {14, 24, 14, 0, 28}, {24, 30, 34, 28, 0}}

// wanControl takes lines of "slot site extra_delay_ms loss_percent". It is nil without -wan.
var wanControl io.Writer

func startWAN() {
	device := requireValue(syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_CLOEXEC, 0))
	request := struct {
		name  [16]byte
		flags uint16
		_     [22]byte
	}{name: [16]byte{'w', 'a', 'n'}, flags: syscall.IFF_TUN | syscall.IFF_NO_PI}
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(device), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		panic(fmt.Errorf("TUNSETIFF: %w", errno))
	}
	requireCommand("", "ip", "link", "set", "wan", "netns", "router")
	requireCommand("link set wan txqueuelen 20000 up\nroute add default dev wan table 99\nrule add pref 32001 table 99\nrule add pref 32000 iif wan table main\nrule add pref 31999 iif lo table main\n", "ip", "-n", "router", "-batch", "-")
	command := exec.Command(requireValue(os.Executable()))
	command.Env, command.ExtraFiles, command.Stderr = []string{"HISTORY_IS_WAN=1", "GOMAXPROCS=2", "GOGC=1000"}, []*os.File{os.NewFile(uintptr(device), "tun")}, os.Stderr
	wanControl = requireValue(command.StdinPipe())
	requireSuccess(command.Start())
}

// configureLink sets the extra delay and the loss of the packets that the machine sends.
func (m *Machine) configureLink(delayMs, lossPercent int) {
	if wanControl != nil {
		fmt.Fprintln(wanControl, m.slot, m.siteIndex, delayMs, lossPercent)
	}
}

func forwardPackets() {
	const device = 3
	type packet struct {
		data  []byte
		dueAt time.Time
	}
	var links [256]struct{ site, delayMs, lossPercent atomic.Int64 }
	go func() {
		for scanner := bufio.NewScanner(os.Stdin); scanner.Scan(); {
			var slot, site, delayMs, lossPercent int64
			fmt.Sscan(scanner.Text(), &slot, &site, &delayMs, &lossPercent)
			links[slot].site.Store(site)
			links[slot].delayMs.Store(delayMs)
			links[slot].lossPercent.Store(lossPercent)
		}
		os.Exit(0)
	}()
	getSite := func(address []byte) int64 {
		if address[1] == 1 {
			return int64(address[3]) % 5
		}
		return links[address[2]].site.Load()
	}
	queues := map[time.Duration]chan packet{}
	for buffer := make([]byte, 65536); ; {
		size, _ := syscall.Read(device, buffer)
		if size < 20 || buffer[0]>>4 != 4 {
			continue
		}
		delay := time.Duration(roundTripsMs[getSite(buffer[12:])][getSite(buffer[16:])]) * time.Millisecond / 2
		if link := &links[buffer[14]]; buffer[13] == 0 {
			if delay += time.Duration(link.delayMs.Load()) * time.Millisecond; rand.Int64N(100) < link.lossPercent.Load() {
				continue
			}
		}
		if delay == 0 {
			syscall.Write(device, buffer[:size])
			continue
		}
		if queues[delay] == nil {
			queue := make(chan packet, 65536)
			queues[delay] = queue
			go func() {
				for next := range queue {
					time.Sleep(time.Until(next.dueAt))
					syscall.Write(device, next.data)
				}
			}()
		}
		queues[delay] <- packet{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}
	}
}
