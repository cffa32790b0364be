package quota

import (
	"container/list"

	"github.com/gammazero/deque"
)

// Queue has credentials take turns, and within each credential its tenants. So a tenant that floods does not
// delay the others who share its credential, and a credential gains nothing by naming many tenants.
// One payer's items leave in the order in which they came. The zero value is empty.
type Queue[T any] struct {
	turns       list.List // of *credentialLine
	credentials map[uint64]*credentialLine
	payers      map[Payer]*payerLine[T]
}

type credentialLine struct {
	turn  *list.Element
	turns list.List // of Payer
}

type payerLine[T any] struct {
	turn  *list.Element // nil while it is suspended
	items deque.Deque[T]
}

// Empty reports whether nothing waits, but for the items of suspended payers.
func (q *Queue[T]) Empty() bool { return q.turns.Len() == 0 }

// Push adds an item behind its payer's others.
func (q *Queue[T]) Push(p Payer, item T) { q.lineOf(p).items.PushBack(item) }

// PushFront puts back an item whose turn ended before its work did.
func (q *Queue[T]) PushFront(p Payer, item T) { q.lineOf(p).items.PushFront(item) }

func (q *Queue[T]) lineOf(p Payer) *payerLine[T] {
	if line := q.payers[p]; line != nil {
		return line
	}
	if q.payers == nil {
		q.payers, q.credentials = map[Payer]*payerLine[T]{}, map[uint64]*credentialLine{}
	}
	q.payers[p] = &payerLine[T]{}
	q.Resume(p)
	return q.payers[p]
}

// Suspend gives a payer no turn until Resume. It must have an item, and not be suspended already.
func (q *Queue[T]) Suspend(p Payer) {
	c, line := q.credentials[p.credential], q.payers[p]
	c.turns.Remove(line.turn)
	if line.turn = nil; c.turns.Len() == 0 {
		q.turns.Remove(c.turn)
		delete(q.credentials, p.credential)
	}
}

// Resume gives a suspended payer the last turn.
func (q *Queue[T]) Resume(p Payer) {
	c := q.credentials[p.credential]
	if c == nil {
		c = &credentialLine{}
		c.turn, q.credentials[p.credential] = q.turns.PushBack(c), c
	}
	q.payers[p].turn = c.turns.PushBack(p)
}

// Next returns the payer whose turn it is, and sends it to the back. The queue must not be empty.
func (q *Queue[T]) Next() Payer {
	c := q.turns.Front().Value.(*credentialLine)
	turn := c.turns.Front()
	q.turns.MoveToBack(c.turn)
	c.turns.MoveToBack(turn)
	return turn.Value.(Payer)
}

// Pop takes a payer's first item, if it has any. The payer must not be suspended.
func (q *Queue[T]) Pop(p Payer) (item T, found bool) {
	line := q.payers[p]
	if line == nil {
		return item, false
	}
	if item = line.items.PopFront(); line.items.Len() == 0 {
		q.Suspend(p)
		delete(q.payers, p)
	}
	return item, true
}
