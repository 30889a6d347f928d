// Package faults parses fault schedules and resolves their targets.
package faults

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
	"github.com/bulwark-council/bulwark/internal/lab/workload"
)

// Kind is a kind of fault.
type Kind string

// Faults of a member's process, disk or network.
const (
	// Kill sends SIGKILL, and restarts the member at the end.
	Kill Kind = "kill"
	// Terminate is Kill with SIGTERM, so a leader hands over first.
	Terminate Kind = "terminate"
	// Pause sends SIGSTOP, and SIGCONT at the end.
	Pause Kind = "pause"
	// Partition withholds all traffic between the target and the other members, without
	// closing connections. With the target "all" it isolates every member.
	Partition Kind = "partition"
	// BrokenLinks is Partition only between the target and the members in peers. Both still reach the others.
	BrokenLinks Kind = "broken_links"
	// PowerLoss is Kill, and every write that was not synced is lost. Creates and renames
	// are kept. In a run that has this fault, every kill loses such writes.
	PowerLoss Kind = "power_loss"
	// DiskWipe is Kill, and data/ is deleted.
	DiskWipe Kind = "disk_wipe"
	// StaleDisk is Kill, and data/ is replaced by a copy taken at start_s / 2.
	// Unless another fault is active, the kill waits until the peers on its machine hold a signature that the copy lacks.
	StaleDisk Kind = "stale_disk"
	// BitFlip is Kill, and one bit is flipped in every file of data/.
	BitFlip Kind = "bit_flip"
)

// Faults that the member's own process carries out. A mute, slow or censoring member
// also withholds its complaints and acknowledgements, so the honest members must replace the leader alone.
const (
	// ClockSkew steps the wall clock by skew_ms (default 3600000), and back at the end.
	ClockSkew Kind = "clock_skew"
	// SlowFsync delays each fsync by delay_ms (default 700).
	SlowFsync Kind = "slow_fsync"
	// StalledFsync blocks each fsync until the end.
	StalledFsync Kind = "stalled_fsync"
	// IOError fails each write, fsync and rename with EIO, at probability (default 1). The member may
	// exit with that error, and is restarted at the end.
	IOError Kind = "io_error"
	// DiskFull is IOError with ENOSPC, for writes only.
	DiskFull Kind = "disk_full"
	// MuteLeader sends heartbeats and new views, but no cuts.
	MuteLeader Kind = "mute_leader"
	// SlowLeader delays its cuts by delay_ms (default 500).
	SlowLeader Kind = "slow_leader"
	// Censorship drops the requests of one principal (default eng-0000) or site, whoever forwards them, and the QC of each manifest that has one.
	Censorship Kind = "censorship"
	// Equivocation sends peers with even and odd IDs different votes and cuts.
	Equivocation Kind = "equivocation"
	// Flood sends each peer rate (default 1000) forged, replayed and far-future messages
	// a second, at up to 1 Gbit/s in all.
	Flood Kind = "flood"
	// BatchFlood gets QCs for manifests of rate (default 10000) requests a second with invalid signatures, in place of its own.
	BatchFlood Kind = "batch_flood"
	// CorruptResponses flips a bit in each response to clients and to members that catch up.
	CorruptResponses Kind = "corrupt_responses"
	// SlowResponses delays those responses by delay_ms (default 2000).
	SlowResponses Kind = "slow_responses"
	// WithholdRequests forwards none of its clients' requests, but answers if another member does. It acknowledges no manifest.
	WithholdRequests Kind = "withhold_requests"
	// DropRelayed drops the QCs that it should relay, and its answers with other members' cuts, manifests and batches.
	DropRelayed Kind = "drop_relayed"
	// CorruptRelayed alters those messages.
	CorruptRelayed Kind = "corrupt_relayed"
	// SlowRelayed delays those messages by delay_ms (default 500).
	SlowRelayed Kind = "slow_relayed"
)

// Faults that the flood process carries out, as a client. They have no target.
const (
	// RequestFlood offers rate (default 20000) more requests a second, by default from the
	// principals of the default load.
	RequestFlood Kind = "request_flood"
	// ConnectionFlood opens connections (default 500) without credentials to each member.
	ConnectionFlood Kind = "connection_flood"
)

var (
	crashKinds     = []Kind{Kill, Terminate, PowerLoss, DiskWipe, StaleDisk, BitFlip}
	inProcessKinds = []Kind{ClockSkew, SlowFsync, StalledFsync, IOError, DiskFull, MuteLeader, SlowLeader, Censorship, Equivocation, Flood, BatchFlood, CorruptResponses, SlowResponses, WithholdRequests, DropRelayed, CorruptRelayed, SlowRelayed}
	allKinds       = slices.Concat(crashKinds, []Kind{Pause, Partition, BrokenLinks}, inProcessKinds, []Kind{RequestFlood, ConnectionFlood})
)

// ListKinds returns every kind.
func ListKinds() []Kind { return slices.Clone(allKinds) }

// IsCrash reports whether the fault kills its target and restarts it at the end.
func (k Kind) IsCrash() bool { return slices.Contains(crashKinds, k) }

// DamagesDisk reports whether the fault can destroy data that was synced.
func (k Kind) DamagesDisk() bool { return k == DiskWipe || k == StaleDisk || k == BitFlip }

// DelaysFsync reports whether the fault makes a member wait for its disk.
func (k Kind) DelaysFsync() bool { return k == SlowFsync || k == StalledFsync }

// FailsWrites reports whether the fault makes a member's disk return errors.
func (k Kind) FailsWrites() bool { return k == IOError || k == DiskFull }

// IsInProcess reports whether the member's own process carries out the fault.
func (k Kind) IsInProcess() bool { return slices.Contains(inProcessKinds, k) }

// CanBeExternal reports whether an operator can carry out the fault in place of the lab.
func (k Kind) CanBeExternal() bool { return k == Partition || k == PowerLoss }

// IsClientFlood reports whether the flood process carries out the fault.
func (k Kind) IsClientFlood() bool { return k == RequestFlood || k == ConnectionFlood }

// maxSeconds bounds every time in a schedule, so that it fits a time.Duration.
const maxSeconds = 1e8

const maxCapacityFactor = 20

// Fault is one element of a schedule. Times count from the start of the load.
type Fault struct {
	StartSeconds float64 `json:"start_s"`
	// EndSeconds is zero for a fault that lasts until the load ends.
	EndSeconds float64 `json:"end_s,omitzero"`
	Kind       Kind    `json:"kind"`
	Target     Target  `json:"target,omitzero"`
	// Count extends the target "leader" to its Count - 1 successors.
	Count int `json:"count,omitzero"`
	// ExternalDelaySeconds, if set, leaves a partition or a power_loss to the operator, who begins and ends it at most that late.
	ExternalDelaySeconds float64 `json:"external_delay_s,omitzero"`

	// Peers is the other end of broken_links, in the form of a target that does not depend on the leader.
	Peers Target `json:"peers,omitzero"`
	// OneWay makes a partition or broken_links block only what the target sends.
	OneWay bool `json:"one_way,omitzero"`
	// WithClients puts the clients of the target's sites on its side of a partition.
	WithClients bool `json:"with_clients,omitzero"`
	// DelayMilliseconds is the delay of slow_leader, slow_relayed, slow_responses and slow_fsync.
	DelayMilliseconds float64 `json:"delay_ms,omitzero"`
	// Directory limits slow_fsync and stalled_fsync to data/wal or data/log, with "wal" or "log".
	Directory string `json:"directory,omitzero"`
	// Probability is that with which io_error and disk_full fail one call.
	Probability float64 `json:"probability,omitzero"`
	// SkewMilliseconds is the step of clock_skew. It may be negative.
	SkewMilliseconds float64 `json:"skew_ms,omitzero"`
	// Principal is the target of censorship, or the only sender of a request_flood.
	Principal string `json:"principal,omitzero"`
	// Site makes censorship drop the requests that this site's members forward.
	Site string `json:"site,omitzero"`
	// Rate is requests a second for request_flood and batch_flood, and messages a second to each peer for flood.
	Rate float64 `json:"rate,omitzero"`
	// CapacityFactor sets the Rate of a request_flood to that multiple of the council's measured capacity.
	// 2,000 concurrent calls measure it before the load starts, which --council does not allow.
	CapacityFactor float64 `json:"capacity_factor,omitzero"`
	// PrincipalCount limits the senders of a request_flood to that many, which share Rate equally.
	// They are the last ones, up to eng-3999.
	PrincipalCount int `json:"principals,omitzero"`
	// RequestSize is the size in bytes to which a request_flood pads its requests, from 400 to 32768.
	RequestSize int `json:"request_bytes,omitzero"`
	// CopyCount is the number of members that get each request of a request_flood. Zero leaves that to the client.
	// Copies bypass the client's window and budget, and count as failed because their responses are discarded.
	CopyCount int `json:"copies,omitzero"`
	// TimeoutSeconds is how long the clients of a request_flood wait for one request. The default is 1.
	TimeoutSeconds float64 `json:"timeout_s,omitzero"`
	// Pattern and ConnectionCount, which is for each member, describe a connection_flood.
	Pattern         Pattern `json:"pattern,omitzero"`
	ConnectionCount int     `json:"connections,omitzero"`
}

// Start returns the time from the start of the load to the start of the fault.
func (f *Fault) Start() time.Duration { return convertSeconds(f.StartSeconds) }

// End returns the time from the start of the load to the end of the fault.
func (f *Fault) End() time.Duration {
	if f.EndSeconds == 0 {
		return convertSeconds(maxSeconds)
	}
	return convertSeconds(f.EndSeconds)
}

// IsExternal reports whether the operator carries out the fault, on the real network or machines.
func (f *Fault) IsExternal() bool { return f.ExternalDelaySeconds > 0 }

// ExternalDelay returns ExternalDelaySeconds as a duration.
func (f *Fault) ExternalDelay() time.Duration { return convertSeconds(f.ExternalDelaySeconds) }

// Delay returns DelayMilliseconds as a duration.
func (f *Fault) Delay() time.Duration { return convertSeconds(f.DelayMilliseconds / 1e3) }

// Timeout returns TimeoutSeconds as a duration.
func (f *Fault) Timeout() time.Duration { return convertSeconds(f.TimeoutSeconds) }

// Skew returns SkewMilliseconds as a duration.
func (f *Fault) Skew() time.Duration { return convertSeconds(f.SkewMilliseconds / 1e3) }

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// Load reads the schedule at path.
func Load(path string) ([]Fault, error) {
	return codec.ParseTextFile("fault schedule", path, Parse)
}

// Parse parses a JSON list of faults, and fills in the defaults.
func Parse(data []byte) ([]Fault, error) {
	var schedule []Fault
	if err := codec.DecodeJSON(data, &schedule); err != nil {
		return nil, err
	}
	for i := range schedule {
		schedule[i].setDefaults()
		if err := schedule[i].validate(); err != nil {
			return nil, fmt.Errorf("fault %d: %w", i, err)
		}
	}
	return schedule, nil
}

func (f *Fault) setDefaults() {
	if f.Count == 0 && f.Target.Name == TargetLeader {
		f.Count = 1
	}
	switch {
	case (f.Kind == SlowLeader || f.Kind == SlowRelayed) && f.DelayMilliseconds == 0:
		f.DelayMilliseconds = 500
	case f.Kind == SlowResponses && f.DelayMilliseconds == 0:
		f.DelayMilliseconds = 2000
	case f.Kind == SlowFsync && f.DelayMilliseconds == 0:
		f.DelayMilliseconds = 700
	case f.Kind == ClockSkew && f.SkewMilliseconds == 0:
		f.SkewMilliseconds = 3_600_000
	case f.Kind == Censorship && f.Principal == "" && f.Site == "":
		f.Principal = "eng-0000"
	case f.Kind.FailsWrites() && f.Probability == 0:
		f.Probability = 1
	case f.Kind == Flood && f.Rate == 0:
		f.Rate = 1000
	case f.Kind == BatchFlood && f.Rate == 0:
		f.Rate = 10_000
	case f.Kind == ConnectionFlood:
		f.Pattern, f.ConnectionCount = cmp.Or(f.Pattern, PipelinedReads), cmp.Or(f.ConnectionCount, 500)
	case f.Kind == RequestFlood:
		// The timeout is short, so that a flood ends soon after its last request.
		f.TimeoutSeconds = cmp.Or(f.TimeoutSeconds, 1)
		if f.CapacityFactor == 0 {
			f.Rate = cmp.Or(f.Rate, 20_000)
		}
	}
}

func (f *Fault) validate() error {
	switch {
	case !slices.Contains(allKinds, f.Kind):
		return fmt.Errorf("kind %q is not one of %v", f.Kind, allKinds)
	case f.StartSeconds < 0 || f.StartSeconds >= maxSeconds:
		return fmt.Errorf("start_s is %v, expected 0 to %v", f.StartSeconds, maxSeconds)
	case f.EndSeconds != 0 && (f.EndSeconds < f.StartSeconds || f.EndSeconds > maxSeconds):
		return fmt.Errorf("end_s is %v, expected start_s (%v) to %v", f.EndSeconds, f.StartSeconds, maxSeconds)
	case f.Count < 0 || f.DelayMilliseconds < 0 || f.Rate < 0:
		return fmt.Errorf("count (%d), delay_ms (%v) and rate (%v) must not be negative", f.Count, f.DelayMilliseconds, f.Rate)
	case max(f.DelayMilliseconds, math.Abs(f.SkewMilliseconds)) > maxSeconds*1e3 || f.Rate > 1e6:
		return fmt.Errorf("delay_ms (%v), skew_ms (%v) or rate (%v) is too large", f.DelayMilliseconds, f.SkewMilliseconds, f.Rate)
	case f.Kind == ConnectionFlood && (!slices.Contains(Patterns, f.Pattern) || f.ConnectionCount < 0 || f.ConnectionCount > 10_000):
		return fmt.Errorf("pattern is %q and connections is %d, expected one of %v and at most 10000", f.Pattern, f.ConnectionCount, Patterns)
	case f.Directory != "" && (!f.Kind.DelaysFsync() || f.Directory != "wal" && f.Directory != "log"):
		return fmt.Errorf(`directory is %q for %s, expected "wal" or "log" for %s or %s`, f.Directory, f.Kind, SlowFsync, StalledFsync)
	case f.Probability < 0 || f.Probability > 1 || f.Probability != 0 && !f.Kind.FailsWrites():
		return fmt.Errorf("probability is %v for %s, expected 0 to 1 for %s or %s", f.Probability, f.Kind, IOError, DiskFull)
	case (f.Kind == BrokenLinks) == f.Peers.IsZero() || f.Peers.DependsOnLeader():
		return fmt.Errorf(`%s, and no other kind, needs peers: "all", "site:NAME" or a list of member IDs`, BrokenLinks)
	case f.ExternalDelaySeconds < 0 || f.ExternalDelaySeconds > maxSeconds:
		return fmt.Errorf("external_delay_s is %v, expected 0 to %v", f.ExternalDelaySeconds, maxSeconds)
	case f.IsExternal() && (!f.Kind.CanBeExternal() || f.Target.DependsOnLeader()):
		return fmt.Errorf("external_delay_s belongs to a %s or a %s whose target does not depend on the leader", Partition, PowerLoss)
	case f.Kind.IsClientFlood() && !f.Target.IsZero():
		return fmt.Errorf("%s takes no target", f.Kind)
	case !f.Kind.IsClientFlood() && f.Target.IsZero():
		return fmt.Errorf("%s needs a target", f.Kind)
	}
	return f.validateRequestFlood()
}

func (f *Fault) validateRequestFlood() error {
	switch {
	case f.Kind != RequestFlood && (f.CapacityFactor != 0 || f.PrincipalCount != 0 || f.RequestSize != 0 || f.CopyCount != 0 || f.TimeoutSeconds != 0):
		return fmt.Errorf("capacity_factor, principals, request_bytes, copies and timeout_s belong to %s, not %s", RequestFlood, f.Kind)
	case f.CapacityFactor < 0 || f.CapacityFactor > maxCapacityFactor:
		return fmt.Errorf("capacity_factor is %v, expected 0 to %d", f.CapacityFactor, maxCapacityFactor)
	case f.CapacityFactor != 0 && f.Rate != 0:
		return errors.New("rate and capacity_factor exclude each other")
	case f.PrincipalCount < 0 || f.PrincipalCount > workload.PrincipalCount:
		return fmt.Errorf("principals is %d, expected 0 to %d", f.PrincipalCount, workload.PrincipalCount)
	case f.PrincipalCount != 0 && f.Principal != "":
		return errors.New("principal and principals exclude each other")
	case f.RequestSize != 0 && (f.RequestSize < workload.MinPaddedSize || f.RequestSize > certificate.MaxRequestSize):
		return fmt.Errorf("request_bytes is %d, expected %d to %d", f.RequestSize, workload.MinPaddedSize, certificate.MaxRequestSize)
	case f.CopyCount < 0:
		return fmt.Errorf("copies is %d, expected 0 or more", f.CopyCount)
	case f.TimeoutSeconds < 0 || f.TimeoutSeconds > maxSeconds:
		return fmt.Errorf("timeout_s is %v, expected 0 to %v", f.TimeoutSeconds, maxSeconds)
	}
	return nil
}
