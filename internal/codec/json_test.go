package codec_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/internal/codec"
)

type exampleFile struct {
	Version int `json:"version"`
	Value   any `json:"value"`
}

func TestParseVersionedJSONIsStrict(t *testing.T) {
	for text, expectedError := range map[string]string{
		`{"version": 1, "value": [{"a": "a"}, {"a": {"a": 1e999}}, "b", "b", []]}`: "",
		`{"version": 2, "other": 1}`:                        "unsupported version 2",
		`{"version": 1, "other": 1}`:                        `unknown field "other"`,
		`{"version": 1} {}`:                                 "after top-level value",
		`{"version": 1, "value": 1, "value": 2}`:            `key "value" is given twice`,
		`{"version": 1, "value": [{"a": [], "\u0061": 2}]}`: `key "a" is given twice`,
	} {
		err := codec.ParseVersionedJSON([]byte(text), 1, new(exampleFile))
		if (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%s: Parse returned %v, expected the error %q", text, err, expectedError)
		}
	}
}

func FuzzDecodeJSON(f *testing.F) {
	f.Add([]byte(`{"a": [1, {"b": null}], "b": "c"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var value any
		if codec.DecodeJSON(data, &value) != nil {
			return
		}
		if err := codec.DecodeJSON(codec.EncodeJSON(value), new(any)); err != nil || !json.Valid(data) {
			t.Fatalf("%q was accepted, and its encoding gives the error %v", data, err)
		}
	})
}
