package codec

import (
	"testing"

	"golang.org/x/crypto/cryptobyte"
)

func TestStringReaderReturnsTheSameStringsForEveryPrefixSize(t *testing.T) {
	encoded := Encode(0, func(builder *cryptobyte.Builder) {
		AddString8(builder, "first")
		AddBytes16(builder, nil)
		builder.AddUint32(7)
		AddBytes16(builder, []byte("second"))
		AddString8(builder, "x")
	})
	for prefixSize := range len(encoded) + 1 {
		for size := prefixSize; size <= len(encoded); size++ {
			input := cryptobyte.String(append([]byte(nil), encoded[:size]...))
			storage, reader := input, NewStringReader(input, prefixSize)
			var values [4]string
			ok := reader.ReadString8(&input, &values[0]) && reader.ReadString16(&input, &values[1]) && input.Skip(4) &&
				reader.ReadString16(&input, &values[2]) && reader.ReadString8(&input, &values[3])
			clear(storage) // no string may alias the input
			if ok != (size == len(encoded)) || ok && values != [4]string{"first", "", "second", "x"} {
				t.Errorf("prefixSize %d, size %d of %d: found %q and ok = %v", prefixSize, size, len(encoded), values, ok)
			}
		}
	}
}
