package enforce

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

const routesFileVersion = 1

// Route maps HTTP requests to an action. A request's parameters are the fields
// that Query, JSON and BodySHA256 name, and the variables of Path that Resource lacks.
type Route struct {
	Method string `json:"method"`
	// Path has literal segments and variables, as in /gates/{site}/{gate}/open.
	Path   string `json:"path"`
	Action string `json:"action"`
	// Resource may use the variables of Path, as in floodgate/{site}/{gate}.
	Resource string `json:"resource"`
	// Query names the parameters that the query may have.
	Query []string `json:"query,omitempty"`
	// Strings names those of Query and of the variables of Path that are strings, even if they read as an integer or a Boolean.
	Strings []string `json:"strings,omitempty"`
	// JSON names the fields that the body may have. If it is set, the body must be a JSON object.
	JSON []string `json:"json,omitempty"`
	// BodySHA256 names the parameter that holds the digest of a body of any format.
	BodySHA256 string `json:"body_sha256,omitempty"`
	// Headers names further headers to forward. No approval covers them.
	Headers []string `json:"headers,omitempty"`
}

var (
	// segmentPattern leaves out escapes, semicolons, backslashes and a final dot, which servers normalize in different ways.
	segmentPattern  = regexp.MustCompile(`^[A-Za-z0-9._~:@-]*[A-Za-z0-9_~:@-]$`)
	variablePattern = regexp.MustCompile(`^\{[a-z][a-z0-9_]*\}$`)
	tokenPattern    = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9-]*$`)
	// reservedHeaderPattern matches the headers that the proxy sets, and those that control the connection.
	reservedHeaderPattern = regexp.MustCompile(`(?i)^(bulwark-.*|host|connection|content-(length|encoding)|expect|keep-alive|proxy-.*|te|trailer|transfer-encoding|upgrade)$`)
)

// ParseRoutes parses a routes file: {"version": 1, "routes": [...]}.
func ParseRoutes(data []byte) ([]Route, error) {
	data, err := codec.DecodeText(data)
	if err != nil {
		return nil, err
	}
	var file struct {
		Version int     `json:"version"`
		Routes  []Route `json:"routes"`
	}
	if err := codec.ParseVersionedJSON(data, routesFileVersion, &file); err != nil {
		return nil, err
	}
	// Package json matches a field in any case, and keeps the last.
	var fields map[string]any
	if json.Unmarshal(data, &fields) == nil && hasAmbiguousKeys(fields) {
		return nil, errors.New("a field is given twice, in different case")
	}
	return file.Routes, validateRoutes(file.Routes)
}

func validateRoutes(routes []Route) error {
	if len(routes) == 0 {
		return errors.New("there are no routes")
	}
	for i := range routes {
		route := &routes[i]
		if err := route.validate(); err != nil {
			return fmt.Errorf("route %d (%s %s): %w", i+1, route.Method, route.Path, err)
		}
		if other := slices.IndexFunc(routes[:i], route.overlaps); other >= 0 {
			return fmt.Errorf("routes %d and %d match the same request", other+1, i+1)
		}
	}
	return nil
}

func (r *Route) validate() error {
	switch {
	case !tokenPattern.MatchString(r.Method) || r.Method != strings.ToUpper(r.Method) || r.Method == http.MethodConnect:
		return errors.New(`"method" must be one method in upper case, and not CONNECT`)
	case !strings.HasPrefix(r.Path, "/"):
		return errors.New(`"path" must start with a slash`)
	case r.Action == "" || r.Resource == "" || strings.ContainsAny(r.Action, "{}"):
		return errors.New(`"action" and "resource" are required, and "action" takes no variable`)
	case len(r.JSON) > 0 && r.BodySHA256 != "":
		return errors.New(`"json" and "body_sha256" exclude each other`)
	}
	if err := cmp.Or(certificate.ValidateCanonicalAction(r.Action), certificate.ValidateCanonicalResource(r.Resource)); err != nil {
		return err
	}
	names, variables := slices.Concat(r.Query, r.JSON), map[string]bool{}
	if r.BodySHA256 != "" {
		names = append(names, r.BodySHA256)
	}
	segments := splitPath(r.Path)
	for i, segment := range segments {
		if variablePattern.MatchString(segment) {
			names, variables[segment] = append(names, strings.Trim(segment, "{}")), true
		} else if !segmentPattern.MatchString(segment) && (segment != "" || i < len(segments)-1) {
			return fmt.Errorf("the path segment %q is neither {name} nor letters, digits and \"-._~:@\"", segment)
		}
	}
	for segment := range strings.SplitSeq(r.Resource, "/") {
		if strings.ContainsAny(segment, "{}") && !variables[segment] {
			return fmt.Errorf("the resource segment %q is not a variable of the path", segment)
		}
	}
	if slices.Contains(names, "") || hasEqualNames(names) {
		return fmt.Errorf("the parameter names %q must be distinct in any case, and not empty", names)
	}
	for _, name := range r.Strings {
		if !slices.Contains(r.Query, name) && !variables["{"+name+"}"] {
			return fmt.Errorf(`%q in "strings" is neither in "query" nor a variable of the path`, name)
		}
	}
	for _, name := range r.Headers {
		if !tokenPattern.MatchString(name) || reservedHeaderPattern.MatchString(name) || len(r.JSON) > 0 && strings.EqualFold(name, "Content-Type") {
			return fmt.Errorf("the header %q cannot be forwarded", name)
		}
	}
	return nil
}

// hasEqualNames ignores case, as some JSON decoders do.
func hasEqualNames(names []string) bool {
	folded := map[string]bool{}
	for _, name := range names {
		folded[strings.ToUpper(strings.ToLower(name))] = true
	}
	return len(folded) < len(names)
}

// hasAmbiguousKeys reports whether an object within value has keys that differ only in case.
func hasAmbiguousKeys(value any) bool {
	switch value := value.(type) {
	case []any:
		return slices.ContainsFunc(value, hasAmbiguousKeys)
	case map[string]any:
		return hasEqualNames(slices.Collect(maps.Keys(value))) || hasAmbiguousKeys(slices.Collect(maps.Values(value)))
	}
	return false
}

// parseValue returns the value of a parameter of the query or the path. The route fixes the
// type, because a requester who could choose it could evade a restriction on the other type.
func (r *Route) parseValue(name, text string) any {
	if slices.Contains(r.Strings, name) {
		return text
	}
	return certificate.ParseContextValue(text)
}

func splitPath(path string) []string { return strings.Split(path, "/")[1:] }

func isVariable(segment string) bool { return strings.HasPrefix(segment, "{") }

func (r *Route) overlaps(other Route) bool {
	return r.Method == other.Method && slices.EqualFunc(splitPath(r.Path), splitPath(other.Path), func(a, b string) bool {
		return strings.EqualFold(a, b) || a != "" && b != "" && (isVariable(a) || isVariable(b))
	})
}

// match returns the resource of a request, and the path's other variables. It normalizes nothing.
func (r *Route) match(request *http.Request) (resource string, variables map[string]string, ok bool) {
	path := request.URL.EscapedPath()
	variables = map[string]string{}
	if request.Method != r.Method || !strings.HasPrefix(path, "/") || !slices.EqualFunc(splitPath(r.Path), splitPath(path), func(pattern, segment string) bool {
		if !isVariable(pattern) {
			return segment == pattern
		}
		variables[strings.Trim(pattern, "{}")] = segment
		return segmentPattern.MatchString(segment)
	}) {
		return "", nil, false
	}
	segments, unused := strings.Split(r.Resource, "/"), maps.Clone(variables)
	for i, segment := range segments {
		if name := strings.Trim(segment, "{}"); isVariable(segment) {
			segments[i] = variables[name]
			delete(unused, name)
		}
	}
	return strings.Join(segments, "/"), unused, true
}
