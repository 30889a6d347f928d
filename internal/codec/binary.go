package codec

import (
	"fmt"
	"sync"

	"golang.org/x/crypto/cryptobyte"
)

// Encode returns the bytes that write adds. The values written must fit their
// length prefixes: a violation is a broken invariant and panics.
func Encode(sizeHint int, write func(*cryptobyte.Builder)) []byte {
	builder := cryptobyte.NewBuilder(make([]byte, 0, sizeHint))
	write(builder)
	return builder.BytesOrPanic()
}

// maxScratchSize bounds a buffer that EncodeTemporary keeps for reuse.
const maxScratchSize = 1 << 20

type scratchEncoder struct {
	builder cryptobyte.Builder
	buffer  []byte
}

var scratchEncoders = sync.Pool{New: func() any { return new(scratchEncoder) }}

// EncodeTemporary passes the result of Encode to use, which must not retain it. It reuses the memory of earlier calls.
func EncodeTemporary[T any](write func(*cryptobyte.Builder), use func(encoded []byte) T) T {
	scratch, _ := scratchEncoders.Get().(*scratchEncoder)
	scratch.builder = *cryptobyte.NewBuilder(scratch.buffer[:0])
	write(&scratch.builder)
	scratch.buffer = scratch.builder.BytesOrPanic()
	result := use(scratch.buffer)
	if cap(scratch.buffer) <= maxScratchSize {
		scratchEncoders.Put(scratch)
	}
	return result
}

// Parse runs read on data and requires it to consume every byte. The error
// names the format.
func Parse(formatName string, data []byte, read func(*cryptobyte.String) bool) error {
	input := cryptobyte.String(data)
	if !read(&input) {
		return fmt.Errorf("malformed %s: truncated or invalid field near byte %d of %d", formatName, len(data)-len(input), len(data))
	}
	if !input.Empty() {
		return fmt.Errorf("malformed %s: %d trailing bytes", formatName, len(input))
	}
	return nil
}

// AddBool writes one byte, 0 or 1.
func AddBool(builder *cryptobyte.Builder, value bool) {
	if value {
		builder.AddUint8(1)
	} else {
		builder.AddUint8(0)
	}
}

// ReadBool reads one byte, which must be 0 or 1.
func ReadBool(input *cryptobyte.String, out *bool) bool {
	var value uint8
	ok := input.ReadUint8(&value) && value <= 1
	*out = value == 1
	return ok
}

// ReadByte reads one byte into a named byte type.
func ReadByte[T ~uint8](input *cryptobyte.String, out *T) bool {
	var value uint8
	ok := input.ReadUint8(&value)
	*out = T(value)
	return ok
}

// ReadInt64 reads a non-negative 64-bit integer.
func ReadInt64[T ~int64](input *cryptobyte.String, out *T) bool {
	var value uint64
	ok := input.ReadUint64(&value)
	*out = T(value)
	return ok && *out >= 0
}

// AddString8 writes a string of at most 255 bytes behind its length.
func AddString8(builder *cryptobyte.Builder, value string) {
	if len(value) > 0xff {
		builder.SetError(fmt.Errorf("codec: %d bytes exceed an 8-bit length prefix", len(value)))
		return
	}
	builder.AddUint8(uint8(len(value)))
	builder.AddBytes([]byte(value))
}

// ReadString8 reads what AddString8 wrote.
func ReadString8(input *cryptobyte.String, out *string) bool {
	return StringReader{}.ReadString8(input, out)
}

// AddBytes16 writes at most 65,535 bytes behind their length.
func AddBytes16(builder *cryptobyte.Builder, value []byte) {
	if len(value) > 0xffff {
		builder.SetError(fmt.Errorf("codec: %d bytes exceed a 16-bit length prefix", len(value)))
		return
	}
	builder.AddUint16(uint16(len(value)))
	builder.AddBytes(value)
}

// ReadBytes16 reads what AddBytes16 wrote. out aliases the input.
func ReadBytes16(input *cryptobyte.String, out *[]byte) bool {
	return input.ReadUint16LengthPrefixed((*cryptobyte.String)(out))
}

// AddBytes24 writes at most 2^24 - 1 bytes behind their length.
func AddBytes24(builder *cryptobyte.Builder, value []byte) {
	builder.AddUint24LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(value) })
}

// ReadBytes24 reads what AddBytes24 wrote. out aliases the input.
func ReadBytes24(input *cryptobyte.String, out *[]byte) bool {
	return input.ReadUint24LengthPrefixed((*cryptobyte.String)(out))
}

// AddList writes a 16-bit count and then each item.
func AddList[T any](builder *cryptobyte.Builder, items []T, add func(*T, *cryptobyte.Builder)) {
	if len(items) > 0xffff {
		builder.SetError(fmt.Errorf("codec: %d items exceed a 16-bit count", len(items)))
		return
	}
	builder.AddUint16(uint16(len(items)))
	for i := range items {
		add(&items[i], builder)
	}
}

// ReadList reads what AddList wrote, and refuses more than maxCount items.
func ReadList[T any](input *cryptobyte.String, out *[]T, maxCount int, read func(*T, *cryptobyte.String) bool) bool {
	var count uint16
	return input.ReadUint16(&count) && readItems(input, out, int(count), maxCount, read)
}

// ReadList8 is ReadList for an 8-bit count.
func ReadList8[T any](input *cryptobyte.String, out *[]T, maxCount int, read func(*T, *cryptobyte.String) bool) bool {
	var count uint8
	return input.ReadUint8(&count) && readItems(input, out, int(count), maxCount, read)
}

func readItems[T any](input *cryptobyte.String, out *[]T, count, maxCount int, read func(*T, *cryptobyte.String) bool) bool {
	if count > min(maxCount, len(*input)) {
		return false
	}
	*out = nil
	if count > 0 {
		*out = make([]T, count)
	}
	for i := range *out {
		if !read(&(*out)[i], input) {
			return false
		}
	}
	return true
}

// AddByteStrings writes a list of byte strings of at most 65,535 bytes each.
func AddByteStrings(builder *cryptobyte.Builder, items [][]byte) {
	AddList(builder, items, func(item *[]byte, builder *cryptobyte.Builder) { AddBytes16(builder, *item) })
}

// ReadByteStrings reads what AddByteStrings wrote. The items alias the input.
func ReadByteStrings(input *cryptobyte.String, out *[][]byte, maxCount int) bool {
	return ReadList(input, out, maxCount, func(item *[]byte, input *cryptobyte.String) bool { return ReadBytes16(input, item) })
}

// AddHashes writes a list of 32-byte hashes.
func AddHashes[Hash ~[32]byte](builder *cryptobyte.Builder, hashes []Hash) {
	AddList(builder, hashes, func(hash *Hash, builder *cryptobyte.Builder) { builder.AddBytes((*hash)[:]) })
}

// ReadHashes reads what AddHashes wrote, and refuses more than maxCount hashes.
func ReadHashes[Hash ~[32]byte](input *cryptobyte.String, out *[]Hash, maxCount int) bool {
	return ReadList(input, out, maxCount, func(hash *Hash, input *cryptobyte.String) bool { return input.CopyBytes((*hash)[:]) })
}

// AddOptional writes a presence byte, and then value unless it is nil.
func AddOptional[T any](builder *cryptobyte.Builder, value *T, write func(*T, *cryptobyte.Builder)) {
	AddBool(builder, value != nil)
	if value != nil {
		write(value, builder)
	}
}

// ReadOptional is the inverse of AddOptional.
func ReadOptional[T any](input *cryptobyte.String, out **T, read func(*T, *cryptobyte.String) bool) bool {
	var present bool
	if ok := ReadBool(input, &present); !ok || !present {
		return ok
	}
	*out = new(T)
	return read(*out, input)
}
