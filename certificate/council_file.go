package certificate

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/bulwark-council/bulwark/internal/codec"
)

const councilFileVersion = 1

type councilFile struct {
	Version   int     `json:"version"`
	CouncilID Hash    `json:"council_id"`
	Genesis   Genesis `json:"genesis"`
	// Transitions holds encoded Transition values, in base64.
	Transitions [][]byte `json:"transitions,omitempty"`
}

// MarshalJSON returns the contents of council.json.
func (c *Council) MarshalJSON() ([]byte, error) {
	file := councilFile{Version: councilFileVersion, CouncilID: c.id, Genesis: c.genesis}
	for i := range c.transitions {
		file.Transitions = append(file.Transitions, c.transitions[i].Encode())
	}
	return json.MarshalIndent(file, "", "  ")
}

// LoadCouncil reads a council.json file. It does not check the file's age; a Verifier and package client do.
func LoadCouncil(path string) (*Council, error) {
	data, err := codec.ReadFile(path, codec.MaxInputSize)
	if err != nil {
		return nil, err
	}
	council, err := ParseCouncil(data)
	if err != nil {
		return nil, fmt.Errorf("council file %s: %w", path, err)
	}
	council.path, err = filepath.Abs(path)
	council.sourcePath = council.path
	return council, err
}

// Path returns the absolute path from which LoadCouncil read c. It is empty for any other council, also one after Follow.
func (c *Council) Path() string { return c.path }

// ParseCouncil parses the contents of council.json and verifies its transitions.
func ParseCouncil(data []byte) (*Council, error) {
	data, err := codec.DecodeText(data)
	if err != nil {
		return nil, err
	}
	var file councilFile
	err = codec.DecodeJSON(data, &file)
	if file.Version != councilFileVersion && (err == nil || file.Version != 0) {
		return nil, fmt.Errorf("format version %d is not supported, expected %d", file.Version, councilFileVersion)
	}
	if err != nil {
		return nil, err
	}
	council, err := NewCouncil(file.Genesis)
	if err != nil {
		return nil, err
	}
	var actual, expected any
	if err := errors.Join(json.Unmarshal(data, &actual), json.Unmarshal(codec.EncodeJSON(file), &expected)); err != nil {
		return nil, err
	}
	if err := compareJSONForms("", actual, expected); err != nil {
		return nil, err
	}
	if council.id != file.CouncilID {
		return nil, fmt.Errorf("council_id is %s but the genesis hashes to %s: the file was altered", file.CouncilID, council.id)
	}
	transitions := make([]Transition, len(file.Transitions))
	for i, encoded := range file.Transitions {
		transitions[i], err = ParseTransition(encoded)
		if err != nil {
			return nil, err
		}
	}
	council.isFromFile = true
	return council.Follow(transitions...)
}

// compareJSONForms checks that actual, the value at path of a council file, has the keys and types of its encoding
// expected. Package json also accepts keys in another case, missing keys, null and line breaks in base64.
func compareJSONForms(path string, actual, expected any) error {
	if expected == nil {
		if path == ".transitions" || path == ".genesis.predecessor" { // the encoding omits their empty values
			return nil
		}
		return fmt.Errorf("key %.80q is unknown; keys are case-sensitive", path)
	}
	if reflect.TypeOf(actual) != reflect.TypeOf(expected) {
		return fmt.Errorf("key %q is missing or has the wrong type", path)
	}
	if path == ".transitions" && !reflect.DeepEqual(actual, expected) {
		return errors.New("a transition is not canonical base64")
	}
	switch expected := expected.(type) {
	case map[string]any:
		fields, _ := actual.(map[string]any)
		union := maps.Clone(expected)
		maps.Copy(union, fields)
		for _, key := range slices.Sorted(maps.Keys(union)) {
			if err := compareJSONForms(path+"."+key, fields[key], expected[key]); err != nil {
				return err
			}
		}
	case []any:
		elements, _ := actual.([]any)
		for i := range min(len(elements), len(expected)) {
			if err := compareJSONForms(path+"[]", elements[i], expected[i]); err != nil {
				return err
			}
		}
	}
	return nil
}
