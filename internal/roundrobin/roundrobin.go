// Package roundrobin orders the backlogs of several owners, such as principals,
// so that each waits for one turn of every other owner.
package roundrobin

import (
	"container/list"
	"iter"
)

// Queue holds one backlog of type V for each key, in the order of their turns.
// The caller defines the order within a backlog, and removes an empty one.
// Every method but All takes constant time, and the order is deterministic.
// The zero value is empty. A Queue must not be copied or used concurrently.
type Queue[K comparable, V any] struct {
	order    list.List // of *turn[K, V]
	elements map[K]*list.Element
}

type turn[K comparable, V any] struct {
	key     K
	backlog V
}

func (q *Queue[K, V]) unpackElement(element *list.Element) (key K, backlog *V) {
	if element == nil {
		return key, nil
	}
	found, _ := element.Value.(*turn[K, V])
	return found.key, &found.backlog
}

// Len returns the number of keys.
func (q *Queue[K, V]) Len() int { return len(q.elements) }

// Find returns the backlog of key, or nil.
func (q *Queue[K, V]) Find(key K) *V {
	_, backlog := q.unpackElement(q.elements[key])
	return backlog
}

// FindOrAdd returns the backlog of key. A new key gets a zero backlog and the last turn.
func (q *Queue[K, V]) FindOrAdd(key K) *V {
	if backlog := q.Find(key); backlog != nil {
		return backlog
	}
	if q.elements == nil {
		q.elements = map[K]*list.Element{}
	}
	added := &turn[K, V]{key: key}
	q.elements[key] = q.order.PushBack(added)
	return &added.backlog
}

// Front returns the key that has the next turn, and its backlog, which is nil if q is empty.
func (q *Queue[K, V]) Front() (K, *V) { return q.unpackElement(q.order.Front()) }

// EndTurn gives key the last turn, if it is in q.
func (q *Queue[K, V]) EndTurn(key K) {
	if element := q.elements[key]; element != nil {
		q.order.MoveToBack(element)
	}
}

// Remove deletes key and its backlog, if it is in q.
func (q *Queue[K, V]) Remove(key K) {
	if element := q.elements[key]; element != nil {
		q.order.Remove(element)
		delete(q.elements, key)
	}
}

// All yields each key and its backlog in the order of their turns. A loop that
// calls EndTurn or Remove must then stop.
func (q *Queue[K, V]) All() iter.Seq2[K, *V] {
	return func(yield func(K, *V) bool) {
		element := q.order.Front()
		for element != nil && yield(q.unpackElement(element)) {
			element = element.Next()
		}
	}
}
