package query

import (
	"context"
	"iter"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/state"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// ListOperations is open to every principal, since a lease or a freeze binds them all, and a dry run already names a lease's holder.
func (s *Service) ListOperations(ctx context.Context, message *bulwarkv1.ListOperationsRequest) (*bulwarkv1.ListOperationsResponse, error) {
	kind := certificate.EffectLease
	if message.GetListsFreezes() {
		kind = certificate.EffectFreeze
	}
	iterate := func(directory *state.Directory, startName string) iter.Seq[state.ActiveOperation] {
		return directory.IterateOperations(kind, message.GetPrefix(), startName)
	}
	getName := func(operation state.ActiveOperation) string { return operation.Resource }
	page, nextName, err := readRegistryPage(ctx, s, message, iterate, getName, describeActiveOperation, func(reader) bool { return true })
	if err != nil {
		return nil, err
	}
	return &bulwarkv1.ListOperationsResponse{Operations: page, NextName: nextName}, nil
}

func describeActiveOperation(operation state.ActiveOperation) *bulwarkv1.ActiveOperation {
	return &bulwarkv1.ActiveOperation{Resource: operation.Resource, Holder: operation.Holder, StartIndex: operation.StartIndex, ExpiresAtUs: int64(operation.ExpiresAt)}
}
