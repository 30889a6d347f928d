package state

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"unique"

	"golang.org/x/crypto/cryptobyte"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/codec"
)

// A magic starts an encoded snapshot, and holds the format's version. The format
// is in the notation of docs/formats-entries.md. bytes32 has a u32 length, and
// list32<T> a u32 count:
//
//	snapshot = "bulwark/snapshot/v5\0" ‖ council_id ‖ time ‖ log_size: u64 ‖ next_epoch: u64
//	           ‖ window_marks: list<expiry: time ‖ index: u64>
//	           ‖ registry: bytes32 holding a change_set
//	           ‖ membership: bytes32 ‖ retired: list<membership: bytes32 ‖ expiry: time>
//	           ‖ member_keys: list32<id: u8 ‖ key>
//	           ‖ convictions: list32<index: u64 ‖ time ‖ the body of an evidence entry>
//	           ‖ rejoins: list32<id: u8 ‖ nonce: hash ‖ sealed_epoch: u64 ‖ refill_time: time>
//	           ‖ list32<pending>
//	           ‖ uploads: table<payload: bytes16>
//	           ‖ uses: table<state: u8, as useRedeemed and the next constants define ‖ from useAwaitsResult on: attempts_left: u8 ‖ index: u64>
//	           ‖ quotas: table<list<time>>
//	           ‖ leases: table<holder: bytes8 ‖ index: u64>
//	           ‖ freezes: table<nothing> ‖ proposers: table<nothing>
//	           ‖ ready_members: list<id: u8> ‖ last_changes: table<index: u64>
//	           ‖ fleet_approvals: table<index: u64 ‖ request: bytes16 ‖ reviewers: list<bytes8> ‖ is_lease_exempt: list<bool>>
//	           ‖ key_deactivations: table<index: u64> ‖ revocation_proposals: table<index: u64>
//	           ‖ rules_4_index: u64 ‖ recheck: pass ‖ repeats_recheck: bool ‖ periodic_recheck: pass ‖ fleet_recheck: pass
//	           ‖ large_changes: table<subjects: list32<bytes16>>
//	           ‖ switch_records: table<time ‖ registry ‖ freezes ‖ last_changes>
//	           ‖ unnamed_approvers: table<principals: list32<bytes16>>
//	           ‖ sections, which snapshotSection defines
//	           ‖ only if a row is reserved: owners of the uses, quotas, leases and freezes, in that order
//	pending  = index: u64 ‖ time ‖ deadline: time ‖ request: bytes16 ‖ change_set: bytes32 ‖ list<requirement>
//	           ‖ reviews: list32<principal: bytes8 ‖ key_id: u32 ‖ flags: u8, with 1 for approve and 2 for user_verified>
//	pass     = next_index: u64 ‖ end_index: u64
//	table<V> = list32<key: bytes16 ‖ expiry: time ‖ V>, sorted by key
//	owners   = list32<key: bytes16 ‖ principal: bytes8>, sorted by key
//
// The key of a use is the approval's request_key, followed for one resource of a
// fleet by its index in resources as a u16. The keys of key_deactivations and revocation_proposals are
// principal ‖ " " ‖ key_id, and there an index of 0 stands for several proposals. The key of unnamed_approvers is the request_key.
// In a successor, member_keys starts with the keys of its predecessors and a row of zeros.
// A snapshot omits the deduplication window; the first mark gives the index from
// which the log refills it.
//
// Before rules version 5 the magic has v4, and the snapshot lacks sections.
// Before version 4 the magic has v3, and the snapshot also lacks is_lease_exempt,
// rules_4_index, recheck, repeats_recheck, periodic_recheck, fleet_recheck, large_changes, switch_records and unnamed_approvers.
// Before version 3 the magic has v2, and the snapshot also lacks reviewers,
// key_deactivations and revocation_proposals. Under version 1 with no ready member it has v1, and the snapshot
// also lacks ready_members, last_changes and fleet_approvals.
const (
	snapshotMagicV1 = "bulwark/snapshot/v1\x00"
	snapshotMagicV2 = "bulwark/snapshot/v2\x00"
	snapshotMagicV3 = "bulwark/snapshot/v3\x00"
	snapshotMagicV4 = "bulwark/snapshot/v4\x00"
	snapshotMagicV5 = "bulwark/snapshot/v5\x00"
)

// getSnapshotMagic keeps an earlier version for every state that a release with
// that version can reach, because the log holds the digests of those snapshots.
func (d *Directory) getSnapshotMagic() string {
	switch {
	case d.Rules() == certificate.Rules1 && len(d.members.ready) == 0:
		return snapshotMagicV1
	case d.Rules() < certificate.Rules3:
		return snapshotMagicV2
	case d.Rules() < certificate.Rules4:
		return snapshotMagicV3
	case d.Rules() < certificate.Rules5:
		return snapshotMagicV4
	}
	return snapshotMagicV5
}

func (d *Directory) write(stream *codec.Stream) {
	builder := stream.Builder
	builder.AddBytes([]byte(d.getSnapshotMagic()))
	builder.AddBytes(d.councilID[:])
	builder.AddUint64(uint64(d.time))
	builder.AddUint64(d.logSize)
	builder.AddUint64(d.epoch)
	codec.AddList(builder, d.marks, func(mark *windowMark, builder *cryptobyte.Builder) {
		builder.AddUint64(uint64(mark.expiry))
		builder.AddUint64(mark.index)
	})
	d.registry.write(stream)
	d.members.write(builder)
	builder.AddUint32(uint32(d.pending.countRows()))
	for _, found := range d.pending.scan("") {
		found.value.write(builder)
		stream.EndRow()
	}
	d.uploads.write(stream, func(part []byte) { codec.AddBytes16(builder, part) })
	d.uses.write(stream, func(u use) { u.write(builder) })
	d.quotas.write(stream, func(uses []certificate.Timestamp) {
		codec.AddList(builder, uses, func(expiry *certificate.Timestamp, builder *cryptobyte.Builder) { builder.AddUint64(uint64(*expiry)) })
	})
	d.leases.write(stream, func(l lease) {
		codec.AddString8(builder, l.holder.Value())
		builder.AddUint64(l.index)
	})
	d.freezes.write(stream, func(freeze) {})
	d.proposers.write(stream, func(struct{}) {})
	if d.getSnapshotMagic() != snapshotMagicV1 {
		codec.AddList(builder, d.members.ready, func(id *certificate.MemberID, builder *cryptobyte.Builder) { builder.AddUint8(uint8(*id)) })
		d.changed.write(stream, builder.AddUint64)
		d.fleets.write(stream, func(fleet *fleetApproval) {
			builder.AddUint64(fleet.index)
			codec.AddBytes16(builder, fleet.input.encoded)
			if d.Rules() >= certificate.Rules3 {
				codec.AddList(builder, fleet.reviewers, func(name *string, builder *cryptobyte.Builder) { codec.AddString8(builder, *name) })
			}
			if d.Rules() >= certificate.Rules4 {
				codec.AddList(builder, fleet.isLeaseExempt, func(isExempt *bool, builder *cryptobyte.Builder) { codec.AddBool(builder, *isExempt) })
			}
		})
	}
	if d.Rules() >= certificate.Rules3 {
		d.keyDeactivations.write(stream, builder.AddUint64)
		d.pendingRevocations.write(stream, builder.AddUint64)
	}
	if d.Rules() >= certificate.Rules4 {
		builder.AddUint64(d.rules4Index)
		d.recheck.afterChange.write(builder)
		codec.AddBool(builder, d.recheck.mustRepeat)
		d.recheck.periodic.write(builder)
		d.recheck.periodicFleets.write(builder)
		d.largeChanges.write(stream, func(subjects []string) { addStrings(builder, subjects) })
		d.switchRecords.write(stream, func(record switchRecord) {
			builder.AddUint64(uint64(record.time))
			record.registry.write(stream)
			record.freezes.write(stream, func(freeze) {})
			record.changed.write(stream, builder.AddUint64)
		})
		d.unnamedApprovers.write(stream, func(names []string) { addStrings(builder, names) })
	}
	if d.Rules() >= certificate.Rules5 {
		d.writeSections(stream)
	}
	d.writeReservations(stream)
}

// read sets registryErr if the registry is well formed and does not apply.
func (d *Directory) read(input *cryptobyte.String, registryErr *error) bool {
	var magic []byte
	d.members = new(memberState)
	ok := d.readHeader(input, &magic) && d.readRegistry(input, registryErr) && d.members.read(input) && repeatCounted(input, func() bool { return d.readPending(input) }) &&
		d.uploads.read(input, func(part *[]byte) bool {
			ok := codec.ReadBytes16(input, part)
			*part = bytes.Clone(*part)
			return ok
		}) &&
		d.uses.read(input, func(u *use) bool { return u.read(input) }) &&
		d.quotas.read(input, func(uses *[]certificate.Timestamp) bool {
			return codec.ReadList(input, uses, math.MaxUint16, func(expiry *certificate.Timestamp, input *cryptobyte.String) bool {
				return codec.ReadInt64(input, expiry)
			})
		}) &&
		d.leases.read(input, func(l *lease) bool { return l.read(input) }) &&
		d.freezes.read(input, func(*freeze) bool { return true }) &&
		d.proposers.read(input, func(*struct{}) bool { return true }) &&
		(string(magic) == snapshotMagicV1 || d.readVersion2(input)) && (d.Rules() < certificate.Rules3 || d.readVersion3(input)) &&
		(d.Rules() < certificate.Rules4 || d.readVersion4(input, registryErr)) &&
		(d.Rules() < certificate.Rules5 || d.readSections(input)) &&
		d.readReservations(input) && string(magic) == d.getSnapshotMagic()
	if ok { // the time lag follows the registry
		d.registry, _ = d.registry.advanceTo(d.getPeriodClock())
	}
	return ok
}

func (l *lease) read(input *cryptobyte.String) bool {
	var holder string
	ok := codec.ReadString8(input, &holder) && input.ReadUint64(&l.index)
	l.holder = unique.Make(holder)
	return ok
}

func (d *Directory) readVersion2(input *cryptobyte.String) bool {
	readID := func(id *certificate.MemberID, input *cryptobyte.String) bool { return codec.ReadByte(input, id) }
	return codec.ReadList(input, &d.members.ready, certificate.MaxMemberCount, readID) && d.changed.read(input, input.ReadUint64) &&
		d.fleets.read(input, func(fleet **fleetApproval) bool {
			var index uint64
			var request []byte
			var err error
			if !input.ReadUint64(&index) || !codec.ReadBytes16(input, &request) {
				return false
			}
			*fleet, err = d.newFleetApproval(index, request)
			return err == nil && (d.Rules() < certificate.Rules3 ||
				codec.ReadList(input, &(*fleet).reviewers, certificate.MaxReviewerCount, func(name *string, input *cryptobyte.String) bool {
					return codec.ReadString8(input, name)
				})) && (d.Rules() < certificate.Rules4 ||
				codec.ReadList(input, &(*fleet).isLeaseExempt, certificate.MaxFleetSize, func(isExempt *bool, input *cryptobyte.String) bool {
					return codec.ReadBool(input, isExempt)
				}))
		})
}

func (d *Directory) readVersion3(input *cryptobyte.String) bool {
	return d.keyDeactivations.read(input, input.ReadUint64) && d.pendingRevocations.read(input, input.ReadUint64)
}

func (d *Directory) readVersion4(input *cryptobyte.String, registryErr *error) bool {
	return input.ReadUint64(&d.rules4Index) && d.recheck.afterChange.read(input) && codec.ReadBool(input, &d.recheck.mustRepeat) &&
		d.recheck.periodic.read(input) && d.recheck.periodicFleets.read(input) &&
		d.largeChanges.read(input, func(subjects *[]string) bool { return readStrings(input, subjects) }) &&
		d.switchRecords.read(input, func(record *switchRecord) bool {
			record.Directory = new(Directory)
			return codec.ReadInt64(input, &record.time) && record.readRegistry(input, registryErr) &&
				record.freezes.read(input, func(*freeze) bool { return true }) && record.changed.read(input, input.ReadUint64)
		}) &&
		d.unnamedApprovers.read(input, func(names *[]string) bool { return readStrings(input, names) })
}

func (p *recheckPass) write(builder *cryptobyte.Builder) {
	builder.AddUint64(p.nextIndex)
	builder.AddUint64(p.endIndex)
}

func (p *recheckPass) read(input *cryptobyte.String) bool {
	return input.ReadUint64(&p.nextIndex) && input.ReadUint64(&p.endIndex)
}

func addStrings(builder *cryptobyte.Builder, values []string) {
	builder.AddUint32(uint32(len(values)))
	for _, value := range values {
		codec.AddBytes16(builder, []byte(value))
	}
}

func readStrings(input *cryptobyte.String, values *[]string) bool {
	return repeatCounted(input, func() bool {
		var value []byte
		ok := codec.ReadBytes16(input, &value)
		*values = append(*values, string(value))
		return ok
	})
}

func (r *registry) write(stream *codec.Stream) {
	batches, size := r.getEncodedBatches(), 0
	for _, batch := range batches {
		size += len(batch)
	}
	stream.AddUint32(uint32(size))
	for _, batch := range batches {
		stream.AddBytes(batch)
		stream.EndRow()
	}
}

// getEncodedBatches returns the consecutive parts of the change set that creates r.
func (r *registry) getEncodedBatches() [][]byte {
	r.encodeOnce.Do(func() {
		appendBatch := func(batch certificate.ChangeSet) {
			encoded, err := batch.Encode()
			if err != nil {
				panic("state: the registry does not encode: " + err.Error())
			}
			if r.encoded != nil {
				encoded = encoded[1:] // only the first batch keeps the version
			}
			r.encoded = append(r.encoded, bytes.Clone(encoded))
		}
		appendBatch(prependRules(r.rules, nil))
		r.visitChanges(appendBatch)
	})
	return r.encoded
}

func (d *Directory) readRegistry(input *cryptobyte.String, err *error) bool {
	var encoded []byte
	if !readBytes32(input, &encoded) {
		return false
	}
	d.registry, *err = buildRegistry(encoded, d.time)
	return *err == nil
}

func (r *memberState) write(builder *cryptobyte.Builder) {
	addBytes32(builder, r.membership.Encode())
	codec.AddList(builder, r.retired, func(retired *retiredMembership, builder *cryptobyte.Builder) {
		addBytes32(builder, retired.membership.Encode())
		builder.AddUint64(uint64(retired.expiry))
	})
	builder.AddUint32(uint32(len(r.keys)))
	for _, held := range r.keys {
		builder.AddUint8(uint8(held.id))
		builder.AddBytes(held.key[:])
	}
	builder.AddUint32(uint32(len(r.convictions)))
	for _, conviction := range r.convictions {
		builder.AddUint64(conviction.Index)
		builder.AddUint64(uint64(conviction.Time))
		conviction.Evidence.Write(builder)
	}
	builder.AddUint32(uint32(len(r.rejoins)))
	for _, id := range slices.Sorted(maps.Keys(r.rejoins)) {
		record := r.rejoins[id]
		builder.AddUint8(uint8(id))
		builder.AddBytes(record.nonce[:])
		builder.AddUint64(record.sealedEpoch)
		builder.AddUint64(uint64(record.refillTime))
	}
}

func (r *memberState) read(input *cryptobyte.String) bool {
	r.rejoins = map[certificate.MemberID]rejoinRecord{}
	return readMembership(input, &r.membership) &&
		codec.ReadList(input, &r.retired, math.MaxUint16, func(retired *retiredMembership, input *cryptobyte.String) bool {
			return readMembership(input, &retired.membership) && codec.ReadInt64(input, &retired.expiry)
		}) &&
		repeatCounted(input, func() bool {
			var held memberKey
			ok := codec.ReadByte(input, &held.id) && input.CopyBytes(held.key[:])
			r.keys = append(r.keys, held)
			return ok
		}) &&
		repeatCounted(input, func() bool {
			var conviction Conviction
			ok := input.ReadUint64(&conviction.Index) && codec.ReadInt64(input, &conviction.Time) && conviction.Evidence.Read(input)
			r.convictions = append(r.convictions, conviction)
			return ok
		}) &&
		repeatCounted(input, func() bool {
			var id certificate.MemberID
			var record rejoinRecord
			ok := codec.ReadByte(input, &id) && input.CopyBytes(record.nonce[:]) && input.ReadUint64(&record.sealedEpoch) && codec.ReadInt64(input, &record.refillTime)
			r.rejoins[id] = record
			return ok
		})
}

func readMembership(input *cryptobyte.String, out **certificate.Membership) bool {
	var encoded []byte
	if !readBytes32(input, &encoded) {
		return false
	}
	var err error
	*out, err = certificate.ParseMembership(encoded)
	return err == nil
}

func (p *Pending) write(builder *cryptobyte.Builder) {
	builder.AddUint64(p.Index)
	builder.AddUint64(uint64(p.Time))
	builder.AddUint64(uint64(p.Deadline))
	codec.AddBytes16(builder, p.input.encoded)
	addBytes32(builder, p.Changes)
	codec.AddList(builder, p.Requirements, func(requirement *certificate.Requirement, builder *cryptobyte.Builder) {
		codec.AddString8(builder, requirement.Role)
		builder.AddUint8(requirement.Count)
	})
	builder.AddUint32(uint32(len(p.Reviews)))
	for _, review := range p.Reviews {
		codec.AddString8(builder, review.Principal)
		builder.AddUint32(uint32(review.KeyID))
		builder.AddUint8(review.encodeFlags())
	}
}

const (
	reviewFlagApprove = 1 << iota
	reviewFlagUserVerified
)

func (r *Review) encodeFlags() (flags uint8) {
	if r.Approve {
		flags |= reviewFlagApprove
	}
	if r.IsUserVerified {
		flags |= reviewFlagUserVerified
	}
	return flags
}

func (r *Review) readFlags(input *cryptobyte.String) bool {
	var flags uint8
	ok := input.ReadUint8(&flags)
	r.Approve, r.IsUserVerified = flags&reviewFlagApprove != 0, flags&reviewFlagUserVerified != 0
	return ok && flags == r.encodeFlags()
}

func (d *Directory) readPending(input *cryptobyte.String) bool {
	var request []byte
	p := new(Pending)
	ok := input.ReadUint64(&p.Index) && codec.ReadInt64(input, &p.Time) && codec.ReadInt64(input, &p.Deadline) &&
		codec.ReadBytes16(input, &request) && readBytes32(input, &p.Changes) &&
		codec.ReadList(input, &p.Requirements, certificate.MaxReviewerCount, func(requirement *certificate.Requirement, input *cryptobyte.String) bool {
			return codec.ReadString8(input, &requirement.Role) && input.ReadUint8(&requirement.Count)
		}) &&
		repeatCounted(input, func() bool {
			var review Review
			ok := codec.ReadString8(input, &review.Principal) && input.ReadUint32((*uint32)(&review.KeyID)) && review.readFlags(input)
			p.Reviews = append(p.Reviews, review)
			return ok
		})
	p.Changes = append([]byte(nil), p.Changes...)
	return ok && d.addPending(p, request) == nil
}

func (t *table[V]) write(stream *codec.Stream, writeValue func(V)) {
	stream.AddUint32(uint32(t.countRows()))
	for key, found := range t.scan("") {
		codec.AddBytes16(stream.Builder, []byte(key))
		stream.AddUint64(uint64(found.expiry))
		writeValue(found.value)
		stream.EndRow()
	}
}

func (t *table[V]) read(input *cryptobyte.String, readValue func(*V) bool) bool {
	return repeatCounted(input, func() bool {
		var key []byte
		var found row[V]
		ok := codec.ReadBytes16(input, &key) && codec.ReadInt64(input, &found.expiry) && readValue(&found.value)
		t.put(string(key), found.value, found.expiry)
		return ok
	})
}

// repeatCounted reads a 32-bit count and calls readItem that many times. Each
// call consumes input, which bounds the loop.
func repeatCounted(input *cryptobyte.String, readItem func() bool) bool {
	var count uint32
	ok := input.ReadUint32(&count)
	for ; ok && count > 0; count-- {
		ok = readItem()
	}
	return ok
}

func addBytes32(builder *cryptobyte.Builder, value []byte) {
	builder.AddUint32(uint32(len(value)))
	builder.AddBytes(value)
}

func readBytes32(input *cryptobyte.String, out *[]byte) bool {
	var size uint32
	return input.ReadUint32(&size) && input.ReadBytes(out, int(size))
}
