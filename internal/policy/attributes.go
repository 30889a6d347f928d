package policy

import (
	"sync"

	"github.com/cedar-policy/cedar-go/types"

	"github.com/bulwark-council/bulwark/certificate"
)

// maxSharedRecordCount bounds the table of records. Holders keep theirs when it is cleared.
const maxSharedRecordCount = 1024

// recordKey describes the attributes of a principal without its name, or of a
// resource that is not frozen, without its path.
type recordKey struct {
	attributes certificate.Context
	isResource bool
}

// sharedRecords gives equal attributes one record. Most entities share theirs with
// many others, so a condition finds it in the processor's cache.
var sharedRecords = struct {
	sync.Mutex
	byKey map[recordKey]types.Record
}{byKey: map[recordKey]types.Record{}}

// sharedAttributes holds one entity's record from its first use.
type sharedAttributes struct {
	once   sync.Once
	record types.Record
}

// getRecord returns the record for key, which must be the same in every call.
func (s *sharedAttributes) getRecord(key recordKey) types.Record {
	s.once.Do(func() { s.record = internRecord(key) })
	return s.record
}

func internRecord(key recordKey) types.Record {
	sharedRecords.Lock()
	defer sharedRecords.Unlock()
	record, found := sharedRecords.byKey[key]
	if found {
		return record
	}
	attributes := convertContext(key.attributes)
	if key.isResource {
		attributes[frozenAttribute] = types.False
	}
	if len(sharedRecords.byKey) == maxSharedRecordCount {
		clear(sharedRecords.byKey)
	}
	record = types.NewRecord(attributes)
	sharedRecords.byKey[key] = record
	return record
}
