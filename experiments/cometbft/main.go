// Command cometbft measures CometBFT's kvstore application with one process for each validator, under open-loop load.
// It is a module of its own, so the product does not depend on it. docs/performance.md has the results.
package main

import (
	"flag"
	"log"
	"time"
)

var (
	validatorCount = flag.Int("validators", 31, "number of validators")
	peerCount      = flag.Int("peers", 12, "even number of peers of each validator")
	rate           = flag.Float64("rate", 2000, "mean transactions a second")
	duration       = flag.Duration("duration", 10*time.Second, "how long to offer load")
	basePort       = flag.Int("port", 18100, "loopback port of the first validator")
	validatorIndex = flag.Int("validator", -1, "run as the child process of this validator")
	genesisTime    = flag.Int64("genesis-time", 0, "for a child process, the start of the chain in Unix seconds")
	directory      = flag.String("dir", "", "for a child process, its data directory")
)

func main() {
	flag.Parse()
	run := runLoad
	if *validatorIndex >= 0 {
		run = runValidator
	}
	err := run()
	if err != nil {
		log.Fatal(err)
	}
}
