// Package rota decides which of a node's shards are looked after at each beat of a timer.
//
// Much of a node's work is to look at every shard many times a second, in case something is to be done. With thousands
// of shards that would fill its loop. So on a node that has more than a Few, a shard rests unless something has
// stirred it. Those that rest take turns, so that each is still looked at once in a period.
//
// # Invariants
//
//   - A stir that is forgotten costs at most a period. No answer may depend on one.
//   - Members are always visited in the order of their IDs.
package rota

import (
	"math"
	"slices"
)

// Few is how many members are looked at on every beat, whether or not they are stirred.
const Few = 64

// Rota is a set of members. It belongs to the loop.
type Rota[T any] struct {
	period, settling int64 // beats
	few              int

	all   []T      // replaced, never changed
	ids   []uint32 // the same
	seats []*Seat
	added int64

	clock
}

// clock is the part of a Rota that its seats need.
type clock struct {
	beat int64
	// allUntil is the last beat at which every member is stirred.
	allUntil int64
	// rests says that members may rest during this beat.
	rests bool
	// dues is in the members' order. It is apart from the seats, so that a list costs no visit to each member's memory.
	dues []due
}

// due says when a member is visited.
type due struct {
	until int64 // the last beat at which it is stirred
	turn  int64 // the beat of each period at which it is visited in any case
}

// Seat is one member's place in a Rota.
type Seat struct {
	clock *clock
	index int // -1 once the member is removed
}

// New returns a rota in which each member is visited at least once in a period. One that is new is stirred for settling,
// as are all by StirAll. Both are in beats. If always is set, even a few rest.
func New[T any](period, settling int, always bool) *Rota[T] {
	r := &Rota[T]{period: int64(period), settling: int64(settling), few: Few}
	if always {
		r.few = 0
	}
	return r
}

// Add gives a member a seat, and stirs it.
func (r *Rota[T]) Add(id uint32, member T) *Seat {
	i, _ := slices.BinarySearch(r.ids, id)
	seat := &Seat{clock: &r.clock}
	r.ids = slices.Insert(slices.Clone(r.ids), i, id)
	r.all = slices.Insert(slices.Clone(r.all), i, member)
	r.seats = slices.Insert(r.seats, i, seat)
	r.dues = slices.Insert(r.dues, i, due{until: r.beat + r.settling, turn: r.added % r.period})
	r.added++
	r.renumber(i)
	return seat
}

// Remove takes a member out, unless it has been.
func (r *Rota[T]) Remove(seat *Seat) {
	i := seat.index
	if i < 0 {
		return
	}
	seat.index = -1
	r.ids = slices.Delete(slices.Clone(r.ids), i, i+1)
	r.all = slices.Delete(slices.Clone(r.all), i, i+1)
	r.seats = slices.Delete(r.seats, i, i+1)
	r.dues = slices.Delete(r.dues, i, i+1)
	r.renumber(i)
}

func (r *Rota[T]) renumber(from int) {
	for i := from; i < len(r.seats); i++ {
		r.seats[i].index = i
	}
}

// Beat begins the next beat. Unless mayRest is set, every member is stirred for that.
func (r *Rota[T]) Beat(mayRest bool) {
	r.beat++
	r.rests = mayRest && len(r.all) > r.few
}

// Rests reports whether any member may rest during this beat.
func (r *Rota[T]) Rests() bool { return r.rests }

// All returns every member. Like the lists below it can be ranged over while members come and go, and must not be changed.
func (r *Rota[T]) All() []T { return r.all }

// IDs returns theirs.
func (r *Rota[T]) IDs() []uint32 { return r.ids }

// Stirred returns the members that do not rest.
func (r *Rota[T]) Stirred() []T { return r.list(func(int) bool { return false }) }

// Due returns those, and the resting members whose turn it is.
func (r *Rota[T]) Due() []T {
	turn := r.beat % r.period
	return r.list(func(i int) bool { return r.dues[i].turn == turn })
}

// StirredOrIn returns the stirred ones, and one of so many equal parts of all.
func (r *Rota[T]) StirredOrIn(part, parts int) []T {
	from, to := len(r.all)*part/parts, len(r.all)*(part+1)/parts
	return r.list(func(i int) bool { return from <= i && i < to })
}

func (r *Rota[T]) list(also func(i int) bool) (members []T) {
	if r.allStirred() {
		return r.all
	}
	for i := range r.dues {
		if r.dues[i].until >= r.beat || also(i) {
			members = append(members, r.all[i])
		}
	}
	return members
}

// StirAll stirs every member for a while.
func (r *Rota[T]) StirAll() { r.allUntil = r.beat + r.settling }

func (c *clock) allStirred() bool { return !c.rests || c.allUntil >= c.beat }

// Stir has the member visited for the rest of this beat, and at the next.
func (s *Seat) Stir() { s.Unsettle(1) }

// Unsettle is Stir for several beats.
func (s *Seat) Unsettle(beats int) {
	if s.index >= 0 {
		s.clock.dues[s.index].until = max(s.until(), s.clock.beat+int64(beats))
	}
}

// Index returns the member's place in All, or -1 once it is removed.
func (s *Seat) Index() int { return s.index }

// until returns the last beat at which the member is stirred. One that is removed never rests.
func (s *Seat) until() int64 {
	if s.index < 0 {
		return math.MaxInt64
	}
	return s.clock.dues[s.index].until
}

// Resting reports whether the member is visited only in its turn.
func (s *Seat) Resting() bool { return !s.clock.allStirred() && s.until() < s.clock.beat }

// WillRest reports whether it will be Resting at the next beat, unless something stirs it.
func (s *Seat) WillRest() bool {
	return s.clock.rests && max(s.until(), s.clock.allUntil) <= s.clock.beat
}
