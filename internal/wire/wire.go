// Package wire defines the messages between members and their encoding.
//
// A frame is a version byte, a type byte and the message's fields. Decode
// checks only form and limits; package consensus checks meaning and signatures.
// A message is immutable once it is sent, and decoded ones alias their frame.
package wire

import (
	"fmt"
	"reflect"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const version = 4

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
}

// readableMessage is every message but Forward, which needs a parser for its inputs.
type readableMessage interface {
	Message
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
	typeClockRequest
	typeClockReply
)

var constructors = map[messageType]func() readableMessage{
	typeHeartbeat:       func() readableMessage { return new(Heartbeat) },
	typeProposal:        func() readableMessage { return new(Proposal) },
	typeVotes:           func() readableMessage { return new(Votes) },
	typeQC:              func() readableMessage { return new(QC) },
	typeViewChange:      func() readableMessage { return new(ViewChange) },
	typeNewView:         func() readableMessage { return new(NewView) },
	typeGossip:          func() readableMessage { return new(Gossip) },
	typeBlockRequest:    func() readableMessage { return new(BlockRequest) },
	typeBlocks:          func() readableMessage { return new(Blocks) },
	typeRecoveryRequest: func() readableMessage { return new(RecoveryRequest) },
	typeRecoveryReply:   func() readableMessage { return new(RecoveryReply) },
	typeCosignature:     func() readableMessage { return new(Cosignature) },
	typeBundle:          func() readableMessage { return new(Bundle) },
	typeQCRequest:       func() readableMessage { return new(QCRequest) },
	typeClockRequest:    func() readableMessage { return new(ClockRequest) },
	typeClockReply:      func() readableMessage { return new(ClockReply) },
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
	case interface{ estimateInputSize() int }:
		size += message.estimateInputSize()
	case *Votes:
		size += statementSize * len(message.Votes)
	case *QC:
		size += len(certificate.Signature{}) * len(message.Signers)
	case *Bundle:
		size += len(certificate.Signature{}) * len(message.Signers)
	}
	return size
}

// Decode is the inverse of Encode. It calls parseInput for each input of a Forward.
func Decode[I Input](frame []byte, parseInput func([]byte) (I, error)) (Message, error) {
	if len(frame) < 2 {
		return nil, fmt.Errorf("malformed member message: %d bytes", len(frame))
	}
	if frame[0] != version {
		return nil, fmt.Errorf("member message version %d is not supported, expected %d", frame[0], version)
	}
	var (
		message Message
		read    func(*cryptobyte.String) bool
	)
	if construct, isKnown := constructors[messageType(frame[1])]; isKnown {
		readable := construct()
		message, read = readable, readable.read
	} else if messageType(frame[1]) == typeForward {
		forward := new(Forward[I])
		message, read = forward, func(input *cryptobyte.String) bool { return forward.read(input, parseInput) }
	} else {
		return nil, fmt.Errorf("unknown member message type %d", frame[1])
	}
	if err := codec.Parse("member message", frame[2:], read); err != nil {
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
func GetName(message Message) string {
	name, _, _ := strings.Cut(reflect.TypeOf(message).Elem().Name(), "[") // without a type argument
	return name
}
