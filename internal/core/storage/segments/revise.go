package segments

import "tidewell.dev/homeport/internal/core/storage/engine"

// Checkpoints and compactions both change a few keys of nearly every page. Both write a new delta as long as all the
// page's deltas together have cost less than its base. Nobody knows how much a page will be changed, but by that rule it
// never costs more than twice what foresight would have.

// revision is a page with its blocks, and the changes that are to be made to it.
type revision struct {
	page page
	// base may be left out if it locates no value, nothing is deleted, and it is not to be written anew.
	base, delta, changes block
	// needsBase says that the page is to get a new base, and no delta.
	needsBase bool
	// released says that what the changes overwrite is already counted as dead.
	released bool
}

func (r *revision) outgrowsDelta() bool {
	return int(r.page.spent)+len(r.delta)+len(r.changes) >= int(r.page.base.at.size)
}

// amend puts the changes in the delta, and sees that the values which they overwrite are released. If the delta has a
// key, then the base's value for that key was released when the delta first got it.
func (d *draft) amend(r *revision) {
	keys := &d.keys
	for keys.seek(r.delta, r.changes, nil); keys.at != nil; keys.next() {
		at := keys.at
		switch {
		case r.released:
		case keys.hides:
			d.releaseValue(keys.older.payload)
		case at == &keys.newer && r.page.locates:
			overwritten, _ := r.base.find(at.key)
			d.releaseValue(overwritten)
		}
		d.amended.add(at.key, at.payload)
		d.job.Step()
		if at == &keys.older {
			keys.copyFollowing(&d.amended)
		}
	}
	r.delta = d.amended.finish()

	// A deletion is shorter than the entry that it hides, so a page that has lost all its keys would never outgrow its
	// delta. It would count as live for ever, and every list would have to go through it.
	r.needsBase = r.needsBase || r.changes.holds(payload.deleted) && 2*r.delta.deletions() > (r.base.runs()-1)*runLength
}

// addRevised adds a page that has been amended.
func (d *draft) addRevised(r revision) {
	p := r.page
	if r.needsBase {
		d.rewrite(p, r.base, r.delta)
		return
	}
	d.releaseBlock(p.delta)
	p.delta = d.writeBlock(d.deltas, r.delta, p.base.resident() != nil || p.delta.resident() != nil)
	p.spent += uint32(len(r.delta))
	d.keep(p)
}

// rewrite adds the keys of a page's blocks, for new bases.
func (d *draft) rewrite(p page, base, delta block) {
	if d.pending.size() == 0 {
		d.low, d.hot = p.low, false
	}
	d.hot = d.hot || p.base.resident() != nil
	d.releaseBlock(p.base)
	d.releaseBlock(p.delta)
	keys := &d.keys
	for keys.seek(base, delta, nil); keys.skipDeleted(); keys.next() {
		d.add(keys.at.key, keys.at.payload)
		d.job.Step()
		if keys.at == &keys.older { // A base deletes nothing.
			keys.copyFollowing(&d.pending)
		}
	}
	if !d.underfull() {
		d.endPage()
	}
}

// separateBases comes before a base is written. A large section's bases end their segment, since the sections change at
// different rates. The pages of old idempotency records never do, and would be copied each time that those beside them
// had died.
func (d *draft) separateBases() {
	section := engine.SectionOf(d.low)
	if section != d.baseSection && d.bases != d.deltas && d.bases.size >= d.space.store.tuning.largeBytes {
		d.endSegment(d.bases)
	}
	d.baseSection = section
}
