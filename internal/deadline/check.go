package deadline

import (
	"github.com/bulwark-council/bulwark/internal/state"
)

// Check finds out whether the committed state allows an offered input. It gives the same result at every member that has committed the same blocks.
type Check struct {
	encoded []byte
	// parsed is nil until the first check of an input has run. It keeps what that has verified.
	parsed *state.Candidates
	// isFinal reports that the timer had expired when the check was requested.
	isFinal bool

	// Run sets these. input is nil if the state does not allow it.
	input *state.Input
	cost  int
}

// Run does the work. It is safe to call on any goroutine, once.
func (c *Check) Run(machine *state.Machine) {
	if c.parsed == nil {
		c.parsed, _ = state.ParseCandidates([][]byte{c.encoded})
	}
	c.input, c.cost = machine.CheckOverdue(c.parsed)
}
