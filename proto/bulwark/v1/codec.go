package bulwarkv1

import (
	"bytes"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Two bytes on the wire can decode to a struct of a hundred, so the fields of a
// message, nested ones included, are counted before it is decoded.
const (
	maxRequestFieldCount = 1 << 12
	// MaxResponseFieldCount bounds CountFields of a response. Released clients have this value, so members must not exceed it.
	MaxResponseFieldCount = 1 << 17
)

// WithRequestLimits bounds the bytes and the fields of every message that a handler receives.
func WithRequestLimits() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithReadMaxBytes(MaxRequestMessageSize), connect.WithCompression("gzip", nil, nil),
		connect.WithCodec(binaryCodec{maxRequestFieldCount}), connect.WithCodec(jsonCodec{"json"}), connect.WithCodec(jsonCodec{"json; charset=utf-8"}))
}

// WithResponseLimits is WithRequestLimits for a client. Signatures and hashes do not compress.
func WithResponseLimits() connect.ClientOption {
	return connect.WithClientOptions(
		connect.WithReadMaxBytes(MaxResponseMessageSize), connect.WithAcceptCompression("gzip", nil, nil), connect.WithCodec(binaryCodec{MaxResponseFieldCount}))
}

// binaryCodec is a connect.Codec. The generated code passes it only a proto.Message.
type binaryCodec struct{ maxFieldCount int }

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (c binaryCodec) Unmarshal(data []byte, value any) error {
	message := value.(proto.Message)
	if len(data) > c.maxFieldCount && countFields(data, message.ProtoReflect().Descriptor(), c.maxFieldCount) > c.maxFieldCount {
		return newFieldCountError(c.maxFieldCount)
	}
	return proto.Unmarshal(data, message)
}

func newFieldCountError(limit int) error {
	return fmt.Errorf("the message has more than %d fields and list elements", limit)
}

// CountFields returns the number of fields that a client counts in message, or any number above MaxResponseFieldCount if that is exceeded.
func CountFields(message proto.Message) int {
	data, _ := proto.Marshal(message) // a message without an encoding is never sent
	return countFields(data, message.ProtoReflect().Descriptor(), MaxResponseFieldCount)
}

// countFields stops above limit, and at malformed data. Each byte of a packed list counts as an element.
func countFields(data []byte, descriptor protoreflect.MessageDescriptor, limit int) (count int) {
	for len(data) > 0 && count <= limit {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		count++
		if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			value, _ := protowire.ConsumeBytes(data[tagSize:])
			if field.Message() != nil {
				count += countFields(value, field.Message(), limit-count)
			} else if field.Kind() != protoreflect.StringKind && field.Kind() != protoreflect.BytesKind {
				count += len(value)
			}
		}
		data = data[size:]
	}
	return count
}

// jsonCodec is a connect.Codec for requests.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, message any) error {
	// A comma in a string counts too. No valid request has that much text.
	if bytes.Count(data, []byte(",")) > maxRequestFieldCount {
		return newFieldCountError(maxRequestFieldCount)
	}
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(data, message.(proto.Message))
}
