package sim

import (
	"testing"
)

func BenchmarkLivenessRun(b *testing.B) {
	for name, strategy := range map[string]*Strategy{
		"31_members_2000_per_second": {MemberCount: 31, RequestRate: 2000, LinkMegabits: 1000, DurationMs: 3000},
		"31_members_100_per_second":  {MemberCount: 31, RequestRate: 100, LinkMegabits: 1000, DurationMs: 3000},
		"7_members_300_per_second":   {MemberCount: 7, RequestRate: 300, LinkMegabits: 1000, DurationMs: 3000},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				RunStrategy(b.Context(), strategy, nil)
			}
		})
	}
}
