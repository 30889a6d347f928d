package certificate_test

import (
	"encoding/json"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

func TestContextJSONEqualsThatOfItsMap(t *testing.T) {
	for _, text := range []string{`{}`, `{"a":-9223372036854775808,"b":true,"c":false,"d":""}`, `{"<":"a\"\\\n&é\u2028","l":[1,{"x":[]}],"r":{"k":"v"}}`} {
		context, err := certificate.ParseContextJSON([]byte(text))
		if expected, _ := json.Marshal(context.Map()); err != nil || context.String() != string(expected) {
			t.Errorf("%s gives %s and error %v, expected %s", text, context, err, expected)
		}
	}
}
