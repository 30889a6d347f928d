package describe

import (
	"fmt"
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
)

// Result says how the action of a redeemed approval ended.
type Result string

// The results. Status.GetResult defines them.
const (
	ResultSucceeded  Result = "succeeded"
	ResultFailed     Result = "failed"
	ResultUnreported Result = "unreported"
)

// GetReportedResult returns ResultSucceeded or ResultFailed.
func GetReportedResult(report *certificate.ResultReport) Result {
	if report.HasSucceeded {
		return ResultSucceeded
	}
	return ResultFailed
}

// StatusPartlyFailed is the status of a fleet whose action has failed on some of its resources.
const StatusPartlyFailed = "partly failed"

// The states of a resource's last attempt. The values are those of Progress.attempt_states in the client API.
const (
	attemptNone byte = iota
	attemptOpen
	attemptSucceeded
	attemptFailed
)

// attempt is the last redemption of a resource.
type attempt struct {
	state byte
	// leftCount is the number of further attempts after a failure.
	leftCount byte
	exitCode  int32
}

func (s *Status) getAttempt(offset int) attempt {
	if s.attempts == nil {
		return attempt{}
	}
	return s.attempts[offset]
}

func (s *Status) setAttempt(offset int, last attempt) {
	if s.attempts == nil {
		s.attempts = make([]attempt, len(s.states))
	}
	s.attempts[offset] = last
}

func (s *Status) applyRedemption(offset int, redemption *certificate.Entry) {
	s.states[offset] = stateRedeemed
	if redemption.AwaitsResult() {
		s.setAttempt(offset, attempt{state: attemptOpen})
		s.resultDeadline = redemption.ExpiresAt()
	} else if s.attempts != nil {
		s.setAttempt(offset, attempt{})
	}
}

func (s *Status) applyResult(offset int, result *certificate.Entry) {
	last := attempt{attemptFailed, result.Decision.Attempts, result.Request.Report.ExitCode}
	if result.Request.Report.HasSucceeded {
		last.state = attemptSucceeded
	}
	s.setAttempt(offset, last)
}

// endAttempts applies a revocation to a redeemed resource, and reports whether that may have had further attempts.
func (s *Status) endAttempts(offset int) (hasEffect bool) {
	last := s.getAttempt(offset)
	if last.leftCount > 0 {
		s.attempts[offset].leftCount = 0
	}
	return last.leftCount > 0 || last.state == attemptOpen && s.IsRetriable
}

func (s *Status) countAttemptsLeft(offset int) int {
	if s.IsExpired {
		return 0
	}
	return int(s.getAttempt(offset).leftCount)
}

// AwaitsResult reports whether a later entry can still report a result.
func (s *Status) AwaitsResult() bool {
	return !s.IsResultPeriodOver && slices.ContainsFunc(s.attempts, func(last attempt) bool { return last.state == attemptOpen })
}

// GetResultDeadline returns the time after which no applied redemption can get a result.
func (s *Status) GetResultDeadline() certificate.Timestamp { return s.resultDeadline }

// EncodeAttempts returns three lists with an item for each covered resource, or none if no redemption has announced a result.
func (s *Status) EncodeAttempts() (states, leftCounts []byte, exitCodes []int32) {
	for _, last := range s.attempts {
		states, leftCounts, exitCodes = append(states, last.state), append(leftCounts, last.leftCount), append(exitCodes, last.exitCode)
	}
	return states, leftCounts, exitCodes
}

// SetAttempts is the inverse of EncodeAttempts.
func (s *Status) SetAttempts(states, leftCounts []byte, exitCodes []int32) error {
	if len(states) != 0 && len(states) != len(s.states) || len(leftCounts) != len(states) || len(exitCodes) != len(states) ||
		slices.ContainsFunc(states, func(state byte) bool { return state > attemptFailed }) {
		return fmt.Errorf("got %d attempt states, %d counts and %d exit codes, expected 0 or %d of each, and states from 0 to %d",
			len(states), len(leftCounts), len(exitCodes), len(s.states), attemptFailed)
	}
	for offset, state := range states {
		s.setAttempt(offset, attempt{state, leftCounts[offset], exitCodes[offset]})
	}
	return nil
}

// ActionResult is the result of the last attempt of an approval, or the worst of those of a fleet's redeemed resources.
type ActionResult struct {
	Result Result `json:"result"`
	// ExitCode is nil for a fleet, and if Result is ResultUnreported.
	ExitCode *int32 `json:"exit_code,omitzero"`
	// AttemptsLeft is the number of further redemptions that a failed approval of one resource allows now.
	AttemptsLeft int `json:"attempts_left,omitzero"`
}

// Failure is a resource of a fleet whose last attempt has failed.
type Failure struct {
	Resource     string `json:"resource"`
	ExitCode     int32  `json:"exit_code"`
	AttemptsLeft int    `json:"attempts_left"`
}

// Describe returns text such as "failed with exit code 2, 1 attempt left".
func (f Failure) Describe() string {
	text := (&certificate.ResultReport{ExitCode: f.ExitCode}).Describe()
	switch f.AttemptsLeft {
	case 0:
		return text
	case 1:
		return text + ", 1 attempt left"
	}
	return fmt.Sprintf("%s, %d attempts left", text, f.AttemptsLeft)
}

// HasFailed accepts a nil receiver.
func (r *ActionResult) HasFailed() bool { return r != nil && r.Result == ResultFailed }

// Describe returns the result with its exit code and the attempts that are left.
func (r *ActionResult) Describe() string {
	switch {
	case r.ExitCode == nil:
		return string(r.Result)
	case r.HasFailed():
		return Failure{ExitCode: *r.ExitCode, AttemptsLeft: r.AttemptsLeft}.Describe()
	}
	return (&certificate.ResultReport{HasSucceeded: true, ExitCode: *r.ExitCode}).Describe()
}

// GetResult returns nil if no resource was redeemed. Otherwise the result is ResultFailed if the last attempt
// on any resource has failed, ResultSucceeded if it has succeeded on every redeemed one, and else ResultUnreported.
func (s *Status) GetResult() *ActionResult {
	var counts [attemptFailed + 1]int
	for _, last := range s.attempts {
		counts[last.state]++
	}
	result := new(ActionResult)
	switch redeemedCount := s.countStates(stateRedeemed); {
	case redeemedCount == 0:
		return nil
	case counts[attemptFailed] > 0:
		result.Result = ResultFailed
	case counts[attemptSucceeded] == redeemedCount:
		result.Result = ResultSucceeded
	default:
		return &ActionResult{Result: ResultUnreported}
	}
	if s.resources == nil {
		result.ExitCode, result.AttemptsLeft = new(s.attempts[0].exitCode), s.countAttemptsLeft(0)
	}
	return result
}

// addResult adds the redeemed resource at offset in status.
func (f *FleetUse) addResult(status *Status, offset int) {
	switch last, resource := status.getAttempt(offset), status.resources[offset]; last.state {
	case attemptSucceeded:
		f.SucceededCount++
	case attemptFailed:
		f.FailedCount++
		f.Failures = append(f.Failures, Failure{resource, last.exitCode, status.countAttemptsLeft(offset)})
	default:
		f.UnreportedCount++
		f.Unreported = append(f.Unreported, resource)
	}
}

// ListFailed returns the resources of Failures.
func (f *FleetUse) ListFailed() (resources []string) {
	for _, failure := range f.Failures {
		resources = append(resources, failure.Resource)
	}
	return resources
}

// FormatResultCounts returns text such as "1480 succeeded, 7 failed, 2 unreported".
func (f *FleetUse) FormatResultCounts() string {
	return fmt.Sprintf("%d succeeded, %d failed, %d unreported", f.SucceededCount, f.FailedCount, f.UnreportedCount)
}

// FormatFailure returns the status and the sentence for an approval whose result has failed. fleet is nil unless it is a fleet's.
func FormatFailure(result *ActionResult, fleet *FleetUse) (status, sentence string) {
	if fleet == nil {
		return string(ResultFailed), "the request was approved, and its action " + result.Describe()
	}
	status = StatusPartlyFailed
	if fleet.FailedCount == fleet.RedeemedCount+fleet.RevokedCount+fleet.UnusedCount {
		status = string(ResultFailed)
	}
	return status, fmt.Sprintf("the request was approved; of its resources, %s; of the redeemed ones, %s", fleet.FormatCounts(), fleet.FormatResultCounts())
}
