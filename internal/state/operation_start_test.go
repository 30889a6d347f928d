package state

import (
	"testing"
	"time"
	"unique"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
)

func TestSnapshotKeepsTheStartOfEachLeaseAndFreeze(t *testing.T) {
	h := newHarness(t)
	source, restored, expiry := *h.leader.Directory(), *h.leader.Directory(), h.now().Add(time.Hour)
	source.leases, source.freezes, restored.leases, restored.freezes = table[lease]{}, table[freeze]{}, table[lease]{}, table[freeze]{}
	const rowCount = 500 // several nodes of a tree
	getKey := func(index uint64) string { return certificate.Timestamp(index).Time().Format(time.RFC3339Nano) }
	for index := range uint64(rowCount) {
		source.leases.put(getKey(index), lease{holder: unique.Make("ann"), startIndex: index}, expiry)
		source.freezes.put(getKey(index), freeze{rowCount + index}, expiry)
		restored.leases.put(getKey(index), lease{holder: unique.Make("ann")}, expiry)
		restored.freezes.put(getKey(index), freeze{}, expiry)
	}
	var builder cryptobyte.Builder
	operationStartSection.write(&source, &builder)
	input := cryptobyte.String(builder.BytesOrPanic())
	require.Equal(t, "whether the section is read whole", operationStartSection.read(&restored, &input) && input.Empty(), true)
	for index := range uint64(rowCount) {
		held, _ := restored.leases.get(getKey(index), 0)
		frozen, _ := restored.freezes.get(getKey(index), 0)
		require.Equal(t, "the start indexes", [2]uint64{held.value.startIndex, frozen.value.startIndex}, [2]uint64{index, rowCount + index})
	}
}
