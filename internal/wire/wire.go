// Package wire defines the messages between members and their encoding.
//
// A frame is a version byte, a type byte and the message's fields. Decode
// checks only form and limits; package consensus checks meaning and signatures.
// A message is immutable once it is sent, and decoded ones alias their frame.
package wire

import (
	"fmt"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const version = 2

// Limits on the contents of one message.
const (
	MaxStatementCount = 1024
	MaxBlockCount     = 256
	MaxInputCount     = 1024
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
	typeProposal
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
	typeBundle
)

var constructors = map[messageType]func() Message{
	typeHeartbeat:       func() Message { return new(Heartbeat) },
	typeProposal:        func() Message { return new(Proposal) },
	typeVotes:           func() Message { return new(Votes) },
	typeQC:              func() Message { return new(QC) },
	typeViewChange:      func() Message { return new(ViewChange) },
	typeNewView:         func() Message { return new(NewView) },
	typeGossip:          func() Message { return new(Gossip) },
	typeBlockRequest:    func() Message { return new(BlockRequest) },
	typeBlocks:          func() Message { return new(Blocks) },
	typeForward:         func() Message { return new(Forward) },
	typeRecoveryRequest: func() Message { return new(RecoveryRequest) },
	typeRecoveryReply:   func() Message { return new(RecoveryReply) },
	typeCosignature:     func() Message { return new(Cosignature) },
	typeBundle:          func() Message { return new(Bundle) },
	typeQCRequest:       func() Message { return new(QCRequest) },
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
	case *Proposal:
		size += message.Block.EncodedSize() + len(message.Relayed)
	case *Blocks:
		for _, block := range message.Blocks {
			size += block.EncodedSize()
		}
	case *Forward:
		for _, input := range message.Inputs {
			size += 2 + len(input.Bytes())
		}
	case *Votes:
		size += statementSize * len(message.Votes)
	case *QC:
		size += len(certificate.Signature{}) * len(message.Signers)
	case *Bundle:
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
		return nil, fmt.Errorf("member message version %d is not supported, expected %d", frame[0], version)
	}
	construct, known := constructors[messageType(frame[1])]
	if !known {
		return nil, fmt.Errorf("unknown member message type %d", frame[1])
	}
	message := construct()
	if err := codec.Parse("member message", frame[2:], message.read); err != nil {
		return nil, fmt.Errorf("%T: %w", message, err)
	}
	return message, nil
}

func writeStatements(builder *cryptobyte.Builder, statements []certificate.SignedStatement) {
	codec.AddList(builder, statements, (*certificate.SignedStatement).Write)
}

func readStatements(input *cryptobyte.String, out *[]certificate.SignedStatement, maxCount int) bool {
	return codec.ReadList(input, out, maxCount, (*certificate.SignedStatement).Read)
}
