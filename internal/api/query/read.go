package query

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/api/prover"
	"github.com/bulwark-council/bulwark/internal/codec"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

// GetCouncil returns the membership changes, the tip and the clocks. It needs no read token.
func (s *Service) GetCouncil(_ context.Context, message *bulwarkv1.GetCouncilRequest) (*bulwarkv1.GetCouncilResponse, error) {
	return s.describeCouncil(message), nil
}

func (s *Service) describeCouncil(message *bulwarkv1.GetCouncilRequest) *bulwarkv1.GetCouncilResponse {
	// In this order, the transitions reach the header's membership.
	response := &bulwarkv1.GetCouncilResponse{IsVoting: s.CheckVoting() == nil}
	if message.GetOmitHeader() {
		tip := s.Store.Tip()
		response.HasRecentHeader = s.IsRecentHeader(&tip.Header)
	} else {
		response.CertifiedHeader = s.EncodeRecentHeader()
	}
	response.Transitions = s.EncodeTransitions(message.GetMembershipSequence())
	times := s.Replica.GetTimes()
	response.WallTimeUs, response.CouncilTimeUs, response.ClockSteppedAtUs = int64(times.Wall), int64(times.Council), int64(s.findStepEnd(times))
	return response
}

// Get returns the latest entry of a request, and can wait for its decision.
func (s *Service) Get(ctx context.Context, message *bulwarkv1.GetRequest) (*bulwarkv1.GetResponse, error) {
	if _, err := s.startRead(ctx, s.CheckVoting); err != nil {
		return nil, err
	}
	id, err := certificate.ParseRequestID(message.GetId())
	if err := errors.Join(err, certificate.ValidateName("principal", message.GetPrincipal())); err != nil {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_MALFORMED, "%.300v", err)
	}
	key := certificate.NewRequestKey(message.GetPrincipal(), id)
	for wait := message.GetWait(); ; wait = false {
		proved, refusal := s.ProveLatest(ctx, key, id.Time())
		if refusal != nil {
			return nil, s.ReportRefusal(refusal)
		}
		entry, err := s.parseProved(proved)
		if err == nil {
			err = s.checkAccess(ctx, entry)
		}
		if err != nil {
			return nil, err
		}
		if !wait || !prover.IsPending(proved) {
			return &bulwarkv1.GetResponse{Certificate: s.EncodeCertificate(proved, message.GetOmitTransitions()), Summary: prover.BuildSummary(proved, entry)}, nil
		}
		if err := s.waitForDecision(ctx, entry.Request); err != nil {
			return nil, err
		}
	}
}

// waitForDecision returns when request is decided, or after admission.WaitTimeout.
func (s *Service) waitForDecision(ctx context.Context, request *certificate.Request) error {
	decided, stop := s.waiters.WatchRequest(request.Key())
	defer stop()
	// The decision may have come before the watcher was added.
	indexes, err := s.GetStore(ctx).Lookup(request.Key(), request.ID.Time())
	if err != nil || len(indexes) > 1 {
		return nil // the caller repeats the lookup, and reports its error
	}
	select {
	case <-decided:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Service) parseProved(proved *certificate.Certificate) (*certificate.Entry, error) {
	entry, err := certificate.ParseEntry(proved.Entry)
	if err != nil {
		return nil, s.ReportRefusal(s.ConvertStoreError(err))
	}
	return entry, nil
}

// proveOld is ProveEntry for an entry that is probably on disk.
func (s *Service) proveOld(ctx context.Context, index uint64) (*certificate.Certificate, error) {
	ctx, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, s.ReportRefusal(prover.OverloadedRefusal)
	}
	defer release()
	proved, refusal := s.ProveEntry(ctx, index)
	if refusal != nil {
		return nil, s.ReportRefusal(refusal)
	}
	return proved, nil
}

// Prove returns the certificate of the entry at an index.
func (s *Service) Prove(ctx context.Context, message *bulwarkv1.ProveRequest) (*bulwarkv1.ProveResponse, error) {
	if _, err := s.startRead(ctx, s.CheckVoting); err != nil {
		return nil, err
	}
	if message.GetIndex() >= s.Store.Tip().Header.LogSize {
		if refusal := s.WaitForVotedBlocks(ctx); refusal != nil {
			return nil, s.ReportRefusal(refusal)
		}
	}
	proved, err := s.proveOld(ctx, message.GetIndex())
	if err != nil {
		return nil, err
	}
	entry, err := s.parseProved(proved)
	if err != nil {
		return nil, err
	}
	if digest := sha256.Sum256(proved.Entry); len(message.GetEntryDigest()) == 0 {
		err = s.checkAccess(ctx, entry)
	} else if !bytes.Equal(digest[:], message.GetEntryDigest()) {
		err = s.Refusef(bulwarkv1.Reason_REASON_NOT_FOUND, "the log holds another entry at index %d", proved.Index)
	}
	if err != nil {
		return nil, err
	}
	return &bulwarkv1.ProveResponse{Certificate: s.EncodeCertificate(proved, message.GetOmitTransitions()), Summary: prover.BuildSummary(proved, entry)}, nil
}

// GetStatus describes this member, even if it is not voting.
func (s *Service) GetStatus(ctx context.Context, _ *bulwarkv1.GetStatusRequest) (*bulwarkv1.GetStatusResponse, error) {
	if _, err := s.authenticateReader(ctx, getAuthorization(ctx)); err != nil {
		return nil, err
	}
	status, health := s.Replica.Status(), s.backend.GetHealth()
	p50, p99, sampleCount := s.waiters.GetLatency()
	times := s.Replica.GetTimes()
	response := &bulwarkv1.GetStatusResponse{
		MemberId:           uint32(s.Self),
		State:              health.State.String(),
		Reason:             health.Reason,
		LeaderId:           uint32(status.Leader),
		Epoch:              status.Epoch,
		View:               status.View,
		Height:             status.Height,
		LogSize:            status.LogSize,
		BlockTimeUs:        int64(status.BlockTime),
		ClockTimeUs:        int64(times.Steady),
		BlockAgeUs:         times.Council.Sub(status.BlockTime).Microseconds(),
		DiskWaitUs:         s.backend.MeasureDiskWait().Microseconds(),
		AbsentPeerEpochs:   map[uint32]uint64{},
		ViewChangeCount:    status.ViewChangeCount,
		EvidenceCount:      status.EvidenceCount,
		LivePeerCount:      uint32(status.LivePeerCount),
		MembershipSequence: s.Council().Membership().Sequence(),
		LatencyP50Us:       uint32(p50.Microseconds()),
		LatencyP99Us:       uint32(p99.Microseconds()),
		LatencySampleCount: uint32(sampleCount),
	}
	directory := s.Machine.Directory()
	response.RulesVersion, response.ProgramVersion = uint32(directory.Rules()), s.programVersion
	response.LeaderOrder, response.RoundTripsUs = directory.LeaderOrder(), map[uint32]uint32{}
	response.MissingEntryCount, response.DamagedSegmentCount = s.Store.CountUnavailableEntries(), uint32(s.Store.CountDamagedSegments())
	response.FirstLocalIndex, response.EvictedEndIndex = s.Store.FindFirstLocalIndex(), s.Store.FindEvictedEndIndex()
	for _, key := range s.backend.ListPublicKeys() {
		response.PublicKeys = append(response.PublicKeys, key[:])
	}
	for id, roundTrip := range status.RoundTrips {
		response.RoundTripsUs[uint32(id)] = uint32(roundTrip.Microseconds())
	}
	for _, id := range s.backend.ListUndialablePeers() { // a link that works in one direction counts as broken
		if _, isLive := status.RoundTrips[id]; isLive {
			delete(response.RoundTripsUs, uint32(id))
			response.LivePeerCount--
		}
	}
	for id, epoch := range status.AbsentPeerEpochs {
		response.AbsentPeerEpochs[uint32(id)] = epoch
	}
	for _, id := range directory.ListReadyMembers() {
		response.ReadyIds = append(response.ReadyIds, uint32(id))
	}
	response.VerifiedSequence, response.VerifyingSequence = directory.GetVerifiedSequence(), directory.Membership().Sequence()
	for _, id := range directory.ListLogVerifiers() {
		response.LogVerifierIds = append(response.LogVerifierIds, uint32(id))
	}
	for _, id := range status.Convicted {
		response.ConvictedIds = append(response.ConvictedIds, uint32(id))
	}
	for _, id := range status.RolledBack {
		response.RolledBackIds = append(response.RolledBackIds, uint32(id))
	}
	return response, nil
}

// GetIdentity returns the principal and the roles of the caller.
func (s *Service) GetIdentity(ctx context.Context, message *bulwarkv1.GetIdentityRequest) (*bulwarkv1.GetIdentityResponse, error) {
	if message.GetOmitRoles() {
		caller, err := s.startRead(ctx, s.CheckVoting)
		if err != nil {
			return nil, err
		}
		return &bulwarkv1.GetIdentityResponse{Principal: caller.Name}, nil
	}
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return nil, err
	}
	tip := s.Store.Tip()
	return &bulwarkv1.GetIdentityResponse{Principal: caller.Name, Roles: caller.Roles, GrantedRoles: caller.ListGrantedRoles(), CertifiedHeader: tip.Encode()}, nil
}

// GetPolicy returns the policy and the settings of the council.
func (s *Service) GetPolicy(ctx context.Context, _ *bulwarkv1.GetPolicyRequest) (*bulwarkv1.GetPolicyResponse, error) {
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return nil, err
	}
	if !caller.HasRole(certificate.RoleAdministrator) && !caller.HasRole(certificate.RoleAuditor) {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_PERMISSION_DENIED, "reading the policy needs the role %s or %s", certificate.RoleAdministrator, certificate.RoleAuditor)
	}
	directory := caller.directory
	retention := directory.GetRetention()
	return &bulwarkv1.GetPolicyResponse{
		Text: directory.Policy().Text(), RulesVersion: uint32(directory.Rules()),
		Threshold: uint32(directory.Threshold()), SnapshotPeriodMs: uint32(directory.SnapshotPeriod().Milliseconds()),
		LeaderOrder: directory.LeaderOrder(), RetentionDays: retention.DayCount, LegalHolds: retention.LegalHolds,
		DeletionNoticeEndUs: int64(retention.NoticeEnd), EntryExpiryTimeUs: int64(retention.ExpiryTime),
		HelpdeskThreshold: uint32(directory.HelpdeskThreshold()), EnrollmentDelaySeconds: uint32(directory.EnrollmentDelay().Seconds()),
	}, nil
}

// DryRun evaluates a request of the caller without logging it.
func (s *Service) DryRun(ctx context.Context, message *bulwarkv1.DryRunRequest) (*bulwarkv1.DryRunResponse, error) {
	caller, err := s.startCurrentRead(ctx)
	if err != nil {
		return nil, err
	}
	request, err := certificate.ParseRequest(message.GetRequest())
	if err != nil {
		return nil, s.ReportRefusal(prover.ExplainError(err))
	}
	if request.Principal != caller.Name {
		return nil, s.Refusef(bulwarkv1.Reason_REASON_PERMISSION_DENIED, "%s cannot evaluate a request of %s", caller.Name, request.Principal)
	}
	if err := caller.directory.CheckIDActivation(request); err != nil && message.GetChecksId() {
		return nil, s.ReportRefusal(prover.ExplainError(err))
	}
	if caller, err = s.waitForCitedFleet(ctx, caller, request); err != nil {
		return nil, err
	}
	_, release, hasSlot := s.ReadSlots.Acquire(ctx)
	if !hasSlot {
		return nil, s.ReportRefusal(prover.OverloadedRefusal)
	}
	defer release()
	explanation, err := caller.directory.Explain(request, caller.directory.Time())
	if err != nil {
		return nil, s.ReportRefusal(prover.ExplainError(err))
	}
	response := &bulwarkv1.DryRunResponse{
		Entry: certificate.AppendRequestEntry(nil, certificate.EntryRequest, caller.directory.Time(), message.GetRequest(), &explanation.Decision),
	}
	if explanation.Decision.Reason == certificate.ReasonLeaseHeld && request.Kind == certificate.RequestAction {
		if cause := caller.directory.ExplainAction(request); cause.LeaseHolder != "" {
			explanation.Details = append(explanation.Details, cause.LeaseHolder+" holds a lease on the resource")
		}
	}
	if message.GetChecksProposal() {
		for _, problem := range truncateLines(caller.directory.ListProposalProblems(request)) {
			response.ProposalProblems = append(response.ProposalProblems, codec.EscapeText(problem))
		}
	}
	for _, detail := range truncateLines(explanation.Details) {
		response.Diagnostics = append(response.Diagnostics, strings.ToValidUTF8(detail, "\uFFFD"))
	}
	return response, nil
}

// truncateLines bounds a list of texts in the response to a dry run, and ends a shortened one with the number of the others.
func truncateLines(lines []string) []string {
	const maxLineCount, maxTotalSize = 1 << 10, 256 << 10
	size := 0
	for count, line := range lines {
		if count == maxLineCount || size >= maxTotalSize {
			return append(slices.Clip(lines[:count]), fmt.Sprintf("and %d more", len(lines)-count))
		}
		size += len(line)
	}
	return lines
}
