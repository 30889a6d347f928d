package describe

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulwark-council/bulwark/certificate"
)

func checkResourceList(t *testing.T, text string, expected ...string) {
	t.Helper()
	set, err := ParseResourceList(text)
	if names := slices.Collect((&certificate.Request{Resources: set}).AllResources()); err != nil || !slices.Equal(names, expected) {
		t.Errorf("%q: got %q and %v, expected %q", text, names, err, expected)
	}
}

func TestResourceListIsReadExactly(t *testing.T) {
	checkResourceList(t, "\rpump/2 \r\n\n pump/1\u00a0\rpump/2", "pump/1", "pump/2")
	checkResourceList(t, "\"pump/1\"\r\n\"pump/2\"\r\n", "pump/1", "pump/2")
	checkResourceList(t, "web-1\nweb-2\n", "web-1", "web-2")
	names, text := []string{"a/1", "name", `pump/"a\b"`, "pump/#2", "pump/Lower Valley, east; 1", "pump/Müller"}, ""
	for _, name := range names {
		text += formatResourceLine(name) + "\n"
	}
	checkResourceList(t, text, names...)
}

func TestResourceListRefusesOtherFormats(t *testing.T) {
	for _, line := range []string{
		"pump/1  # spare", "pump/1#spare", "# pumps", "// pumps", "pump/1 pump/2", "pump/1   online", "pump/1\u00a0pump/2", "pump/1|pump/2", "pump/1,", `"pump/1, pump/2"`,
		`"pump/1" "pump/2"`, `"pump/1`, "'pump/1'", "- pump/1", "-----", "pump/*", "pump/{1..3}", `pump\1`, "[north]", "Total", "\ufeffpump/1", "pump/M\xfcller",
	} {
		if _, err := ParseResourceList("pump/0\n" + line + "\n"); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q: got %v, expected an error for line 2", line, err)
		}
	}
	for _, text := range []string{"Pumps\npump/1", "\"Pumps\"\n\"pump/1\"", "Hostname\nweb-1", "resource_id\nweb-1"} {
		if _, err := ParseResourceList(text); err == nil || !strings.HasPrefix(err.Error(), "line 1: ") {
			t.Errorf("%q: got %v, expected an error for the header", text, err)
		}
	}
}

func TestFormattedListNeverStartsWithAHeader(t *testing.T) {
	for _, names := range [][]string{{"hsm", "rtu/south"}, {"host", "rtu"}} {
		if set, err := ParseResourceList(FormatResourceList(names)); err != nil || !slices.Equal(slices.Collect(set.All()), names) {
			t.Errorf("the list of %q gives %v", names, err)
		}
	}
}
