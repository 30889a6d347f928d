//go:build ignore

package main

import "strings"

func drawWord(words string) string {
	choices := strings.Fields(words)
	return choices[random.IntN(len(choices))]
}

// drawRoundName combines a fault of f / 2 members with 1 to 3 events. It needs f of at least 2.
func drawRoundName() string {
	kinds := "kill pause wipe olddisk cut split dropin dropout nodial noaccept poweroff clone emptyclone"
	if *usesAgents {
		kinds = "equivocation equivocation equivocation mutation mutation mute_leader slow_leader corrupt_responses slow_responses withhold_requests drop_relayed corrupt_relayed slow_fsync stalled_fsync"
	}
	steps := []string{drawWord(kinds) + "-some"}
	if !*usesAgents && random.IntN(3) == 0 {
		steps = append(steps, "clockstep="+drawWord("-1h -20s -5s 5s 20s 1h"))
	}
	for range 1 + random.IntN(3) {
		steps = append(steps, "sleep="+drawWord("0s 100ms 1s 2s 6s"), drawWord("rotate rotate rotate-all restartrest restartrest restart-all crashloop-all=1s stutter-all=1s"))
	}
	return strings.Join(append(steps, drawWord("none none none replace replace-all")), "+")
}
