package roster_test

import (
	"bytes"
	"encoding/csv"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/unicode/norm"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/provision/roster"
)

const policyText = `@reviewers("1 manager, 1 SCADA") permit (principal in Role::"engineer", action, resource);`

func readFixture(t testing.TB, name string) string {
	t.Helper()
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestLoadCleanFiles(t *testing.T) {
	changes, err := roster.Load("", "testdata/principals.csv", "testdata/resources.csv")
	if err != nil || len(changes) != 5 {
		t.Fatalf("Load returned %d changes, %v; expected 5", len(changes), err)
	}
	ada, grace, gate := changes[0], changes[2], changes[3]
	if ada.Kind != certificate.ChangePutPrincipal || ada.Name != "ada" || !slices.Equal(ada.Roles, []string{"engineer", "manager"}) {
		t.Errorf("first change is %+v", ada)
	}
	if len(grace.Keys) != 1 || grace.Keys[0].Algorithm() != certificate.AlgorithmP256 || gate.Kind != certificate.ChangePutResource {
		t.Errorf("third and fourth changes are %+v and %+v", grace, gate)
	}
	for expected, change := range map[string]certificate.Change{
		`{"full_name":"Lovelace, Ada","grade":1200,"on_call":true,"site":"north"}`:                       ada,
		`{"full_name":"Grace Hopper","on_call":true,"site":"central"}`:                                   grace,
		`{"elevation":1250,"max_percent":80,"serial":"007","site":"north","tags":["spillway","radial"]}`: gate,
	} {
		if change.Attributes.String() != expected {
			t.Errorf("attributes of %s are %s, expected %s", change.Name, change.Attributes, expected)
		}
	}
}

func changeDelimiter(t *testing.T, text string, delimiter rune) string {
	t.Helper()
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	writer := csv.NewWriter(&output)
	writer.Comma = delimiter
	if err := writer.WriteAll(records); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestSpreadsheetFormsEqualTheCleanFile(t *testing.T) {
	clean := readFixture(t, "principals.csv")
	expected, err := roster.Parse(policyText, "clean", []byte(clean))
	if err != nil {
		t.Fatal(err)
	}
	header, _, _ := strings.Cut(clean, "\n")
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(changeDelimiter(t, clean, '\t'))
	for name, text := range map[string]string{
		"BOM and CRLF":          "\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":                    strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-16 with tabs":      utf16,
		"decomposed accents":    norm.NFD.String(clean),
		"semicolons with a sep": "sep=;\n" + changeDelimiter(t, clean, ';'),
		"title and empty rows":  "Engineers, \"January\",,\n\n" + clean + ",,,,,,\n\n",
		"trailing columns":      strings.ReplaceAll(clean, "\n", ",,\n"),
		"repeated header":       strings.Replace(clean, "jose,", header+"\njose,", 1),
		"typed header":          strings.Replace(clean, header, " Principal ,ROLES,Public Key,Full name,Site,Grade : INT,On-call:bool", 1),
		"no-break spaces":       strings.NewReplacer("Lovelace, Ada", "Lovelace,\u00a0Ada", "Grace Hopper", "Grace\u202fHopper").Replace(clean),
		"formatted values":      strings.NewReplacer("1200,true", "1200.00,TRUE", ",north,", ", north\u00a0,").Replace(clean),
	} {
		if changes, err := roster.Parse(policyText, name, []byte(text)); err != nil || !reflect.DeepEqual(changes, expected) {
			t.Errorf("%s: got %+v, %v", name, changes, err)
		}
	}
}

func TestErrorsNameTheRowAndCause(t *testing.T) {
	clean := readFixture(t, "principals.csv")
	adaKey := strings.Split(strings.Split(clean, "\n")[1], ",")[2]
	joseKey := strings.Split(strings.Split(clean, "\n")[2], ",")[2]
	for _, test := range []struct{ old, replacement, expected string }{
		{"jose,", "ada,", `line 3: principal "ada" is already in f.csv line 2`},
		{joseKey, adaKey, "line 3: key SHA256:"},
		{joseKey, joseKey[:40], "line 3: column public_key"},
		{joseKey, joseKey + " " + adaKey, "line 3: column public_key: two public keys are on one line"},
		{"jose,", "josé,", "line 3: column principal"},
		{"1200", `"1,200"`, `line 2: column grade: "1,200" is not an integer`},
		{"1200", "1.000", `line 2: column grade: "1.000" is not an integer`},
		{"1200", "1.2E+3", "line 2: column grade"},
		{"grade:int", "grade", "line 2: column grade: \"1200\" could be a string or not"},
		{"false", "FALSCH", `line 3: column on_call: "FALSCH" is not true or false`},
		{"south", "#REF!", "line 3: column site: \"#REF!\" is a formula"},
		{"south", "so\u200buth", "line 3: column site: \"so\\u200buth\" holds an invisible character"},
		{"José", "Jos\xe9", `line 3: column full_name: "Jos` + "\ufffd" + ` Müller" is not valid UTF-8`},
		{",,true\n", "", "line 4: row has 5 cells, but the header has 7"},
		{",false", ",false,extra", "line 3: cell 8 holds \"extra\", but has no header"},
		{`Ada"`, "Ada", "line 2"},
		{"public_key", "key", "line 2: column key: the cell holds a public key"},
		{"site", "full name", "header on line 1: column full_name appears twice"},
		{"engineer;manager", "former admin", `line 2: column roles: role "former admin" contains a space`},
		{"engineer;manager", "engineer;not\u00a0admin", "line 2: column roles: role \"not\\u00a0admin\" contains a space"},
		{"engineer;manager", "Engineer", `line 2: column roles: role "Engineer" differs from the role "engineer" only in case`},
		{"engineer;manager", "scada", `line 2: column roles: role "scada" differs from the role "SCADA"`},
		{"engineer;manager", "Crew;crew", `line 2: column roles: role "crew" differs from the role "Crew"`},
		{"auditor", "AUDITOR", `line 4: column roles: role "AUDITOR" differs`},
		{joseKey, `"expiry-time=""20200101"" ` + joseKey + `"`, "expiry-time"},
		{joseKey, "restrict " + joseKey, "line 3: column public_key"},
		{"jose,", "principal,site,public_key,full_name,roles,grade:int,on_call:bool\njose,", "line 3: row looks like a header"},
		{"full_name", "Name", "header on line 1: the council sets the attribute name itself"},
		{"principal", "user", "no header with a column"},
	} {
		changes, err := roster.Parse(policyText, "f.csv", []byte(strings.Replace(clean, test.old, test.replacement, 1)))
		if changes != nil || err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%q as %q: got %d changes and %v, expected an error with %q", test.old, test.replacement, len(changes), err, test.expected)
		}
	}
}

func TestExportWithoutKeysHasOnlyPeople(t *testing.T) {
	const clean = "principal,roles,site\nada,engineer,north\nbob,,south\n"
	for text, expected := range map[string]string{
		clean: "",
		"Staff,,\nExported,2027-01-08,\n" + clean:                             "",
		"principal,roles,site,public_key\nada,engineer,north,\nbob,,south,\n": "",
		clean + "Total,2,\n":             `line 4: column principal: "Total" looks like a total row`,
		clean + "Headcount,2,\n":         `line 4: column principal: "Headcount" could be a heading or a footer`,
		clean + "Confidential,,\n":       `line 4: column principal: "Confidential" could be a heading or a footer`,
		clean + "principal,site,roles\n": "line 4: row looks like a header",
		"zoe,engineer,north\n" + clean:   "line 1 looks like a row",
	} {
		changes, err := roster.Parse(policyText, "f.csv", []byte(text))
		if expected == "" && (err != nil || len(changes) != 2) || expected != "" && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("%q: got %d changes and the error %v, expected %q", text, len(changes), err, expected)
		}
	}
}

func TestAnnotationRowIsNotAResource(t *testing.T) {
	const header = "resource,owner\nb/1,ada\n"
	for text, expected := range map[string]string{
		readFixture(t, "resources.csv") + "Total,,180,1238,,\n": `line 4: column resource: "Total" looks like a total row`,
		header + "Exported 8 Jan 2027,\n":                       `line 3: column resource: "Exported 8 Jan 2027" could be a heading or a footer`,
		header + "Exported,ada\n":                               `line 3: column resource: "Exported" could be`,
		header + "source:,sap\n":                                `line 3: column resource: "source:" could be`,
		header + "1/8/2027,\n":                                  `line 3: column resource: "1/8/2027" could be`,
		header + "confidential,\n":                              `line 3: column resource: "confidential" could be`,
		header + "\nowner,resource\nbob,b/2\n":                  "line 4: row looks like a header, and differs from the header on line 1",
		header + "b/2 /left,ada\n":                              `line 3: resource "b/2 /left"`,
		"Resource,North region\n" + header:                      "line 2: row looks like a header",
		"resource,frozen:bool\nb/1,true\n":                      "header on line 1: the council sets the attribute frozen itself",
		"resource,Path\nb/1,left\n":                             "header on line 1: the council sets the attribute path itself",
	} {
		if changes, err := roster.Parse(policyText, "f.csv", []byte(text)); changes != nil || err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got %d changes and %v, expected an error with %q", text, len(changes), err, expected)
		}
	}
}

func TestUnusualResourceRowsAreAccepted(t *testing.T) {
	changes, err := roster.Parse(policyText, "f.csv", []byte("resource,role\nfloodgate,principal\npump/east/Pump 1,spare\npump/east/2,\n"))
	if err != nil || len(changes) != 3 {
		t.Errorf("got %d changes and %v, expected 3", len(changes), err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(readFixture(f, "principals.csv")))
	f.Add([]byte(readFixture(f, "resources.csv")))
	f.Fuzz(func(t *testing.T, data []byte) {
		changes, err := roster.Parse(policyText, "fuzz", data)
		if err != nil {
			return
		}
		if _, err := changes.Encode(); err != nil || len(changes) == 0 {
			t.Errorf("accepted %d changes whose encoding fails: %v", len(changes), err)
		}
	})
}

func TestRowIsNeverDroppedOrRenamed(t *testing.T) {
	lines := strings.Split(readFixture(t, "principals.csv"), "\n")
	for text, expected := range map[string]string{
		"breaker/1,\"a\nb\"\nresource,note\nvalve/1,c\n":                  "line 1 looks like a row, but the header is on line 3",
		"\"Title\n\nbreaker/1,\"a\nb\"\nresource,note\nvalve/1,c\n":       "line 3 looks like a row, but the header is on line 5",
		"\"a\nb\",breaker/1\nnote,resource\nc,valve/1\n":                  "line 1 looks like a row, but the header is on line 3",
		"breaker/1,true\nresource,critical:bool\nvalve/1,false\n":         "line 1 looks like a row, but the header is on line 2",
		"Title\nbreaker/1,maybe\nresource,critical:bool\nvalve/1,false\n": "line 2 looks like a row, but the header is on line 3",
		"5\" valve,breaker/1\nnote,resource\nc,valve/1\n":                 "line 1 looks like a row, but the header is on line 2",
		"breaker/1\ncritical:bool,resource\ntrue,valve/1\n":               "line 1 looks like a row, but the header is on line 2",
		"Title\n,,breaker/1\nresource,critical:bool\nvalve/1,true\n":      "line 2 looks like a row, but the header is on line 3",
		"breaker/1\n" + lines[0] + "\n" + lines[1]:                        "line 1 looks like a row",
		"note," + lines[1] + "\n" + lines[0] + "\n" + lines[2]:            "line 1 looks like a row",
		lines[1] + "\nresource;critical:bool\nvalve/1;true\n":             "line 1 looks like a row",
		lines[1] + "\n" + lines[0] + "\n" + lines[2]:                      "line 1 looks like a row",
		"resource,critical:bool\nbreaker/mu\u0308hle,true\n":              "not in Unicode NFC",
		"resource,resource_names:list\nbreaker/1,breaker/mu\u0308hle\n":   "not in Unicode NFC",
		"resource,state\nbreaker/1,critical\ufe0f\n":                      "invisible character",
	} {
		if _, err := roster.Parse(policyText, "f.csv", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives %v, expected %q", text, err, expected)
		}
	}
}

func TestTypedFirstColumnDoesNotHideTheDelimiter(t *testing.T) {
	for _, delimiter := range ",;\t" {
		text := changeDelimiter(t, "resource:string,critical:bool\npump/1,true\n", delimiter)
		if _, err := roster.Parse(policyText, "pumps", []byte(text)); err != nil {
			t.Errorf("delimiter %q: %v", delimiter, err)
		}
	}
}

func TestTitleThatStartsWithAColumnNameIsNoHeader(t *testing.T) {
	for _, title := range []string{"Resource: pumps, east", "Resource: pumps", "Resource:,pumps", "Principal: Ada Lovelace", "Title"} {
		for _, table := range []string{"resource,critical:bool\npump/1,true\n", "resource:string;critical:bool\npump/1;true\n"} {
			if changes, err := roster.Parse("", "f.csv", []byte(title+"\n"+table)); err != nil || len(changes) != 1 || changes[0].Attributes.String() != `{"critical":true}` {
				t.Errorf("below the title %q, %q gives %v and %v, expected one critical resource", title, table, changes, err)
			}
		}
	}
	for text, expected := range map[string]string{
		"Title\nresource:strng,site\npump/1,east\n":                      "header on line 2: column resource has the unknown type",
		"resource:strng,site\npump/1,east\nresource,site\npump/2,east\n": "line 2 looks like a row",
	} {
		if _, err := roster.Parse("", "f.csv", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gives %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestRowWithAColumnNameAsValueIsNoHeader(t *testing.T) {
	for _, rows := range []string{"pump/a,Principal\npump/b,Engineer\n", "pump/a,Engineer\npump/b,principal\n", "pump/a,\"shared\nresource\nteam\"\npump/b,Engineer\n"} {
		if changes, err := roster.Parse("", "f.csv", []byte("Resource:,Owner:\n"+rows)); err != nil || len(changes) != 2 {
			t.Errorf("%q gives %v and %v, expected two resources", rows, changes, err)
		}
	}
}

func TestLaterHeaderDoesNotHideTheFirstTable(t *testing.T) {
	for _, text := range []string{
		"Resource:,Owner:\npump/a,east\n\nsite,owner,resource\nnorth,east,pump/b\n",
		"Principal:,Roles:,Public key:\nalice,engineer,key\n\nresource,owner\npump/a,east\n",
		"resource:text\npump/a\nsite,resource\nnorth,pump/b\n",
		"resource:text,kind\npump1,resource\npump2,tank\n",
	} {
		if changes, err := roster.Parse("", "f.csv", []byte(text)); err == nil || !strings.Contains(err.Error(), "both look like a header") {
			t.Errorf("%q gives %v and %v, expected an error that names both headers", text, changes, err)
		}
	}
}
