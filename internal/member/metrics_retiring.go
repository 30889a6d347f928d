package member

import (
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"

	"github.com/bulwark-council/bulwark/certificate"
)

// retiringMetricPrefixes select the metrics of this program that describe only the disk of a retiring machine.
var retiringMetricPrefixes = []string{"bulwark_disk_", "bulwark_log_start_index", "bulwark_log_damaged_segments"}

// gatherMetrics omits a retiring machine's view of the council. It ends at the removal, and would count in the medians of the alerts.
func (m *member) gatherMetrics() ([]*dto.MetricFamily, error) {
	families, err := m.metrics.registry.Gather()
	if !m.isRemoved() {
		return families, err
	}
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool {
		hasPrefix := func(prefix string) bool { return strings.HasPrefix(family.GetName(), prefix) }
		return hasPrefix("bulwark_") && !slices.ContainsFunc(retiringMetricPrefixes, hasPrefix)
	}), err
}

// isRemoved reports whether this machine was a member, and the latest membership lacks its ID or has it at another address.
// A member that only lacks its latest keys is not removed, since it must raise an alert. Retired signing keys are erased, so it goes by transport keys.
func (m *member) isRemoved() bool {
	council, keys := m.ledger.Council(), m.ListPublicKeys()
	current, isListed := council.Membership().Find(m.self)
	if isListed && slices.Contains(keys, current.TransportKey) {
		return false
	}
	return slices.ContainsFunc(council.ListMemberships(), func(membership *certificate.Membership) bool {
		earlier, wasListed := membership.Find(m.self)
		return wasListed && slices.Contains(keys, earlier.TransportKey) && (!isListed || earlier.PeerAddress != current.PeerAddress)
	})
}
