package signer

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// A WAL record starts with its type, which also versions its layout. For every
// type but block and prepare, the last record wins.
const (
	recordPosition     = iota + 1 // the scalar fields of State, and the highest commit QC; ends every batch
	recordBlock                   // a block
	recordPrepare                 // a prepare vote
	recordCommit                  // a commit vote and its lock
	recordMessage                 // a view change or a new view, after one of the types below
	recordWatermarks              // the peers' watermarks
	recordRollbackKeys            // State.RollbackKeys, while the member is an observer
	recordFirstNonces             // State.FirstNonces, until epoch 1 ends
)

// The stored encoding of these messages is fixed, whatever becomes of the one between members.
const (
	messageViewChange = 0x0105
	messageNewView    = 0x0106
)

func encodeRecord(recordType uint8, sizeHint int, write func(*cryptobyte.Builder)) []byte {
	return codec.Encode(1+sizeHint, func(builder *cryptobyte.Builder) {
		builder.AddUint8(recordType)
		write(builder)
	})
}

func encodePositionRecord(state *State, commitQC *certificate.QC) []byte {
	return encodeRecord(recordPosition, 1600, func(builder *cryptobyte.Builder) {
		codec.AddBool(builder, state.Observer)
		builder.AddUint64(state.Epoch)
		builder.AddUint64(state.View)
		builder.AddUint64(state.SignatureCount)
		builder.AddUint64(state.Seal.Height)
		builder.AddBytes(state.Seal.Hash[:])
		if commitQC != nil {
			commitQC.Write(builder)
		}
	})
}

func encodeBlockRecord(block *certificate.Block) []byte {
	return encodeRecord(recordBlock, block.EncodedSize(), block.Write)
}

func encodePrepareRecord(vote *certificate.SignedStatement) []byte {
	return encodeRecord(recordPrepare, 128, vote.Write)
}

func encodeCommitRecord(vote *certificate.SignedStatement, lock *certificate.QC) []byte {
	return encodeRecord(recordCommit, 1600, func(builder *cryptobyte.Builder) {
		vote.Write(builder)
		lock.Write(builder)
	})
}

func encodeViewChangeRecord(message *wire.ViewChange) []byte {
	return encodeRecord(recordMessage, 1600, func(builder *cryptobyte.Builder) {
		builder.AddUint16(messageViewChange)
		message.Statement.Write(builder)
		codec.AddOptional(builder, message.Lock, (*certificate.QC).Write)
	})
}

func encodeNewViewRecord(message *wire.NewView) []byte {
	return encodeRecord(recordMessage, 4096, func(builder *cryptobyte.Builder) {
		builder.AddUint16(messageNewView)
		message.Statement.Write(builder)
		codec.AddList(builder, message.ViewChanges, (*certificate.SignedStatement).Write)
		codec.AddOptional(builder, message.HighestLock, (*certificate.QC).Write)
	})
}

func readMessageRecord(input *cryptobyte.String, state *State) bool {
	var messageType uint16
	switch ok := input.ReadUint16(&messageType); {
	case ok && messageType == messageViewChange:
		state.ViewChange = new(wire.ViewChange)
		return state.ViewChange.Statement.Read(input) && codec.ReadOptional(input, &state.ViewChange.Lock, (*certificate.QC).Read)
	case ok && messageType == messageNewView:
		state.NewView = new(wire.NewView)
		return state.NewView.Statement.Read(input) &&
			codec.ReadList(input, &state.NewView.ViewChanges, certificate.MaxMemberCount, (*certificate.SignedStatement).Read) &&
			codec.ReadOptional(input, &state.NewView.HighestLock, (*certificate.QC).Read)
	}
	return false
}

func encodeWatermarksRecord(watermarks []certificate.SignedStatement) []byte {
	return encodeRecord(recordWatermarks, 128*len(watermarks), func(builder *cryptobyte.Builder) {
		codec.AddList(builder, watermarks, (*certificate.SignedStatement).Write)
	})
}

func encodeRollbackKeysRecord(keys []certificate.PublicKey) []byte {
	return encodeRecord(recordRollbackKeys, 64, func(builder *cryptobyte.Builder) { codec.AddHashes(builder, keys) })
}

func encodeFirstNoncesRecord(nonces map[certificate.MemberID]certificate.Hash) []byte {
	return encodeRecord(recordFirstNonces, 33*len(nonces), func(builder *cryptobyte.Builder) {
		for _, id := range slices.Sorted(maps.Keys(nonces)) {
			nonce := nonces[id]
			builder.AddUint8(uint8(id))
			builder.AddBytes(nonce[:])
		}
	})
}

func readFirstNoncesRecord(input *cryptobyte.String, state *State) bool {
	state.FirstNonces = make(map[certificate.MemberID]certificate.Hash)
	for !input.Empty() {
		var id certificate.MemberID
		var nonce certificate.Hash
		if !codec.ReadByte(input, &id) || !input.CopyBytes(nonce[:]) {
			return false
		}
		state.FirstNonces[id] = nonce
	}
	return true
}

// encodeState returns records that restore everything but blocks.
func encodeState(state *State, commitQC *certificate.QC, peerWatermarks []certificate.SignedStatement) [][]byte {
	records := [][]byte{encodeWatermarksRecord(peerWatermarks)}
	if len(state.RollbackKeys) > 0 {
		records = append(records, encodeRollbackKeysRecord(state.RollbackKeys))
	}
	if state.FirstNonces != nil {
		records = append(records, encodeFirstNoncesRecord(state.FirstNonces))
	}
	if state.Prepare != nil {
		records = append(records, encodePrepareRecord(state.Prepare))
	}
	if state.Commit != nil {
		records = append(records, encodeCommitRecord(state.Commit, state.Lock))
	}
	if state.ViewChange != nil {
		records = append(records, encodeViewChangeRecord(state.ViewChange))
	}
	if state.NewView != nil {
		records = append(records, encodeNewViewRecord(state.NewView))
	}
	return append(records, encodePositionRecord(state, commitQC))
}

// replayRecords rebuilds what was stored from the records of a WAL.
func replayRecords(records [][]byte) (State, *Stored, error) {
	var state State
	stored := new(Stored)
	for index, record := range records {
		if err := codec.Parse("WAL record", record, func(input *cryptobyte.String) bool {
			return readRecord(input, &state, stored)
		}); err != nil {
			return State{}, nil, fmt.Errorf("record %d: %w", index, err)
		}
	}
	dropSuperseded(&state)
	return state, stored, nil
}

func readRecord(input *cryptobyte.String, state *State, stored *Stored) bool {
	var recordType uint8
	if !input.ReadUint8(&recordType) {
		return false
	}
	switch recordType {
	case recordPosition:
		stored.CommitQC = nil
		ok := codec.ReadBool(input, &state.Observer) && input.ReadUint64(&state.Epoch) && input.ReadUint64(&state.View) &&
			input.ReadUint64(&state.SignatureCount) && input.ReadUint64(&state.Seal.Height) && input.CopyBytes(state.Seal.Hash[:])
		if !ok || input.Empty() {
			return ok
		}
		stored.CommitQC = new(certificate.QC)
		return stored.CommitQC.Read(input)
	case recordBlock:
		block := new(certificate.Block)
		stored.Blocks = append(stored.Blocks, block)
		return block.Read(input)
	case recordPrepare:
		state.Prepare = new(certificate.SignedStatement)
		stored.Prepares = append(stored.Prepares, state.Prepare)
		return state.Prepare.Read(input)
	case recordCommit:
		state.Commit, state.Lock = new(certificate.SignedStatement), new(certificate.QC)
		return state.Commit.Read(input) && state.Lock.Read(input)
	case recordMessage:
		return readMessageRecord(input, state)
	case recordWatermarks:
		return codec.ReadList(input, &stored.PeerWatermarks, certificate.MaxMemberCount, (*certificate.SignedStatement).Read)
	case recordRollbackKeys:
		return codec.ReadHashes(input, &state.RollbackKeys, math.MaxUint16)
	case recordFirstNonces:
		return readFirstNoncesRecord(input, state)
	}
	return false
}

// dropSuperseded clears what the last position record made obsolete.
func dropSuperseded(state *State) {
	isCurrent := func(statement *certificate.SignedStatement) bool {
		return statement.Epoch == state.Epoch && statement.View == state.View
	}
	if !state.Observer {
		state.RollbackKeys = nil
	}
	if state.Epoch > 1 {
		state.FirstNonces = nil
	}
	if state.Prepare != nil && state.Prepare.Epoch != state.Epoch {
		state.Prepare = nil
	}
	if state.Commit != nil && state.Commit.Epoch != state.Epoch {
		state.Commit, state.Lock = nil, nil
	}
	if state.ViewChange != nil && !isCurrent(&state.ViewChange.Statement) {
		state.ViewChange = nil
	}
	if state.NewView != nil && !isCurrent(&state.NewView.Statement) {
		state.NewView = nil
	}
}
