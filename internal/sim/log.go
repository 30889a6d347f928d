package sim

import (
	"context"
	"log/slog"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
)

// logHandler adds a member's log to the trace. It also checks that an honest
// member never takes another for the sender of an invalid message.
type logHandler struct{ node *node }

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h logHandler) WithGroup(string) slog.Handler          { return h }

func (h logHandler) Handle(_ context.Context, record slog.Record) error {
	s, isPenalty := h.node.sim, strings.HasPrefix(record.Message, "ignoring a peer")
	if s.config.Trace == nil && !isPenalty {
		return nil
	}
	line := record.Message
	var penalized *node
	for attribute := range record.Attrs {
		line += " " + attribute.String()
		if id, isID := attribute.Value.Any().(certificate.MemberID); isID && isPenalty {
			penalized = s.findNode(id)
		}
	}
	s.tracef("%s %s", h.node, line)
	if isPenalty && h.node.isHonest() {
		s.count(CounterPenalty)
	}
	if penalized != nil && penalized.isHonest() && h.node.isHonest() {
		s.reportViolation(ViolationFalsePenalty, "%s: %s", h.node, line)
	}
	return nil
}
