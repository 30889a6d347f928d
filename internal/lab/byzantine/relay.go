package byzantine

import (
	"slices"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// filterRelayed applies the faults in force to a QC, a bundle or another member's proposal.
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

// corruptRelayed returns a copy of a proposal with one wrong entry under the leader's valid vote, or of a QC or a bundle with one invalid signature.
func corruptRelayed(message wire.Message) wire.Message {
	switch message := message.(type) {
	case *wire.Proposal:
		entries := slices.Clone(message.Block.Entries)
		if len(entries) > 0 {
			entries[0] = flipBit(entries[0])
		}
		return &wire.Proposal{Vote: message.Vote, Block: &certificate.Block{Header: message.Block.Header, Entries: entries}}
	case *wire.QC:
		return &wire.QC{QC: corruptSignature(message.QC)}
	case *wire.Bundle:
		return &wire.Bundle{QC: corruptSignature(message.QC)}
	}
	return message
}

func corruptSignature(qc certificate.QC) certificate.QC {
	qc.Signatures = slices.Clone(qc.Signatures)
	qc.Signatures[len(qc.Signatures)-1][0] ^= 1
	return qc
}
