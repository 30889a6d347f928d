package searchindex

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bulwark-council/bulwark/certificate"
	"github.com/bulwark-council/bulwark/internal/describe"
	"github.com/bulwark-council/bulwark/internal/policy"
)

// A Bucket holds the entries of all names that hash to it. Any principal can invent names, and their number must not size the index.
type Bucket uint16

const (
	groupCount  = 128
	groupSize   = 256
	bucketCount = groupCount * groupSize

	// commonBucket has the entries that can match any name: changes of the state, and what cites one or cites nothing that is known.
	commonBucket Bucket = 0
	// MaxQueryLength bounds the buckets of one query.
	MaxQueryLength = 32
)

// nameKind says how an entry relates to a name.
type nameKind byte

const (
	kindPrincipal nameKind = iota
	kindResource
	// kindAncestor is for the proper ancestors of an entry's resources.
	kindAncestor
)

// hashName is FNV-1a. A name that is chosen to collide only makes another's query slower.
func hashName(kind nameKind, name string) Bucket {
	const offsetBasis, prime = 14695981039346656037, 1099511628211
	hash := (offsetBasis ^ uint64(kind)) * prime
	for i := range len(name) {
		hash = (hash ^ uint64(name[i])) * prime
	}
	return Bucket(1 + hash%(bucketCount-1))
}

// A Query is sorted and has no duplicates.
type Query []Bucket

func newQuery(buckets []Bucket) Query {
	slices.Sort(buckets)
	return slices.Compact(buckets)
}

// NewPrincipalQuery selects at least the entries that involve or change a principal.
func NewPrincipalQuery(name string) Query {
	return newQuery([]Bucket{commonBucket, hashName(kindPrincipal, name)})
}

// NewResourceQuery selects at least the entries that are about a resource, its descendants or its ancestors, and those
// that cite them. It returns nil for a name with too many ancestors.
func NewResourceQuery(name string) Query {
	buckets := []Bucket{commonBucket, hashName(kindAncestor, name)}
	for resource := range policy.ResourceLineage(name) {
		buckets = append(buckets, hashName(kindResource, resource))
	}
	if len(buckets) > MaxQueryLength {
		return nil
	}
	return newQuery(buckets)
}

// WithResource returns q with the entries about the resource name itself, and those that cite them.
func (q Query) WithResource(name string) Query {
	return newQuery(append(slices.Clone(q), hashName(kindResource, name)))
}

// String returns the form that ParseQuery reads.
func (q Query) String() string {
	texts := make([]string, len(q))
	for i, bucket := range q {
		texts[i] = strconv.Itoa(int(bucket))
	}
	return strings.Join(texts, ",")
}

// ParseQuery is the inverse of Query.String.
func ParseQuery(text string) (Query, error) {
	var buckets []Bucket
	for field := range strings.SplitSeq(text, ",") {
		bucket, err := strconv.ParseUint(field, 10, 16)
		if err != nil || bucket >= bucketCount || len(buckets) == MaxQueryLength {
			return nil, fmt.Errorf("a query has 1 to %d buckets below %d", MaxQueryLength, bucketCount)
		}
		buckets = append(buckets, Bucket(bucket))
	}
	return newQuery(buckets), nil
}

// ReadEntryFunc returns an earlier entry of the log.
type ReadEntryFunc func(index uint64) ([]byte, error)

// classifier finds the buckets of entries.
type classifier struct {
	readEntry ReadEntryFunc
	// cited holds the buckets of the request that the entry at an index is or cites.
	cited *lru.Cache[uint64, []Bucket]
	// pending holds the buckets of each request that became pending in this segment. A refusal such as not_pending names no related entry.
	pending map[certificate.RequestKey][]Bucket
}

func newClassifier(readEntry ReadEntryFunc) *classifier {
	const cachedCount = 1 << 12
	cited, _ := lru.New[uint64, []Bucket](cachedCount) // the size is positive
	return &classifier{readEntry, cited, make(map[certificate.RequestKey][]Bucket)}
}

// appendBuckets appends those of the entry at index, possibly more than once.
func (c *classifier) appendBuckets(buckets []Bucket, index uint64, data []byte) ([]Bucket, error) {
	var action certificate.ActionSummary
	if certificate.PeekAction(data, &action) && action.Kind == certificate.EntryRequest && action.Outcome != certificate.OutcomePending {
		return appendResource(append(buckets, hashName(kindPrincipal, string(action.Principal))), string(action.Resource)), nil
	}
	entry, err := certificate.ParseEntry(data)
	switch {
	case err != nil || entry.Kind == certificate.EntryGenesis || entry.Kind == certificate.EntryInheritance:
		return append(buckets, commonBucket), nil //nolint:nilerr // the reader reports a malformed entry
	case entry.Request == nil:
		return buckets, nil
	}
	request := entry.Request
	for _, principal := range append([]string{request.Principal, request.Target.Principal}, entry.Decision.Reviewers...) {
		if principal != "" {
			buckets = append(buckets, hashName(kindPrincipal, principal))
		}
	}
	// From rules version 6 a refused result has no policy digest. It may cite a request on any resource.
	if request.Kind == certificate.RequestResult && entry.Decision.PolicyDigest == (certificate.Hash{}) {
		buckets = append(buckets, commonBucket)
	}
	own := len(buckets)
	buckets = appendOwnSubject(buckets, request)
	if entry.Decision.Outcome == certificate.OutcomePending {
		c.pending[request.Key()] = newQuery(slices.Clone(buckets[own:]))
	}
	if subject := describe.ReadCitedSubject(entry); subject != nil {
		buckets = appendResources(appendResource(buckets, subject.Resource), subject.Resources.All())
	}
	if !describe.NeedsLookup(request) && (!request.IsFleetUse() || entry.Decision.Outcome != certificate.OutcomeDenied) {
		return buckets, nil
	}
	if cited, isKnown := c.pending[request.Target.Key()]; isKnown {
		return append(buckets, cited...), nil
	}
	cited, err := c.findCited(index, entry)
	return append(buckets, cited...), err
}

func appendOwnSubject(buckets []Bucket, request *certificate.Request) []Bucket {
	if request.Kind != certificate.RequestAction && !request.Kind.HasTarget() {
		return append(buckets, commonBucket)
	}
	return appendResources(buckets, request.AllResources())
}

// findCited returns the buckets of the request that the entry at index cites. Its related entry is that request, or an earlier citation of it.
func (c *classifier) findCited(index uint64, entry *certificate.Entry) ([]Bucket, error) {
	relatedIndex := entry.Decision.RelatedIndex
	if relatedIndex == 0 || relatedIndex >= index {
		return []Bucket{commonBucket}, nil
	}
	if buckets, isCached := c.cited.Get(relatedIndex); isCached {
		return buckets, nil
	}
	data, err := c.readEntry(relatedIndex)
	if err != nil {
		return nil, fmt.Errorf("read entry %d, to which entry %d refers: %w", relatedIndex, index, err)
	}
	buckets := []Bucket{commonBucket}
	related, parseErr := certificate.ParseEntry(data)
	switch {
	case parseErr != nil || related.Request == nil:
	case related.Request.Kind.HasTarget():
		buckets, err = c.findCited(relatedIndex, related)
	default:
		buckets = appendOwnSubject(nil, related.Request)
	}
	if err == nil {
		c.cited.Add(relatedIndex, buckets)
	}
	return buckets, err
}

func appendResources(buckets []Bucket, resources iter.Seq[string]) []Bucket {
	for resource := range resources {
		buckets = appendResource(buckets, resource)
	}
	return buckets
}

func appendResource(buckets []Bucket, resource string) []Bucket {
	if resource == "" {
		return buckets
	}
	kind := kindResource
	for name := range policy.ResourceLineage(resource) {
		buckets, kind = append(buckets, hashName(kind, name)), kindAncestor
	}
	return buckets
}
