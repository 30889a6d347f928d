package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/client"
	"github.com/bulwark-council/bulwark/internal/lab"
	"github.com/bulwark-council/bulwark/internal/lab/faults"
	"github.com/bulwark-council/bulwark/internal/provision"
	"github.com/bulwark-council/bulwark/internal/wait"
	bulwarkv1 "github.com/bulwark-council/bulwark/proto/bulwark/v1"
)

const (
	// clientTimeout is how long the public client may take. It exceeds every fault of a round.
	clientTimeout = time.Minute
	// memberTimeout bounds one call to one member.
	memberTimeout = 5 * time.Second
)

// endpoints has one client for each site, and their connections to each member.
type endpoints struct {
	clients []*client.Client
	members []*memberConnection
}

// recorder sends operations and records their responses. It checks nothing.
type recorder struct {
	council *certificate.Council
	changes []membershipChange
	// The attacker shares no connection with the honest principals.
	endpoints
	hostile endpoints
	// calls holds the goroutines of the load.
	calls     sync.WaitGroup
	createdAt time.Time

	mutex sync.Mutex
	// record has the operations that writer has not taken yet.
	record        record
	writer        *recordWriter
	headerIndexes map[[sha256.Size]byte]int
	// certifiedRequests are the requests that later retries and reads choose from.
	certifiedRequests [][]byte
}

// recordRun offers load to the council in directory while its fault schedule runs from startAt, reads the logs, and saves all in recordPath.
func recordRun(ctx context.Context, directory, recordPath string, startAt time.Time, rate float64) error {
	r := &recorder{createdAt: time.Now(), headerIndexes: map[[sha256.Size]byte]int{}}
	var err error
	r.record.Faults, err = faults.Load(getSchedulePath(directory))
	if err != nil {
		return err
	}
	r.record.CouncilFile, err = os.ReadFile(provision.GetCouncilPath(directory))
	if err != nil {
		return err
	}
	r.council, err = certificate.ParseCouncil(r.record.CouncilFile)
	if err != nil {
		return err
	}
	r.record.ChangesFile, err = os.ReadFile(getChangesPath(directory))
	if err != nil {
		return err
	}
	r.changes, err = parseChanges(r.record.ChangesFile)
	if err != nil {
		return err
	}
	defer r.closeClients()
	if err := errors.Join(r.connectClients(r.council, slog.Default()), r.hostile.connectClients(r.council, nil)); err != nil {
		return err
	}
	// The honest clients share this process, so its own work must not delay their first calls.
	getSigners()
	defer debug.SetGCPercent(debug.SetGCPercent(lab.LoadGCPercent))
	if time.Now().After(startAt) {
		return fmt.Errorf("the start time %s has passed", startAt.Format(time.RFC3339))
	}
	r.writer, err = createRecord(recordPath)
	if err != nil {
		return err
	}
	r.record.StartAt = certificate.TimestampOf(startAt)
	var duration time.Duration
	for _, fault := range r.record.Faults {
		duration = max(duration, fault.End())
	}
	_ = wait.Sleep(ctx, time.Until(startAt))
	slog.Info("offering load", "duration", duration, "rate", rate)
	r.offerLoad(ctx, startAt.Add(duration), rate)
	slog.Info("reading the logs")
	r.readLogs(ctx)
	return errors.Join(r.writer.finishRecord(r.record), ctx.Err())
}

func (e *endpoints) connectClients(council *certificate.Council, slowRequestLogger *slog.Logger) error {
	var sites []string
	for _, member := range council.Membership().Members() {
		if !slices.Contains(sites, member.Site) {
			sites = append(sites, member.Site)
			e.clients = append(e.clients, client.New(council, client.Options{Site: member.Site, SlowRequestLogger: slowRequestLogger}))
		}
		connection, err := connectMember(e.clients[len(e.clients)-1], member.ID)
		if err != nil {
			return err
		}
		e.members = append(e.members, connection)
	}
	return nil
}

func (r *recorder) getEndpoints(o *operation) *endpoints {
	if o.IsHostile {
		return &r.hostile
	}
	return &r.endpoints
}

func (r *recorder) closeClients() {
	for _, c := range slices.Concat(r.clients, r.hostile.clients) {
		c.Close()
	}
}

func drawItem[T any](items []T) T { return items[rand.IntN(len(items))] }

// readClock returns a wall-clock time that never steps.
func (r *recorder) readClock() certificate.Timestamp {
	return certificate.TimestampOf(r.createdAt).Add(time.Since(r.createdAt))
}

// callClient records an operation that goes through the client of a random site. It returns nil if no certificate came.
func (r *recorder) callClient(ctx context.Context, o operation, call func(context.Context, *client.Client) (*client.Result, error)) *client.Result {
	ctx, cancel := context.WithTimeout(ctx, clientTimeout)
	defer cancel()
	o.Member, o.SentAt = viaClient, r.readClock()
	result, err := call(ctx, drawItem(r.getEndpoints(&o).clients))
	if err == nil {
		r.addOperation(&o, result.Certificate)
		return result
	}
	// While a faulty member may hold a copy, the client ends a refused call early with an unknown
	// outcome. It is checked as a refusal, so it must be justified and the log must lack the request.
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok && ctx.Err() == nil && errors.Is(err, client.ErrUnrefusedCopy) {
		err, o.HasUnrefusedCopy = unknown.Hint, true
	}
	// The refusal of an ID in the future is never final, and is checked in the same way.
	if unknown, ok := errors.AsType[*client.UnknownOutcomeError](err); ok && errors.Is(err, client.ErrFutureID) {
		err, o.HasFutureID = unknown.Hint, true
	}
	if errors.Is(err, client.ErrConflict) {
		o.Answer = answerConflict
	} else if refusal, ok := errors.AsType[*client.RefusalError](err); ok {
		o.Answer, o.Refusal = answerRefusal, refusal.Reason
	} else {
		slog.Debug("no answer", "error", err)
	}
	r.addOperation(&o, nil)
	return nil
}

// callMember records the unverified response of one random member.
func (r *recorder) callMember(ctx context.Context, o operation, call func(context.Context, *memberConnection) ([]byte, error)) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	o.Member, o.SentAt = rand.IntN(len(r.members)), r.readClock()
	encoded, err := call(ctx, r.getEndpoints(&o).members[o.Member])
	var received *certificate.Certificate
	if err == nil {
		if received, err = certificate.ParseCertificate(encoded); err != nil {
			o.Answer, received = answerMalformed, nil
		}
	}
	switch reason := findRefusalReason(err); reason {
	case bulwarkv1.Reason_REASON_CONFLICT:
		o.Answer = answerConflict
	case bulwarkv1.Reason_REASON_UNSPECIFIED, bulwarkv1.Reason_REASON_OVERLOADED, bulwarkv1.Reason_REASON_NOT_READY,
		bulwarkv1.Reason_REASON_TIMEOUT, bulwarkv1.Reason_REASON_INTERNAL:
	default:
		o.Answer, o.Refusal = answerRefusal, reason
	}
	r.addOperation(&o, received)
}

func findRefusalReason(err error) bulwarkv1.Reason {
	if connectError, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range connectError.Details() {
			value, _ := detail.Value() // an undecodable detail is no refusal
			if refusal, ok := value.(*bulwarkv1.Refusal); ok {
				return refusal.GetReason()
			}
		}
	}
	return bulwarkv1.Reason_REASON_UNSPECIFIED
}

func (r *recorder) addOperation(o *operation, received *certificate.Certificate) {
	o.EndedAt = r.readClock()
	var header []byte
	if received != nil {
		o.Answer, o.Index, header = answerCertificate, received.Index, received.CertifiedHeader.Encode()
		o.Entry, o.Proof = slices.Clone(received.Entry), slices.Clone(received.Proof)
	}
	digest := sha256.Sum256(header)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.record.Operations) == chunkSize {
		r.writer.parts <- &record{Operations: r.record.Operations}
		r.record.Operations = nil
	}
	r.record.Operations = append(r.record.Operations, o)
	if received == nil {
		return
	}
	if _, found := r.headerIndexes[digest]; !found {
		r.headerIndexes[digest] = len(r.record.Headers)
		r.record.Headers = append(r.record.Headers, header)
	}
	o.HeaderIndex = r.headerIndexes[digest]
	if o.Member == viaClient && !o.IsRead {
		r.certifiedRequests = append(r.certifiedRequests, o.Request)
	}
}

// drawCertifiedRequest returns an earlier request, or nil. The logarithm of its age is uniform.
func (r *recorder) drawCertifiedRequest() *certificate.Request {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	count := len(r.certifiedRequests)
	if count == 0 {
		return nil
	}
	age := int(math.Pow(float64(count), rand.Float64()))
	return mustSucceed(certificate.ParseRequest(r.certifiedRequests[count-age]))
}

// mustSucceed unwraps the result of an operation on values that this program built.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
