//go:build ignore

package main

// Upgrades from an earlier release.

import (
	"cmp"
	"flag"
	"path/filepath"
	"strings"
	"syscall"
)

var previousProgram = flag.String("previous-program", "", "absolute path of an earlier bulwark, which creates the council and runs each member until the step upgrade")

// getProgram returns the program that m runs at its next start.
func (m *Machine) getProgram() string {
	if m.isUpgraded || *previousProgram == "" {
		return filepath.Join(*binaryDirectory, "bulwark")
	}
	return *previousProgram
}

// getBinary returns the program for commands. An earlier release creates the council.
func getBinary() string {
	if len(sessions) == 0 {
		return cmp.Or(*previousProgram, filepath.Join(*binaryDirectory, "bulwark"))
	}
	return filepath.Join(*binaryDirectory, "bulwark")
}

// upgradeMachines restarts the targets with the new program. They no longer count as faults.
func (r *Round) upgradeMachines(targets []*Machine) {
	stopMachines(syscall.SIGTERM, targets...)
	for _, m := range targets {
		m.isUpgraded = true
	}
	startMachines(targets...)
	r.faulty = excludeMachines(r.faulty, targets)
}

// checkRulesSwitch requires the latest rules once every member is upgraded.
func checkRulesSwitch() {
	for _, m := range machines {
		if m.getProgram() == *previousProgram {
			return
		}
	}
	output, _ := runBulwark("status", "--key", "admin-0")
	checkCase("G11 the rules switch once every member is upgraded", strings.Contains(output, "Rules version 4 is in force"), "%s", output)
}
