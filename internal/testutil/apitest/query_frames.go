package apitest

import (
	"github.com/bulwark-council/bulwark/internal/queryframe"
	"github.com/bulwark-council/bulwark/proto/bulwark/v1/bulwarkv1connect"
)

// wrapQueries applies Fault.QueryHandler. A member whose GetCouncil is faulty asks for that call, so that the fault reaches every confirmation.
func (m *Member) wrapQueries(next queryframe.Handler) queryframe.Handler {
	return func(query []byte, send func([]byte)) {
		switch fault := m.getFault(); {
		case fault.QueryHandler != nil:
			fault.QueryHandler(query, send)
		case fault.ReplaysOldHeader, fault.Handler != nil && (fault.HandlerPath == "" || fault.HandlerPath == bulwarkv1connect.CouncilServiceGetCouncilProcedure):
			send(nil)
		default:
			next(query, send)
		}
	}
}
