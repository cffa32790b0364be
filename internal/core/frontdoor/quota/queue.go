package quota

import (
	"container/heap"
)

// Queue serves first the credential that has lately used least, and within that the tenant that has. So a tenant that
// floods does not delay the others who share its credential, and a credential gains nothing by naming many tenants.
// Equals take turns, and one quota account's items leave in the order in which they came. The zero value is empty.
type Queue[T any] struct {
	// Usage may be nil, and then all quota accounts are equals.
	Usage *Usage

	turns       turns // of credentials
	credentials map[uint64]*credentialLine
	accounts    map[Account]*accountLine[T]
	arrivals    uint64
}

type credentialLine struct {
	turn
	turns turns // of its tenants
}

type accountLine[T any] struct {
	turn
	// ring is a place with no item, between the last item and the first.
	ring Place[T]
	// opening is the place of its first item. Most lines never have another.
	opening Place[T]
	opened  bool
}

// Place is an item's place in a queue.
type Place[T any] struct {
	item           T
	line           *accountLine[T] // nil once it has left
	previous, next *Place[T]
}

// Empty reports whether nothing waits.
func (q *Queue[T]) Empty() bool { return len(q.turns) == 0 }

// Has reports whether a quota account has an item waiting.
func (q *Queue[T]) Has(p Account) bool { return q.accounts[p] != nil }

// Push adds an item behind its quota account's others.
func (q *Queue[T]) Push(p Account, item T) *Place[T] {
	line := q.lineOf(p)
	return line.insert(item, line.ring.previous)
}

// PushFront puts back an item whose turn ended before its work did.
func (q *Queue[T]) PushFront(p Account, item T) *Place[T] {
	line := q.lineOf(p)
	return line.insert(item, &line.ring)
}

func (l *accountLine[T]) insert(item T, after *Place[T]) *Place[T] {
	place := &l.opening
	if l.opened {
		place = new(Place[T])
	}
	l.opened = true
	*place = Place[T]{item: item, line: l, previous: after, next: after.next}
	after.next.previous, after.next = place, place
	return place
}

func (q *Queue[T]) lineOf(p Account) *accountLine[T] {
	if line := q.accounts[p]; line != nil {
		return line
	}
	if q.accounts == nil {
		q.accounts, q.credentials = map[Account]*accountLine[T]{}, map[uint64]*credentialLine{}
	}
	ranks := q.Usage.rank(p)
	c := q.credentials[p.credential]
	line := &accountLine[T]{}
	line.ring.previous, line.ring.next = &line.ring, &line.ring
	q.arrivals++
	if c == nil {
		c = &credentialLine{turn: turn{account: p}}
		q.credentials[p.credential] = c
		q.turns.add(ranked{&c.turn, max(ranks.credential, ranks.unused), q.arrivals})
	}
	line.turn, q.accounts[p] = turn{account: p}, line
	c.turns.add(ranked{&line.turn, max(ranks.tenant, ranks.unused), q.arrivals})
	return line
}

// Peek returns the quota account whose turn it is. The queue must not be empty.
func (q *Queue[T]) Peek() Account {
	credential := q.turns.first(func(p Account) float64 { return q.Usage.rank(p).credential }).credential
	return q.credentials[credential].turns.first(func(p Account) float64 { return q.Usage.rank(p).tenant })
}

// Next is Peek, and also sends the quota account behind its equals.
func (q *Queue[T]) Next() Account {
	p := q.Peek()
	unused := q.Usage.rank(p).unused
	q.arrivals++
	for _, h := range [...]*turns{&q.turns, &q.credentials[p.credential].turns} {
		first := &(*h)[0]
		first.rank, first.arrival = max(first.rank, unused), q.arrivals
		heap.Fix(h, 0)
	}
	return p
}

// Pop takes a quota account's first item, if it has any.
func (q *Queue[T]) Pop(p Account) (item T, found bool) {
	line := q.accounts[p]
	if line == nil {
		return item, false
	}
	item = line.ring.next.item
	q.Remove(line.ring.next)
	return item, true
}

// Remove takes an item out, unless its place is nil or it has left already. Whoever stops paying for an item must
// remove it: a flood is served last, so what it left behind would pile up for as long as it went on.
func (q *Queue[T]) Remove(place *Place[T]) {
	if place == nil || place.line == nil {
		return
	}
	line := place.line
	place.previous.next, place.next.previous = place.next, place.previous
	*place = (Place[T]{})
	if line.ring.next == &line.ring {
		p := line.account
		c := q.credentials[p.credential]
		delete(q.accounts, p)
		heap.Remove(&c.turns, line.index)
		if len(c.turns) == 0 {
			delete(q.credentials, p.credential)
			heap.Remove(&q.turns, c.index)
		}
	}
}

// turn is a credential's or a tenant's place in a heap.
type turn struct {
	account Account
	index   int
}

// ranked has all that a heap compares, so that it need not fetch each turn from another processor's cache.
type ranked struct {
	*turn
	rank    float64 // as it was when last looked up
	arrival uint64
}

type turns []ranked

// add is heap.Push without its allocation.
func (h *turns) add(r ranked) {
	r.index = len(*h)
	*h = append(*h, r)
	heap.Fix(h, r.index)
}

// first returns the quota account of the lowest rank. Ranks only rise, so only those that come to the top need be
// looked up.
//
// After mostLooks it settles for one whose rank may have risen. A caller who names 30,000 tenants has them all share
// the account's cells, so their ranks keep rising together, and to look them all up each time would take the whole
// node.
func (h *turns) first(rankOf func(Account) float64) Account {
	const mostLooks = 8
	for range min(len(*h)-1, mostLooks) {
		top := (*h)[0]
		(*h)[0].rank = max(top.rank, rankOf(top.account))
		heap.Fix(h, 0)
		if top.index == 0 {
			break
		}
	}
	return (*h)[0].account
}

func (h *turns) Len() int { return len(*h) }

func (h *turns) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.rank < b.rank || a.rank == b.rank && a.arrival < b.arrival
}

func (h *turns) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (h *turns) Push(r any) { h.add(r.(ranked)) }

func (h *turns) Pop() any {
	last := len(*h) - 1
	t := (*h)[last].turn
	(*h)[last], *h = ranked{}, (*h)[:last]
	return t
}
