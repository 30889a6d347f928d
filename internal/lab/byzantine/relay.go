package byzantine

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// filterRelayed applies the faults in force to a QC, or to another member's cut, manifest or batch.
func (b *Behavior) filterRelayed(to certificate.MemberID, message wire.Message) bool {
	switch fault := b.findFault(faults.DropRelayed, faults.CorruptRelayed, faults.SlowRelayed); {
	case fault == nil:
		return true
	case fault.Kind == faults.SlowRelayed:
		b.sendLater(fault.Delay(), to, message)
	case fault.Kind == faults.CorruptRelayed:
		b.network.SendUnfiltered(to, corruptRelayed(message))
	}
	return false
}

// corruptRelayed returns a copy of message with other contents under the same signatures, or with one invalid signature.
func corruptRelayed(message wire.Message) wire.Message {
	switch message := message.(type) {
	case *wire.Cut:
		altered := *message
		altered.Time++
		return &altered
	case *wire.Batch:
		return wire.NewBatch(message.ViewID, message.Origin, message.Inputs[:len(message.Inputs)/2])
	case *wire.Manifest:
		altered := *message
		altered.Sequence++
		return &altered
	case *wire.ManifestQC:
		altered := *message
		altered.Sequence++
		return &altered
	case *wire.QC:
		return &wire.QC{QC: corruptSignature(message.QC)}
	}
	return message
}

func corruptSignature(qc certificate.QC) certificate.QC {
	qc.Signatures = slices.Clone(qc.Signatures)
	qc.Signatures[len(qc.Signatures)-1][0] ^= 1
	return qc
}
