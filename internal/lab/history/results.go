package history

import (
	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

// planResult returns the result, without ID, principal and signature, of the redemption in entry, which is at index.
func planResult(entry *certificate.Entry, index uint64, mix workload.UseMix, startTime certificate.Timestamp) redemption {
	subject := describe.ReadCitedSubject(entry)
	delay, exitCode := mix.PlanResult(entry.Request.Target.ID, subject.Resource)
	return redemption{
		Use: workload.Use{DeviceIndex: workload.GetDeviceIndex(subject.Resource)}, dueAt: startTime.Add(delay), approval: &certificate.Certificate{Index: index},
		result: &certificate.Request{
			Kind: certificate.RequestResult, Target: entry.Request.Target, Action: subject.Action, Resource: subject.Resource,
			Report: &certificate.ResultReport{RedemptionIndex: index, HasSucceeded: exitCode == 0, ExitCode: int32(exitCode)},
		},
	}
}
