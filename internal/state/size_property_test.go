package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/testutil/require"
	"github.com/bulwark-council/bulwark/internal/transport"
	"github.com/bulwark-council/bulwark/internal/wire"
)

// makeLongName returns a name of size bytes that ends in number.
func makeLongName(size, number int) string { return fmt.Sprintf("n%0*d", size-1, number) }

// makeLargeDecisionPolicy gives an action the most policy IDs and effects that a decision
// can hold, each of the largest size, and makes the action "review" wait for the most roles.
func makeLargeDecisionPolicy() string {
	var text strings.Builder
	var requirements []string
	for i := range certificate.MaxPolicyIDCount {
		quota := ""
		if i < certificate.MaxEffectCount-1 {
			quota = `@quota("1000 per 1s by resource")`
		}
		fmt.Fprintf(&text, "@id(%q) %s permit (principal, action, resource);\n", makeLongName(certificate.MaxNameSize, i), quota)
		requirements = append(requirements, "1 "+makeLongName(certificate.MaxNameSize, i))
	}
	fmt.Fprintf(&text, `@lease("acquire") permit (principal, action, resource);`)
	fmt.Fprintf(&text, `@reviewers(%q) permit (principal, action == Action::"review", resource);`, strings.Join(requirements, ","))
	return text.String()
}

// sizeGenerator draws requests of every kind whose fields are often at their limits.
type sizeGenerator struct {
	generator
	principal string
}

func (g *sizeGenerator) drawSize(limit int) int {
	return drawItem(&g.generator, limit, limit, limit-rapid.IntRange(0, limit/8).Draw(g.t, "margin"), rapid.IntRange(1, limit).Draw(g.t, "size"))
}

// signLargest signs the request that fill gives for the highest valid size up to a drawn one.
func (g *sizeGenerator) signLargest(request certificate.Request, limit int, fill func(request *certificate.Request, size int)) *Input {
	request.Principal, request.ID, request.Justification = g.principal, g.newID(0), strings.Repeat("j", g.drawSize(certificate.MaxJustificationSize))
	low, high := 1, g.drawSize(limit)
	for low < high {
		middle := (low + high + 1) / 2
		if fill(&request, middle); request.Validate() == nil {
			low = middle
		} else {
			high = middle - 1
		}
	}
	fill(&request, low)
	return g.sign(g.principal, request)
}

func fillContext(request *certificate.Request, size int) {
	request.Context = require.Value(certificate.NewContext(map[string]any{"note": strings.Repeat("x", size)}))
}

func (g *sizeGenerator) drawLargeInput() *Input {
	const contextLimit = certificate.MaxRequestSize - 64
	action := newAction(drawItem(&g.generator, "review", makeLongName(certificate.MaxActionSize, 0), "open"), makeLongName(certificate.MaxResourceSize, len(g.results)))
	switch drawItem(&g.generator, "action", "use", "use", "fleet", "cancel", "upload", "governance") {
	case "use":
		if approval := g.drawResult(func(r *result) bool { return r.IsApproval() && !r.Request.IsFleet() }); approval != nil {
			return g.drawUseWithProof(approval)
		}
	case "fleet":
		action.Resource = ""
		fillContext(&action, g.drawSize(contextLimit-2048))
		return g.signLargest(action, 400, func(request *certificate.Request, count int) {
			names := listNumbered(count+1, func(i int) string {
				return fmt.Sprintf("%x", certificate.HashPart(fmt.Append(nil, i)))[:60] + strings.Repeat("r", 80)
			})
			request.Resources, _ = certificate.NewResourceSet(names) // too many leave it empty, which is invalid
		})
	case "cancel":
		if target := g.drawResult(func(r *result) bool { return r.Decision.Outcome == certificate.OutcomePending }); target != nil {
			return g.sign(g.principal, certificate.Request{Kind: certificate.RequestCancel, Target: target.Request.AsTarget()})
		}
	case "upload":
		return g.signLargest(certificate.Request{Kind: certificate.RequestUpload}, certificate.MaxRequestSize, func(request *certificate.Request, size int) {
			request.Payload = make([]byte, size)
		})
	case "governance":
		return g.signLargest(certificate.Request{Kind: certificate.RequestGovernance}, certificate.MaxRequestSize, func(request *certificate.Request, size int) {
			request.Payload = require.Value(certificate.ChangeSet{setPolicy(strings.Repeat(" ", size))}.Encode())
		})
	}
	return g.signLargest(action, contextLimit, fillContext)
}

// drawUseWithProof pads both the cited certificate and the proof with transitions, as a principal and a Byzantine member can.
func (g *sizeGenerator) drawUseWithProof(approval *result) *Input {
	genuine := g.chain.Prove(approval.index)
	transition := certificate.Transition{CertifiedHeader: genuine.CertifiedHeader, Next: g.chain.Council.Membership()}
	transition.Header.Sealed = true
	maxCount := (certificate.MaxEncodedRequestSize - len(genuine.Encode())) / len(transition.Encode())
	encodePadded := func(count int) []byte {
		padded := *genuine
		padded.Transitions = slices.Repeat([]certificate.Transition{transition}, count)
		return padded.Encode()
	}
	use := g.newUse(drawItem(&g.generator, certificate.RequestRedeem, certificate.RequestRevoke), approval)
	input := g.signLargest(use, maxCount, func(request *certificate.Request, count int) { request.Certificate = encodePadded(count) })
	return require.Value(input.WithProof(encodePadded(g.drawSize(maxCount))))
}

func (g *sizeGenerator) requireRoundTrip(message wire.Message) {
	frame := wire.Encode(message)
	if decoded, err := wire.Decode(frame); err != nil || len(frame) > transport.MaxFrameSize || !bytes.Equal(wire.Encode(decoded), frame) {
		g.t.Fatalf("a %s of %d bytes does not fit a frame or changes in a round trip: %v", wire.GetName(message), len(frame), err)
	}
}

// Whatever a member admits must fit every length prefix on its way: those of a batch, an
// entry, a block, a certificate and a snapshot. The harness parses each entry, and replays each block.
func TestEveryAdmittedInputCanBeEncoded(t *testing.T) {
	principal, maxInputSize := makeLongName(certificate.MaxNameSize, 0), 0
	rapid.Check(t, func(rt *rapid.T) {
		g := &sizeGenerator{generator{harness: newHarness(t, setPolicy(makeLargeDecisionPolicy()), putPrincipal(principal, "admin")), t: rt}, principal}
		g.harness.t = rt
		for range 6 {
			input := g.drawLargeInput()
			if _, err := g.leader.Check(input, g.now()); errors.Is(err, ErrTooCostly) {
				continue
			} else if err != nil {
				rt.Fatalf("Check of a %s request: %v", input.request.Kind, err)
			}
			maxInputSize = max(maxInputSize, len(input.Bytes()))
			g.requireRoundTrip(wire.NewBatch(wire.ViewID{}, 0, slices.Repeat(wire.Inputs{input.Bytes()}, wire.MaxBatchSize/wire.GetUnitCount(len(input.Bytes())))))
			for _, committed := range g.commit(blockInterval, input) {
				require.Value(certificate.ParseCertificate(g.chain.Prove(committed.index).Encode()))
				g.results = append(g.results, committed)
			}
			g.requireRoundTrip(&wire.Blocks{Blocks: g.blocks[len(g.blocks)-1:]})
		}
		g.requireSameState(require.Value(Restore(g.chain.Council, encodeState(g.leader), Options{})))
	})
	if maxInputSize <= 1<<16 {
		t.Errorf("the largest input had %d bytes, expected one beyond a 16-bit length", maxInputSize)
	}
}

// An entry's length has 16 bits in a block, a certificate, a frame of the log and a tile.
func TestLargestRequestAndDecisionFitAnEntry(t *testing.T) {
	name := makeLongName(certificate.MaxNameSize, 0)
	decision := certificate.Decision{
		Effects:      slices.Repeat([]certificate.Effect{{Key: strings.Repeat("k", certificate.MaxEffectKeySize)}}, certificate.MaxEffectCount),
		PolicyIDs:    slices.Repeat([]string{name}, certificate.MaxPolicyIDCount),
		Requirements: slices.Repeat([]certificate.Requirement{{Role: name}}, certificate.MaxReviewerCount),
		Reviewers:    slices.Repeat([]string{name}, certificate.MaxReviewerCount),
	}
	if entry := certificate.AppendRequestEntry(nil, certificate.EntryRequest, 0, make([]byte, certificate.MaxEncodedRequestSize), &decision); len(entry) > certificate.MaxEntrySize {
		t.Errorf("the largest entry has %d bytes, expected at most %d", len(entry), certificate.MaxEntrySize)
	}
}
