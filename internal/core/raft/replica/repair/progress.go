package repair

import (
	"bytes"
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/peers"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

const (
	// roundValues is the most that a round asks for.
	roundValues = 512
	// ReplyBytes is about the most that one request may ask another replica to send.
	ReplyBytes = 1 << 20
	// longestPause between rounds is reached by doubling, while they bring nothing.
	longestPause = 4 * peers.Second
	// longestSearchPause is reached in the same way, between searches of the logs.
	longestSearchPause = 60 * peers.Second
)

// Progress is how far a replica has come with its damage, and says when its next round is due and what that asks for.
// The zero value is that of a sound replica.
type Progress struct {
	// Damaged counts the values, and one for the index.
	Damaged      int
	IndexDamaged bool
	// Busy is for the replica to set, from the start of a round until its values are stored.
	Busy bool

	after      []byte      // the last key asked for, since a round may not cover all
	at, pause  peers.Ticks // of the next round
	stuckSince peers.Ticks // the first of the rounds that have brought nothing, or zero
	searchAt   peers.Ticks // when the logs are next searched for values that are known to be lost
}

// Due reports whether to list the damage and begin a round. While there is damage, listing it costs too much for every
// tick, so a pause ends early only if count shows more of it.
func (p *Progress) Due(now peers.Ticks, count func() int) bool {
	return !p.Busy && (now >= p.at || p.Damaged <= roundValues && count() > p.Damaged)
}

// Count takes a new list of the damage, and reports whether it has grown.
func (p *Progress) Count(known []*engine.Damage) (grown bool) {
	grown, p.Damaged = len(known) > p.Damaged, len(known)
	if grown {
		p.pause = 0
	}
	return grown
}

// EndPause has the next round begin at once.
func (p *Progress) EndPause() { p.at = 0 }

// Hurry does that, and makes the pauses short again.
func (p *Progress) Hurry() { p.at, p.pause = 0, 0 }

// AtSlowest reports whether the pauses have reached their longest.
func (p *Progress) AtSlowest() bool { return p.pause == longestPause }

// FruitlessFor returns how long the rounds have been bringing nothing.
func (p *Progress) FruitlessFor(now peers.Ticks) peers.Ticks { return now - cmp.Or(p.stuckSince, now) }

// Next returns what one round should ask for, and takes the damage in turn so that what is lost starves nothing.
func (p *Progress) Next(known []*engine.Damage) (some []*engine.Damage) {
	first := slices.IndexFunc(known, func(d *engine.Damage) bool { return bytes.Compare(d.Key, p.after) > 0 })
	size := 0
	for i := 0; i < min(len(known), roundValues) && size < ReplyBytes; i++ {
		d := known[(max(first, 0)+i)%len(known)]
		some = append(some, d)
		size = size + int(d.Checksum.Size)
		p.after = d.Key
	}
	return some
}

// TakeSearch reports whether the logs are to be searched for some values, and if so puts off the next search. A value
// that is not yet known to be lost is always searched for.
func (p *Progress) TakeSearch(missing []*engine.Damage, losses *Losses, now peers.Ticks) bool {
	isNew := func(d *engine.Damage) bool { return losses.ByKey()[string(d.Key)].Damage == nil }
	if now < p.searchAt && !slices.ContainsFunc(missing, isNew) {
		return false
	}
	p.searchAt = now + min(p.FruitlessFor(now)/2, longestSearchPause)
	return true
}

// Finish takes a round whose values have been stored, and the damage that is left. It updates the losses, sets the time
// of the next round, and returns how many values were mended. The replica has so many fellows in its region.
func (p *Progress) Finish(round *Round, left []*engine.Damage, losses *Losses, fellows int, now peers.Ticks) (repaired int) {
	lostBefore := len(losses.ByKey())
	repaired = losses.update(round, left, fellows, now)
	p.Damaged = len(left)
	p.IndexDamaged = len(left) > 0 && left[0].Key == nil
	p.pause = min(2*p.pause+1, longestPause)
	if lost := len(losses.ByKey()); lostBefore < lost && lost < len(left) {
		p.pause = 0 // some values have yet to be asked for
	}
	if repaired > 0 {
		p.pause, p.stuckSince = 0, 0
	} else if p.stuckSince == 0 {
		p.stuckSince = now
	}
	p.at = now + p.pause
	return repaired
}
