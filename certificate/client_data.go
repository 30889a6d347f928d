package certificate

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// Some passkey providers do not serialize client data as WebAuthn prescribes: they sort its keys, escape its slashes, or add
// a key in place of crossOrigin. From Rules6 such data is valid if it is flat. Regular expressions define that subset of
// JSON, so that no parser's version, and no treatment of duplicate keys, decides whether a signature is valid.

// flatMemberExpression matches a key, and a boolean or a string of printable ASCII whose only escape is that of a slash.
const flatMemberExpression = `"([A-Za-z0-9_]+)":(true|false|"(?:[ !#-\[\]-~]|\\/)*")`

var (
	flatMemberPattern = regexp.MustCompile(flatMemberExpression)
	flatObjectPattern = regexp.MustCompile(`^\{` + flatMemberExpression + `(?:,` + flatMemberExpression + `)*\}$`)
	// standardClientDataPattern matches the client data that checkStandardClientData accepts for some challenge and origin.
	standardClientDataPattern = regexp.MustCompile(`^\{"type":"webauthn\.get","challenge":"[^"\\]*","origin":"[^"\\]*"(?:\}$|,"crossOrigin":false[,}])`)
)

// NeedsRules6 reports whether a has flat client data that is not in the standard serialization. a may be nil.
func (a *Assertion) NeedsRules6() bool {
	return a.IsFromPasskey() && !standardClientDataPattern.Match(a.ClientDataJSON) && flatObjectPattern.Match(a.ClientDataJSON)
}

// checkClientData accepts the standard serialization, or a flat object with the same values.
func checkClientData(clientData []byte, challenge Hash, origin string) error {
	err := checkStandardClientData(clientData, challenge, origin)
	switch {
	case err == nil || standardClientDataPattern.Match(clientData):
		return err
	case flatObjectPattern.Match(clientData):
		return checkFlatClientData(string(clientData), challenge, origin)
	}
	return fmt.Errorf("the format of the client data is not supported, so use another browser or passkey provider; in the standard format, %w", err)
}

// checkFlatClientData takes client data that flatObjectPattern matches.
func checkFlatClientData(clientData string, challenge Hash, origin string) error {
	values := map[string]string{}
	for _, member := range flatMemberPattern.FindAllStringSubmatch(clientData, -1) {
		key, value := member[1], member[2]
		if values[key] != "" {
			return fmt.Errorf("the passkey's client data has the key %.40q twice", key)
		}
		values[key] = strings.ReplaceAll(value, `\/`, "/")
	}
	for _, field := range [...]struct{ key, expected string }{
		{"type", "webauthn.get"}, {"challenge", base64.RawURLEncoding.EncodeToString(challenge[:])}, {"origin", origin},
	} {
		if values[field.key] != `"`+field.expected+`"` {
			return fmt.Errorf("the passkey signed another %s: its client data has %.120q, expected %q", field.key, strings.Trim(values[field.key], `"`), field.expected)
		}
	}
	if crossOrigin := values["crossOrigin"]; crossOrigin != "" && crossOrigin != "false" || values["topOrigin"] != "" {
		return errors.New("the passkey signed in a frame of another origin")
	}
	return nil
}

// checkStandardClientData is the limited verification algorithm of the WebAuthn specification. It compares a prefix
// and parses no JSON, so its result cannot depend on a parser's version, duplicate keys or their case.
func checkStandardClientData(clientData []byte, challenge Hash, origin string) error {
	for _, field := range [...]struct{ name, text string }{
		{"type", `{"type":"webauthn.get"`},
		{"challenge", `,"challenge":"` + base64.RawURLEncoding.EncodeToString(challenge[:]) + `"`},
		{"origin", `,"origin":"` + origin + `"`},
	} {
		rest, isFound := bytes.CutPrefix(clientData, []byte(field.text))
		if !isFound {
			return fmt.Errorf("the passkey signed another %s: its client data has %.120q, expected %q", field.name, clientData, field.text)
		}
		clientData = rest
	}
	// Level 1 has no crossOrigin, so a browser may end the object here.
	const sameOrigin = `,"crossOrigin":false`
	if rest := string(clientData); rest != "}" && rest != sameOrigin+"}" && !bytes.HasPrefix(clientData, []byte(sameOrigin+",")) {
		return fmt.Errorf("the passkey signed in a frame of another origin: its client data ends with %.120q", clientData)
	}
	return nil
}
