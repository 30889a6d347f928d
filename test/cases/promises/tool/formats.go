//go:build ignore

package main

// Verification per docs/formats.md, independent of the product's code.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
)

type Hash = [32]byte

func joinBytes(parts ...[]byte) []byte { return bytes.Join(parts, nil) }
func hashBytes(parts ...[]byte) Hash   { return sha256.Sum256(joinBytes(parts...)) }
func encodeUint(width int, value uint64) []byte {
	return binary.BigEndian.AppendUint64(nil, value)[8-width:]
}
func encodeBytes[T string | []byte](width int, value T) []byte {
	return append(encodeUint(width, uint64(len(value))), value...)
}

// Reader decodes big-endian fields. After a truncated read, isTruncated is set and reads return zeros.
type Reader struct {
	data        []byte
	isTruncated bool
}

func (r *Reader) readFixed(length int) []byte {
	if length > len(r.data) {
		r.isTruncated, r.data = true, nil
		return make([]byte, min(length, 256))
	}
	value := r.data[:length:length]
	r.data = r.data[length:]
	return value
}
func (r *Reader) readUint(width int) (value uint64) {
	for _, b := range r.readFixed(width) {
		value = value<<8 | uint64(b)
	}
	return value
}
func (r *Reader) readBytes(width int) []byte { return r.readFixed(int(r.readUint(width))) }
func (r *Reader) readHash() Hash             { return Hash(r.readFixed(32)) }
func (r *Reader) readTags() (tags []string) {
	for range r.readUint(2) {
		tags = append(tags, string(r.readBytes(1)))
	}
	return tags
}
func (r *Reader) checkEnd() error {
	if r.isTruncated || len(r.data) > 0 {
		return fmt.Errorf("invalid encoding: truncated=%v, trailing_byte_count=%d", r.isTruncated, len(r.data))
	}
	return nil
}

type Member struct {
	ID           int    `json:"id"`
	Site         string `json:"site"`
	SigningKey   string `json:"signing_key"`
	TransportKey string `json:"transport_key"`
	PeerAddress  string `json:"peer_address"`
	APIAddress   string `json:"api_address"`
}

type Membership struct {
	Sequence uint64   `json:"sequence"`
	Members  []Member `json:"members"`
	hash     Hash
}

func decodeHex(text string) []byte { value, _ := hex.DecodeString(text); return value }

func (m *Membership) encode() []byte {
	slices.SortFunc(m.Members, func(a, b Member) int { return a.ID - b.ID })
	data := joinBytes(encodeUint(8, m.Sequence), encodeUint(2, uint64(len(m.Members))))
	for _, x := range m.Members {
		data = joinBytes(data, []byte{byte(x.ID)}, encodeBytes(1, x.Site), decodeHex(x.SigningKey), decodeHex(x.TransportKey), encodeBytes(1, x.PeerAddress), encodeBytes(1, x.APIAddress))
	}
	return data
}
func hashMembership(data []byte) Hash { return hashBytes([]byte("bulwark/membership/v1\x00"), data) }
func getFaultLimit(n int) int         { return (n - 1) / 3 }
func getQuorumSize(n int) int         { return (n+getFaultLimit(n))/2 + 1 }

func parseMembership(data []byte) (*Membership, error) {
	r := &Reader{data: data}
	m := &Membership{Sequence: r.readUint(8), hash: hashMembership(data)}
	for range r.readUint(2) {
		m.Members = append(m.Members, Member{int(r.readUint(1)), string(r.readBytes(1)), hex.EncodeToString(r.readFixed(32)), hex.EncodeToString(r.readFixed(32)), string(r.readBytes(1)), string(r.readBytes(1))})
	}
	return m, r.checkEnd()
}

type Council struct {
	ID          Hash
	Genesis     *Membership
	LogSize     uint64
	Root        Hash
	Predecessor Hash
	chainCache  sync.Map
}

// parseCouncil reads the genesis of a council.json and recomputes its ID. It ignores pinned transitions.
func parseCouncil(data []byte) (*Council, error) {
	var file struct {
		CouncilID string `json:"council_id"`
		Genesis   struct {
			Name, Root, Predecessor string
			TimeUs                  uint64 `json:"time_us"`
			LogSize                 uint64 `json:"log_size"`
			Membership              *Membership
		}
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	g := file.Genesis
	g.Membership.hash = hashMembership(g.Membership.encode())
	c := &Council{Genesis: g.Membership, LogSize: g.LogSize}
	copy(c.Root[:], decodeHex(g.Root))
	copy(c.Predecessor[:], decodeHex(g.Predecessor))
	c.ID = hashBytes([]byte("bulwark/genesis/v1\x00"), encodeBytes(1, g.Name), encodeUint(8, g.TimeUs), g.Membership.hash[:], encodeUint(8, g.LogSize), c.Root[:], c.Predecessor[:])
	if !bytes.Equal(c.ID[:], decodeHex(file.CouncilID)) {
		return nil, fmt.Errorf("council_id is %s, expected %x", file.CouncilID, c.ID)
	}
	return c, nil
}

// Header is a certified header: the header and its QC.
type Header struct {
	CouncilID, Membership, NextMembership, Parent, Root, Hash Hash
	Epoch, Height, TimeUs, LogSize                            uint64
	IsSealed                                                  bool
	statement                                                 []byte
	signers                                                   []int
	signatures                                                [][]byte
	encoded                                                   []byte
}

func (r *Reader) readHeader() *Header {
	start := r.data
	raw := r.readFixed(194)
	f := &Reader{data: raw}
	h := &Header{Hash: hashBytes([]byte("bulwark/header/v1\x00"), raw)}
	h.CouncilID, h.Membership, h.NextMembership, h.Epoch, h.Height, h.Parent = f.readHash(), f.readHash(), f.readHash(), f.readUint(8), f.readUint(8), f.readHash()
	f.readUint(1)
	h.TimeUs, h.LogSize, h.Root, h.IsSealed = f.readUint(8), f.readUint(8), f.readHash(), f.readUint(1) == 1
	h.statement = r.readFixed(57)
	for i, b := range r.readBytes(1) {
		for bit := range 8 {
			if b>>bit&1 == 1 {
				h.signers, h.signatures = append(h.signers, i*8+bit), append(h.signatures, r.readFixed(64))
			}
		}
	}
	h.encoded = start[:len(start)-len(r.data)]
	return h
}

// verifiedSignatures holds the SHA-256 hashes of the (key, message, signature) triples that are valid.
var verifiedSignatures sync.Map

func verifySignature(key, message, signature []byte) bool {
	cacheKey := hashBytes(key, message, signature)
	if _, found := verifiedSignatures.Load(cacheKey); found {
		return true
	}
	if !ed25519.Verify(key, message, signature) {
		return false
	}
	verifiedSignatures.Store(cacheKey, true)
	return true
}

func (c *Council) verifyHeader(h *Header, m *Membership) error {
	if h.CouncilID != c.ID || h.Membership != m.hash {
		return fmt.Errorf("header at height %d is not of this council's membership %d", h.Height, m.Sequence)
	}
	s := &Reader{data: h.statement}
	kind, epoch, _, height, hash := s.readUint(1), s.readUint(8), s.readUint(8), s.readUint(8), s.readHash()
	if kind != 2 || epoch != h.Epoch || height != h.Height || hash != h.Hash {
		return fmt.Errorf("QC of kind %d is not a commit QC for the header at height %d", kind, h.Height)
	}
	if len(h.signers) < getQuorumSize(len(m.Members)) {
		return fmt.Errorf("%d signers of %d members are not a quorum", len(h.signers), len(m.Members))
	}
	message := joinBytes([]byte("bulwark/commit/v1\x00"), c.ID[:], h.statement[1:])
	for i, id := range h.signers {
		index := slices.IndexFunc(m.Members, func(x Member) bool { return x.ID == id })
		if index < 0 || !verifySignature(decodeHex(m.Members[index].SigningKey), message, h.signatures[i]) {
			return fmt.Errorf("invalid signature of member %d at height %d", id, h.Height)
		}
	}
	return nil
}

// Chain is the memberships from genesis, and the header that sealed each but the last.
type Chain struct {
	Memberships []*Membership
	Seals       []*Header
}

func (c *Chain) getLatest() *Membership { return c.Memberships[len(c.Memberships)-1] }

// followTransitions verifies an encoded list<transition> from the genesis.
func (c *Council) followTransitions(data []byte) (*Chain, error) {
	if cached, found := c.chainCache.Load(string(data)); found {
		return cached.(*Chain), nil
	}
	chain := &Chain{Memberships: []*Membership{c.Genesis}}
	r := &Reader{data: data}
	for range r.readUint(2) {
		h := r.readHeader()
		next, err := parseMembership(r.readBytes(3))
		if err != nil {
			return nil, err
		}
		latest := chain.getLatest()
		if next.Sequence != latest.Sequence+1 || !h.IsSealed || h.NextMembership != next.hash {
			return nil, fmt.Errorf("transition to membership %d does not follow membership %d", next.Sequence, latest.Sequence)
		}
		if err := c.verifyHeader(h, latest); err != nil {
			return nil, err
		}
		chain.Memberships, chain.Seals = append(chain.Memberships, next), append(chain.Seals, h)
	}
	if err := r.checkEnd(); err != nil {
		return nil, err
	}
	c.chainCache.Store(string(data), chain)
	return chain, nil
}

func hashLeaf(entry []byte) Hash { return hashBytes([]byte{0}, entry) }
func hashNode(left, right Hash) Hash {
	data := [65]byte{1}
	copy(data[1:], left[:])
	copy(data[33:], right[:])
	return sha256.Sum256(data[:])
}

// verifyInclusion implements RFC 9162, section 2.1.3.2.
func verifyInclusion(hash Hash, index, size uint64, proof []byte, root Hash) bool {
	if index >= size {
		return false
	}
	last := size - 1
	for sibling := range slices.Chunk(proof, 32) {
		if last == 0 {
			return false
		}
		if index&1 == 1 || index == last {
			hash = hashNode(Hash(sibling), hash)
			for index&1 == 0 && index != 0 {
				index, last = index>>1, last>>1
			}
		} else {
			hash = hashNode(hash, Hash(sibling))
		}
		index, last = index>>1, last>>1
	}
	return last == 0 && hash == root
}

// computeRoots returns the Merkle root of every prefix of entries, indexed by log size.
func computeRoots(entries [][]byte) []Hash {
	roots := make([]Hash, 1, len(entries)+1)
	var stack []Hash
	for index, entry := range entries {
		hash := hashLeaf(entry)
		for i := index; i&1 == 1; i >>= 1 {
			hash, stack = hashNode(stack[len(stack)-1], hash), stack[:len(stack)-1]
		}
		stack = append(stack, hash)
		for i := len(stack) - 2; i >= 0; i-- {
			hash = hashNode(stack[i], hash)
		}
		roots = append(roots, hash)
	}
	return roots
}

// verifyCheckpoint requires valid cosignatures from a quorum of one membership in chain.
func (c *Council) verifyCheckpoint(note string, chain *Chain) (size uint64, root Hash, err error) {
	text, lines, _ := strings.Cut(note, "\n\n")
	fields, origin := strings.Split(text, "\n"), "bulwark-council/"+hex.EncodeToString(c.ID[:])
	if len(fields) != 3 || fields[0] != origin {
		return 0, root, fmt.Errorf("checkpoint text %q does not have origin %s", text, origin)
	}
	size, _ = strconv.ParseUint(fields[1], 10, 64)
	decoded, _ := base64.StdEncoding.DecodeString(fields[2])
	copy(root[:], decoded)
	values := map[string][]byte{}
	for line := range strings.Lines(lines) {
		if words := strings.Fields(line); len(words) == 3 {
			if value, _ := base64.StdEncoding.DecodeString(words[2]); len(value) == 76 {
				values[words[1]+string(value[:4])] = value
			}
		}
	}
	for _, m := range slices.Backward(chain.Memberships) {
		validCount := 0
		for _, member := range m.Members {
			name, key := fmt.Sprint(origin, "/", member.ID), decodeHex(member.SigningKey)
			keyID := hashBytes([]byte(name+"\n\x04"), key)
			if value := values[name+string(keyID[:4])]; value != nil && verifySignature(key, fmt.Appendf(nil, "cosignature/v1\ntime %d\n%s\n", binary.BigEndian.Uint64(value[4:]), text), value[12:]) {
				validCount++
			}
		}
		if validCount >= getQuorumSize(len(m.Members)) {
			return size, root, nil
		}
	}
	return size, root, fmt.Errorf("checkpoint of size %d has no quorum of any membership", size)
}
func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}
