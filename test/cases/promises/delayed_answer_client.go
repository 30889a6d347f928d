//go:build ignore

// Command delayed_answer_client submits one request from each of many clients, whose connections then stall. After a
// line on standard input the connections resume, while each client follows the updated council file.
package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/keys"
)

const clientCount = 100

// stalledConn delivers no data from the time at which isStalled is set until resumed is closed.
type stalledConn struct {
	net.Conn
	isStalled *atomic.Bool
	resumed   chan struct{}
}

func (c stalledConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.isStalled.Load() {
		<-c.resumed
	}
	return count, err
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(3)
	}
	return value
}

func main() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	council, signer := requireValue(certificate.LoadCouncil(os.Args[1])), client.NewSigner("eng-0000", requireValue(keys.Load(os.Args[2], keys.Options{})))
	request := certificate.Request{Action: "pump.start", Resource: "pump/east/0001"}
	var finishers []func(*certificate.Council)
	for index := range clientCount {
		isStalled, resumed, finished := new(atomic.Bool), make(chan struct{}), make(chan struct{})
		c := client.New(council, client.Options{Members: []certificate.MemberID{1}, Dial: func(ctx context.Context, member certificate.Member) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", member.APIAddress)
			return stalledConn{conn, isStalled, resumed}, err
		}})
		requireValue(c.Submit(ctx, signer, request))
		isStalled.Store(true)
		go func() { requireValue(c.Submit(ctx, signer, request)); close(finished) }()
		finishers = append(finishers, func(updated *certificate.Council) {
			close(resumed)
			// Each client has another offset between the two events, from 0 to 500 µs.
			for startedAt := time.Now(); time.Since(startedAt) < time.Duration(index)*5*time.Microsecond; {
			}
			requireValue(0, c.Follow(updated))
			<-finished
		})
	}
	time.Sleep(500 * time.Millisecond)
	fmt.Println("submitted")
	_, _ = fmt.Scanln()
	updated := requireValue(certificate.LoadCouncil(os.Args[1]))
	for _, finish := range finishers {
		finish(updated)
	}
}
