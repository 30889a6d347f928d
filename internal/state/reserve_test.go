package state

import (
	"fmt"
	"testing"
	"time"
	"unique"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

const (
	capacityExceeded = certificate.ReasonCapacityExceeded

	reservationPolicy = `permit (principal, action, resource);
@id("quota") @quota("9 per 1h by resource") permit (principal, action == Action::"quota", resource);
@validity("1h") @lease("acquire") permit (principal, action == Action::"lease", resource);
@lease("release") permit (principal, action == Action::"release", resource);
@validity("1h") @freeze("start") permit (principal, action == Action::"freeze", resource);
@freeze("end") permit (principal, action == Action::"unfreeze", resource);`
)

var fillerLease = lease{holder: unique.Make("filler")}

// fillSharedPool adds rows that no entry created to the state of each machine.
func fillSharedPool[V any](h *harness, rowCount int, value V, getTable func(*Directory) *table[V]) {
	var filled table[V]
	for i := range rowCount {
		filled.put(fmt.Sprintf("filler/%07d", i), value, h.now().Add(24*time.Hour))
	}
	for _, machine := range []*Machine{h.leader, h.voter, h.replayer} {
		*getTable(machine.Directory()) = filled
	}
}

// exhaustReservation has ann request action for one resource more than she may reserve.
func exhaustReservation(t *testing.T, action string) *harness {
	h := newHarnessWithRules(t, certificate.Rules1, setPolicy(reservationPolicy))
	switch action {
	case "quota":
		fillSharedPool(h, sharedEffectRowCount-1, nil, func(d *Directory) *table[[]certificate.Timestamp] { return &d.quotas })
	case "lease":
		fillSharedPool(h, sharedEffectRowCount-1, fillerLease, func(d *Directory) *table[lease] { return &d.leases })
	case "freeze":
		fillSharedPool(h, sharedEffectRowCount-1, freeze{}, func(d *Directory) *table[freeze] { return &d.freezes })
	}
	inputs := []*Input{h.sign("ann", newAction(action, "shared"))}
	for i := range maxPrincipalReservation + 1 {
		inputs = append(inputs, h.sign("ann", newAction(action, fmt.Sprint("reserved/", i))))
	}
	results := h.commit(blockInterval, inputs...)
	h.requireReason(results[maxPrincipalReservation], permitted)
	h.requireReason(results[maxPrincipalReservation+1], capacityExceeded)
	return h
}

func TestOnePrincipalCannotFillATable(t *testing.T) {
	for _, action := range []string{"quota", "lease", "freeze"} {
		t.Run(action, func(t *testing.T) {
			h := exhaustReservation(t, action)
			h.submit("bob", newAction(action, gate), permitted)
			h.submit("ann", newAction(action, "shared"), permitted)
			h.submit("ann", newAction(action, "reserved/0"), permitted)

			h.commit(snapshotPeriod)
			h.commit(snapshotPeriod)
			h.voter = h.restore()
			h.submit("ann", newAction(action, "new"), capacityExceeded)

			h.commit(time.Hour)
			h.submit("ann", newAction(action, "new"), permitted)
			h.submit("ann", newAction(action, "newer"), permitted)
		})
	}
}

func TestRemovedRowFreesItsReservation(t *testing.T) {
	for action, removal := range map[string]string{"lease": "release", "freeze": "unfreeze"} {
		h := exhaustReservation(t, action)
		h.submit("ann", newAction(removal, "reserved/0"), permitted)
		h.submit("ann", newAction(action, "new"), permitted)
		h.submit("ann", newAction(action, "newer"), capacityExceeded)
	}
}

// Otherwise ann could keep the rows of others in force, and exhaust their reservations.
func TestReservedRowIsChargedToItsLastWriter(t *testing.T) {
	h := exhaustReservation(t, "freeze")
	h.submit("bob", newAction("freeze", gate), permitted)
	h.submit("ann", newAction("freeze", gate), capacityExceeded)
	h.submit("bob", newAction("freeze", "reserved/0"), permitted)
	h.submit("ann", newAction("freeze", gate), permitted)
}

func TestReservedRowsAreBounded(t *testing.T) {
	var rows table[struct{}]
	limits := rowLimits{shared: 1, reserved: maxReservedRowCount}
	rows.put("shared", struct{}{}, 1)
	for i := range maxReservedRowCount {
		key, principal := fmt.Sprint(i), fmt.Sprint("principal-", i/maxPrincipalReservation)
		if !rows.hasCapacityFor(principal, limits, key) {
			t.Fatalf("%s cannot reserve row %d", principal, i)
		}
		rows.putFor(key, principal, 1, struct{}{}, 1)
	}
	if rows.hasCapacityFor("ann", limits, "new") {
		t.Errorf("the table accepts more than %d reserved rows", maxReservedRowCount)
	}
}

func TestOnePrincipalCannotBlockRevocations(t *testing.T) {
	if testing.Short() {
		t.Skip("fills a table with 2 million rows")
	}
	h := newHarnessWithRules(t, certificate.Rules1)
	var inputs []*Input
	for range maxPrincipalReservation + 1 {
		inputs = append(inputs, h.sign("ann", openGate))
	}
	approvals := h.commit(blockInterval, append(inputs, h.sign("bob", openGate))...)
	inputs = nil
	for _, approval := range approvals {
		inputs = append(inputs, h.sign(approval.Request.Principal, h.newUse(certificate.RequestRevoke, approval)))
	}
	inputs = append(inputs, h.sign("device", h.newUse(certificate.RequestRedeem, approvals[maxPrincipalReservation])))

	fillSharedPool(h, sharedUseCount, use{}, func(d *Directory) *table[use] { return &d.uses })
	_, entries := h.leader.Build(nil, h.getNextContext(blockInterval), inputs)
	for offset, expected := range []certificate.Reason{permitted, capacityExceeded, permitted, permitted} {
		h.requireReason(&result{Entry: require.Value(certificate.ParseEntry(entries[maxPrincipalReservation-1+offset]))}, expected)
	}
}
