package certificate

import "iter"

// Names iterates over the names of the fields in ascending order, without decoding their values.
func (c Context) Names() iter.Seq[string] {
	return func(yield func(string) bool) {
		for encoded := c.encoded; encoded != ""; {
			name, _, _, rest, _ := cutField(encoded)
			if !yield(name) {
				return
			}
			encoded = rest
		}
	}
}
