package cli_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/text/encoding/unicode"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/member/memberdir"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/testutil/counciltest"
)

func TestMain(m *testing.M) { counciltest.Main(m) }

// TestScripts drives the real binary. The scripts have these extra commands:
//
//	start-council [POLICY]         start four members; set $DIR, $KEYS and $BULWARK_COUNCIL
//	members kill|stop|start|restart ID...  restart also waits until all running members vote
//	exits CODE COMMAND...          run COMMAND and check its exit code
//	wait-until CODE REGEXP COMMAND...  repeat COMMAND until it has that exit code and output
//	capture NAME REGEXP            set $NAME to the first group's match in standard output
//	new-id NAME [OFFSET]           set $NAME to a request ID of the time now + OFFSET
//	repeat-text NAME TEXT COUNT    set $NAME to COUNT copies of TEXT
//	flip-bit SOURCE TARGET OFFSET  copy a file with one bit changed
//	free-addresses NAME COUNT      set ${NAME}0 and so on to unused loopback addresses
//	expand FILE                    replace the variables in FILE
//	resave utf-8|utf-16 SOURCE TARGET  copy a text file with CRLF and a byte order mark
//	double-vote MEMBER FILE        write evidence, signed with the member's own key
//	attest NAME                    write NAME.attestation and NAME.pem for NAME.pub and the file challenge
//
// The condition [sk-provider] says that $SSH_SK_PROVIDER is a software authenticator.
func TestScripts(t *testing.T) {
	binaryDirectory := filepath.Dir(counciltest.BuildBinary(t))
	repository, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	testscript.Run(t, testscript.Params{
		Dir: "testdata/script",
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", binaryDirectory+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("EXAMPLES", filepath.Join(repository, "examples"))
			env.Setenv("SSH_SK_PROVIDER", findSecurityKeyProvider())
			env.Values[scriptStateKey{}] = &scriptState{t: env.T().(testing.TB)}
			return nil
		},
		Condition: func(name string) (bool, error) {
			if name != "sk-provider" {
				return false, fmt.Errorf("unknown condition %q", name)
			}
			return findSecurityKeyProvider() != "", nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"start-council": startCouncil, "members": controlMembers, "exits": checkExitCode, "wait-until": waitUntilOutput,
			"capture": captureOutput, "new-id": setRequestID, "repeat-text": setRepeatedText, "flip-bit": flipBit,
			"expand": expandFile, "free-addresses": setFreeAddresses, "double-vote": writeDoubleVote, "resave": resaveText, "attest": writeAttestation,
		},
	})
}

type scriptStateKey struct{}

type scriptState struct {
	t       testing.TB
	council *counciltest.Council
}

func getScriptState(ts *testscript.TestScript) *scriptState {
	return ts.Value(scriptStateKey{}).(*scriptState)
}

func parseInteger(ts *testscript.TestScript, text string) int {
	value, err := strconv.Atoi(text)
	ts.Check(err)
	return value
}

func startCouncil(ts *testscript.TestScript, _ bool, arguments []string) {
	var options provision.Options
	if age := ts.Getenv("GENESIS_AGE_DAYS"); age != "" {
		options.Time = time.Now().AddDate(0, 0, -parseInteger(ts, age))
	}
	if len(arguments) > 0 {
		options.Policy = ts.ReadFile(arguments[0])
	}
	state := getScriptState(ts)
	state.council = counciltest.Start(state.t, options)
	ts.Setenv("DIR", state.council.Directory)
	ts.Setenv("KEYS", filepath.Join(state.council.Directory, "keys"))
	ts.Setenv("BULWARK_COUNCIL", provision.GetCouncilPath(state.council.Directory))
}

func controlMembers(ts *testscript.TestScript, _ bool, arguments []string) {
	var ids []certificate.MemberID
	for _, argument := range arguments[1:] {
		ids = append(ids, certificate.MemberID(parseInteger(ts, argument)))
	}
	switch council := getScriptState(ts).council; arguments[0] {
	case "kill":
		council.Kill(ids...)
	case "stop":
		council.Stop(ids...)
	case "start":
		ts.Check(council.StartMembers(ids...))
	case "restart":
		council.Restart(ids...)
	default:
		ts.Fatalf("unknown operation %q", arguments[0])
	}
}

func runForExitCode(ts *testscript.TestScript, commandLine []string) int {
	err := ts.Exec(commandLine[0], commandLine[1:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	ts.Check(err)
	return 0
}

func checkExitCode(ts *testscript.TestScript, _ bool, arguments []string) {
	if code := runForExitCode(ts, arguments[1:]); code != parseInteger(ts, arguments[0]) {
		ts.Fatalf("exit code is %d, expected %s", code, arguments[0])
	}
}

func waitUntilOutput(ts *testscript.TestScript, _ bool, arguments []string) {
	expectedCode, pattern := parseInteger(ts, arguments[0]), regexp.MustCompile(arguments[1])
	deadline := time.Now().Add(counciltest.Timeout)
	for runForExitCode(ts, arguments[2:]) != expectedCode || !pattern.MatchString(ts.ReadFile("stdout")+ts.ReadFile("stderr")) {
		if time.Now().After(deadline) {
			ts.Fatalf("no exit code %d with output that matches %q in %v", expectedCode, pattern, counciltest.Timeout)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func captureOutput(ts *testscript.TestScript, _ bool, arguments []string) {
	match := regexp.MustCompile(arguments[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("standard output does not match %q", arguments[1])
	}
	ts.Setenv(arguments[0], match[1])
}

func setRequestID(ts *testscript.TestScript, _ bool, arguments []string) {
	offset, err := time.ParseDuration(append(arguments, "0s")[1])
	ts.Check(err)
	ts.Setenv(arguments[0], certificate.NewRequestID(time.Now().Add(offset)).String())
}

func setRepeatedText(ts *testscript.TestScript, _ bool, arguments []string) {
	ts.Setenv(arguments[0], strings.Repeat(arguments[1], parseInteger(ts, arguments[2])))
}

func setFreeAddresses(ts *testscript.TestScript, _ bool, arguments []string) {
	count := parseInteger(ts, arguments[1])
	basePort, err := provision.FindFreeBasePort(count)
	ts.Check(err)
	for i := range count {
		ts.Setenv(arguments[0]+strconv.Itoa(i), "127.0.0.1:"+strconv.Itoa(basePort+i))
	}
}

func flipBit(ts *testscript.TestScript, _ bool, arguments []string) {
	data := []byte(ts.ReadFile(arguments[0]))
	data[(len(data)+parseInteger(ts, arguments[2]))%len(data)] ^= 1
	ts.Check(os.WriteFile(ts.MkAbs(arguments[1]), data, 0o600))
}

func expandFile(ts *testscript.TestScript, _ bool, arguments []string) {
	ts.Check(os.WriteFile(ts.MkAbs(arguments[0]), []byte(os.Expand(ts.ReadFile(arguments[0]), ts.Getenv)), 0o600))
}

func writeDoubleVote(ts *testscript.TestScript, _ bool, arguments []string) {
	council, id := getScriptState(ts).council, certificate.MemberID(parseInteger(ts, arguments[0]))
	signingKeys, _, err := memberdir.LoadKeys(provision.GetMemberPath(council.Directory, id))
	ts.Check(err)
	key := signingKeys[0]
	signVote := func(hash certificate.Hash) certificate.SignedStatement {
		statement := certificate.Statement{Kind: certificate.KindPrepare, Epoch: 1, Height: 1, Hash: hash}
		signature := ed25519.Sign(key, statement.SigningBytes(council.Pinned.ID()))
		return certificate.SignedStatement{Statement: statement, Signer: id, Signature: certificate.Signature(signature)}
	}
	evidence := certificate.Evidence{Key: certificate.PublicKey(key.Public().(ed25519.PublicKey)), First: signVote(certificate.Hash{1}), Second: signVote(certificate.Hash{2})}
	ts.Check(os.WriteFile(ts.MkAbs(arguments[1]), evidence.Encode(), 0o600))
}

func resaveText(ts *testscript.TestScript, _ bool, arguments []string) {
	encoding := unicode.UTF8BOM
	if arguments[0] == "utf-16" {
		encoding = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM)
	}
	text, err := encoding.NewEncoder().String(strings.ReplaceAll(ts.ReadFile(arguments[1]), "\n", "\r\n"))
	ts.Check(err)
	ts.Check(os.WriteFile(ts.MkAbs(arguments[2]), []byte(text), 0o600))
}
