package roundrobin_test

import (
	"testing"

	"github.com/bulwark-council/bulwark/internal/roundrobin"
)

func TestLongBacklogGetsOneTurnInEachRound(t *testing.T) {
	var queue roundrobin.Queue[rune, int]
	for _, key := range "aaaabcbd" {
		*queue.FindOrAdd(key)++
	}
	queue.Remove('d')
	var served []rune
	for key, backlog := queue.Front(); backlog != nil; key, backlog = queue.Front() {
		served = append(served, key)
		*backlog--
		if *backlog == 0 {
			queue.Remove(key)
		}
		queue.EndTurn(key)
	}
	if string(served) != "abcabaa" || queue.Len() != 0 || queue.Find('a') != nil {
		t.Errorf("served %q and kept %d keys, expected \"abcabaa\" and 0", string(served), queue.Len())
	}
}

func TestSkippedKeyKeepsItsTurn(t *testing.T) {
	var queue roundrobin.Queue[rune, int]
	for _, key := range "abc" {
		queue.FindOrAdd(key)
	}
	for key := range queue.All() {
		if key == 'b' {
			queue.EndTurn(key)
			break
		}
	}
	var order []rune
	for key := range queue.All() {
		order = append(order, key)
	}
	if string(order) != "acb" {
		t.Errorf("the order is %q, expected \"acb\"", string(order))
	}
}
