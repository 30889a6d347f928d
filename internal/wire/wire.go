// Package wire defines the messages between members and their encoding.
//
// A frame is a version byte, a type byte and the message's fields. Decode
// checks only form and limits; package consensus checks meaning and signatures.
// A message is immutable once it is sent, and decoded ones alias their frame.
package wire

import (
	"fmt"
	"reflect"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const version = 6

// Limits on the contents of one message.
const (
	MaxStatementCount = 1024
	MaxBlockCount     = 256
)

// Message is one of the pointer types of this package.
type Message interface {
	messageType() messageType
	write(*cryptobyte.Builder)
	read(*cryptobyte.String) bool
}

type messageType uint8

const (
	typeHeartbeat messageType = iota + 1
	typeCut
	typeVotes
	typeQC
	typeViewChange
	typeNewView
	typeGossip
	typeBlockRequest
	typeBlocks
	typeForward
	typeRecoveryRequest
	typeRecoveryReply
	typeCosignature
	typeQCRequest
	_ // unused
	typeClockRequest
	typeClockReply
	typeBatch
	typeManifest
	typeAck
	typeManifestQC
	typeCutRequest
	typeManifestRequest
	typeBatchRequest
	typeOverdueOffer
	typeOverdueForward
)

var constructors = map[messageType]func() Message{
	typeHeartbeat:       func() Message { return new(Heartbeat) },
	typeCut:             func() Message { return new(Cut) },
	typeForward:         func() Message { return new(Forward) },
	typeBatch:           func() Message { return new(Batch) },
	typeManifest:        func() Message { return new(Manifest) },
	typeAck:             func() Message { return new(Ack) },
	typeManifestQC:      func() Message { return new(ManifestQC) },
	typeCutRequest:      func() Message { return new(CutRequest) },
	typeManifestRequest: func() Message { return new(ManifestRequest) },
	typeBatchRequest:    func() Message { return new(BatchRequest) },
	typeOverdueOffer:    func() Message { return new(OverdueOffer) },
	typeOverdueForward:  func() Message { return new(OverdueForward) },
	typeVotes:           func() Message { return new(Votes) },
	typeQC:              func() Message { return new(QC) },
	typeViewChange:      func() Message { return new(ViewChange) },
	typeNewView:         func() Message { return new(NewView) },
	typeGossip:          func() Message { return new(Gossip) },
	typeBlockRequest:    func() Message { return new(BlockRequest) },
	typeBlocks:          func() Message { return new(Blocks) },
	typeRecoveryRequest: func() Message { return new(RecoveryRequest) },
	typeRecoveryReply:   func() Message { return new(RecoveryReply) },
	typeCosignature:     func() Message { return new(Cosignature) },
	typeQCRequest:       func() Message { return new(QCRequest) },
	typeClockRequest:    func() Message { return new(ClockRequest) },
	typeClockReply:      func() Message { return new(ClockReply) },
}

// Encode returns the frame for message.
func Encode(message Message) []byte {
	return codec.Encode(EstimateSize(message), func(builder *cryptobyte.Builder) {
		builder.AddUint8(version)
		builder.AddUint8(uint8(message.messageType()))
		message.write(builder)
	})
}

// EstimateSize returns roughly the length of message's frame. The error does
// not grow with the size of blocks or inputs.
func EstimateSize(message Message) int {
	const statementSize = 136
	size := 2 * statementSize
	switch message := message.(type) {
	case *Cut:
		size += len(message.Overdue) + len(message.InheritedPart) + (10+len(certificate.Hash{}))*len(message.Entries)
		for _, group := range message.Inline {
			size += 3 + group.Inputs.countBytes()
		}
	case *Blocks:
		for _, block := range message.Blocks {
			size += block.EncodedSize()
		}
	case *Forward:
		size += message.Inputs.countBytes()
	case *Batch:
		size += message.Inputs.countBytes()
	case *OverdueOffer:
		size += len(message.Input)
	case *OverdueForward:
		size += len(message.Input)
	case *ManifestQC:
		size += (1 + len(certificate.Signature{})) * len(message.Signatures)
	case *Votes:
		size += statementSize * len(message.Votes)
	case *QC:
		size += len(certificate.Signature{}) * len(message.Signers)
	}
	return size
}

// Decode is the inverse of Encode.
func Decode(frame []byte) (Message, error) {
	if len(frame) < 2 {
		return nil, fmt.Errorf("malformed member message: %d bytes", len(frame))
	}
	if frame[0] != version {
		return nil, fmt.Errorf("member message version %d is not supported, expected %d; all members must run releases with the same member protocol", frame[0], version)
	}
	construct, isKnown := constructors[messageType(frame[1])]
	if !isKnown {
		return nil, fmt.Errorf("unknown member message type %d", frame[1])
	}
	message := construct()
	if err := codec.Parse("member message", frame[2:], message.read); err != nil {
		return nil, fmt.Errorf("%s: %w", GetName(message), err)
	}
	return message, nil
}

func writeStatements(builder *cryptobyte.Builder, statements []certificate.SignedStatement) {
	codec.AddList(builder, statements, (*certificate.SignedStatement).Write)
}

func readStatements(input *cryptobyte.String, out *[]certificate.SignedStatement, maxCount int) bool {
	return codec.ReadList(input, out, maxCount, (*certificate.SignedStatement).Read)
}

// GetName returns the name of message's type, such as "Heartbeat".
func GetName(message Message) string { return reflect.TypeOf(message).Elem().Name() }
