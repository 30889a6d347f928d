package failover

// listLinks puts an Attempt in one attemptList at a time, without an allocation.
type listLinks struct{ previous, next *Attempt }

// attemptList holds attempts in the order of their addition, which a map would not repeat from run to run.
type attemptList struct {
	first, last *Attempt
	length      int
}

func (l *attemptList) add(a *Attempt) {
	a.listLinks = listLinks{previous: l.last}
	if l.last == nil {
		l.first = a
	} else {
		l.last.next = a
	}
	l.last = a
	l.length++
}

// remove takes an attempt that is in l.
func (l *attemptList) remove(a *Attempt) {
	if a.previous == nil {
		l.first = a.next
	} else {
		a.previous.next = a.next
	}
	if a.next == nil {
		l.last = a.previous
	} else {
		a.next.previous = a.previous
	}
	a.listLinks = listLinks{}
	l.length--
}

// all yields the attempts, oldest first. The loop's body may add attempts, and must remove none.
func (l *attemptList) all(yield func(*Attempt) bool) {
	a := l.first
	for a != nil && yield(a) {
		a = a.next
	}
}
