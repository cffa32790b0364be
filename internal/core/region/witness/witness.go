// Package witness is the third opinion that tells a cut from a death. It holds no tenant's data,
// and only answers or passes on: each directory's leader asks it for a lease a few times a second.
//
// Invariants:
//
//   - While it holds a vote for one region it grants nothing to the other, and casts no vote for it
//     except to record an operator's word. So its grant proves that the asker has not been taken over.
//   - A vote is released only when the region that asked for it has committed a later attempt.
//   - It serves no founding of a region that the other region has replaced, and gives up no vote without reading which
//     those are.
//   - What it tells a region that waits of the other's seats stays true until that region is confirmed, but for an
//     operator's word that is given meanwhile.
//   - It serves no history that it has retired, and answers no ask until its list of those is durable.
//   - A boot grants and votes only after both directories have registered it, and so after it has
//     read every decision that an earlier boot's vote allowed.
package witness

import (
	"sync/atomic"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
)

// Witness is the shell around the current boot's rules.
type Witness struct {
	m     machine.Machine
	boot  *boot
	ready atomic.Bool
	// histories outlasts a boot.
	histories *histories
}

// Open starts a witness that keeps its list of histories in a folder. Call it on the loop.
func Open(m machine.Machine, disk vfs.FS, dir string) (*Witness, error) {
	h := newHistories(m)
	if err := h.load(disk, dir); err != nil {
		return nil, err
	}
	return start(m, h), nil
}

// New starts a witness that knows nothing, and keeps that list in memory. Call it on the loop.
func New(m machine.Machine) *Witness { return start(m, newHistories(m)) }

func start(m machine.Machine, h *histories) *Witness {
	w := &Witness{m: m, boot: newBoot(m.Random()), histories: h}
	machine.Receive(m, machine.TopicGrant, w.receive)
	machine.Receive(m, machine.TopicParcel, w.passOn)
	return w
}

// Ready reports whether the witness can grant. It is safe from any goroutine.
func (w *Witness) Ready() bool { return w.ready.Load() }

// passOn forwards a parcel, which it can neither read nor forge, and keeps nothing of it.
func (w *Witness) passOn(from machine.Sender, p *leasepb.Parcel) {
	to := machine.Peer{Site: machine.Site(from.Site.Region().Other()), Address: p.GetAddress()}
	w.m.Send(to, machine.TopicParcel, codec.Encode(&leasepb.Parcel{Address: from.Address, Sealed: p.GetSealed()}))
}

func (w *Witness) receive(from machine.Sender, e *leasepb.Envelope) {
	region, ask := from.Site.Region(), e.GetAsk()
	if e.GetPing() != nil && region.Valid() {
		w.boot.side(region).pinged = w.m.Now()
		w.m.Send(from.Peer, machine.TopicGrant,
			codec.Encode(&leasepb.Envelope{Body: &leasepb.Envelope_Pong{Pong: e.GetPing()}}))
	}
	if ask != nil && region.Valid() {
		w.answer(from, ask)
	}
}

func (w *Witness) answer(from machine.Sender, ask *leasepb.Ask) {
	region := from.Site.Region()
	w.boot.noteWord(region, ask)
	w.boot.noteSurvivor(w.m.Now(), region, ask)
	retired := w.histories.isRetired(region, ask.GetFounding().GetIncarnation())
	if !retired {
		w.boot.notePair(w.m.Now(), region, ask)
	}
	if retired || w.boot.disowned(region, ask) {
		w.reply(from, &leasepb.WitnessAnswer{
			Asked:   ask.GetStamp(),
			Stamp:   w.boot.stamp(w.m.Now()),
			Disowns: true,
			Retired: retired,
		})
		return
	}
	if w.boot.displaced(region, ask) {
		w.m.Log().Warn("a directory names another witness; taking a new boot ID", "region", region.Name())
		w.boot = w.boot.successor(w.m.Random())
	}
	voted := w.boot.side(region).voted
	answer := w.boot.answer(w.m.Now(), region, ask)
	answer.UnixMs = lease.CalendarFor(ask, w.m.Wall())
	answer.OwnHistory = w.histories.of(region).Present
	if held := w.boot.side(region).voted; held != voted {
		w.m.Log().Info("the vote changed", "for", region.Name(), "held", held, "attempt", answer.GetAttempt())
	}
	if w.boot.believes(w.boot.side(region), ask) && !w.boot.disowned(region, ask) {
		w.histories.read(w.boot, region, ask.GetLeaseRecord())
	}
	w.histories.save()
	ready := answer.GetActive() && !w.histories.failing
	wasReady := w.ready.Swap(ready)
	if ready && !wasReady {
		w.m.Log().Info("registered with both directories")
	}
	if w.histories.synced() { // Otherwise the ask comes again a beat later.
		answer.OtherHistory = w.histories.of(region.Other()).Present
		answer.KeepsNoFile = w.histories.disk == nil
		w.reply(from, answer)
	}
}

func (w *Witness) reply(to machine.Sender, a *leasepb.WitnessAnswer) {
	w.m.Send(to.Peer, machine.TopicGrant, codec.Encode(&leasepb.Envelope{
		Body: &leasepb.Envelope_WitnessAnswer{WitnessAnswer: a},
	}))
}
