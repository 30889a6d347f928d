package policy

import (
	"sync"
	"time"

	"github.com/cedar-policy/cedar-go/types"
	lru "github.com/hashicorp/golang-lru/v2"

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

// attributeRecord holds registered attributes in Cedar's form.
type attributeRecord struct {
	record types.Record
	// scannable has the registered attributes if they satisfy isScannable, since a lookup in record has more cache misses.
	scannable certificate.Context
	shapes    map[types.String]shape
	// widest bounds all of shapes.
	widest shape
	// work bounds building the record, and copying it to add a name or a path.
	// It assumes no colliding hashes, because administrators approved the values.
	work time.Duration
}

// sharedRecords gives equal attributes one record. Most entities share theirs with
// many others, so a condition finds it in the processor's cache.
var sharedRecords, _ = lru.New[recordKey, *attributeRecord](maxSharedRecordCount) // the size is positive

// sharedAttributes holds one entity's record from its first use.
type sharedAttributes struct {
	once   sync.Once
	record *attributeRecord
}

// getRecord returns the record for key, which must be the same in every call.
func (s *sharedAttributes) getRecord(key recordKey) *attributeRecord {
	s.once.Do(func() { s.record = internRecord(key) })
	return s.record
}

func (p *Principal) getAttributes() *attributeRecord {
	return p.attributes.getRecord(recordKey{attributes: p.Attributes})
}

func (r *Resource) getAttributes() *attributeRecord {
	return r.attributes.getRecord(recordKey{attributes: r.Attributes, isResource: true})
}

func internRecord(key recordKey) *attributeRecord {
	record, found := sharedRecords.Get(key)
	if !found {
		record = buildRecord(key)
		sharedRecords.Add(key, record)
	}
	return record
}

func buildRecord(key recordKey) *attributeRecord {
	attributes, shapes, total := types.RecordMap{}, map[types.String]shape{}, emptyRecord
	var widest shape
	for name, value := range key.attributes.All() {
		measured := measureValue(value)
		attributes[types.String(name)], shapes[types.String(name)] = convertValue(value), measured.shape
		total.addField(name, measured)
		widest = widest.widen(measured.shape)
	}
	if key.isResource {
		attributes[frozenAttribute] = types.False
	}
	record := &attributeRecord{record: types.NewRecord(attributes), shapes: shapes, widest: widest, work: total.work}
	if isScannable(key.attributes) {
		record.scannable = key.attributes
	}
	return record
}

// widenByAttribute returns bound, widened by the shape of the attribute name. Most records need no lookup.
func (a *attributeRecord) widenByAttribute(bound shape, name types.String) shape {
	if bound.widen(a.widest) == bound {
		return bound
	}
	return bound.widen(a.shapes[name])
}

// copyFields returns the record's fields in a map that the caller may modify.
func (a *attributeRecord) copyFields() types.RecordMap {
	fields := make(types.RecordMap, a.record.Len()+2)
	for name, value := range a.record.All() {
		fields[name] = value
	}
	return fields
}
