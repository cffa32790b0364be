package segments

import (
	"tidewell.dev/homeport/internal/core/storage/cpucache"
	"tidewell.dev/homeport/internal/core/storage/valuecache"
)

// Scout goes ahead of one Get (package cpucache). It looks only at what is in memory.
type Scout struct {
	space  *Space
	key    []byte
	cached valuecache.Scout
	// next is the step to take, or nil after the last.
	next   func(*Scout, *cpucache.Lines)
	hash   keyHash
	blocks [2]scoutedBlock
}

type scoutedBlock struct {
	handle *handle
	block  block
	guide  *guide // nil if the block is not scouted
}

// Begin takes the first step. The key must not change until the last.
func (sc *Scout) Begin(s *Space, key []byte, lines *cpucache.Lines) {
	*sc = Scout{space: s, key: key, cached: s.store.values.Scout(key, lines), next: (*Scout).toHandles}
}

// Step takes the next, if there is one.
func (sc *Scout) Step(lines *cpucache.Lines) {
	if step := sc.next; step != nil {
		sc.next = nil
		step(sc, lines)
	}
}

func (sc *Scout) toHandles(lines *cpucache.Lines) {
	cached := sc.cached.Entry(lines)
	if cached {
		return
	}
	v := sc.space.current.Load()
	p := &v.pages[v.pageOf(sc.key)]
	for i, h := range [...]*handle{p.delta, p.base} {
		sc.blocks[i].handle = h
		cpucache.Want(lines, h)
	}
	sc.next = (*Scout).toGuides
}

func (sc *Scout) toGuides(lines *cpucache.Lines) {
	const usualOffsetsBytes = 257
	for i := range sc.blocks {
		b := &sc.blocks[i]
		b.block = b.handle.resident()
		if b.block != nil {
			b.guide = b.handle.guide.Load()
			cpucache.Want(lines, b.guide)
			cpucache.WantAll(lines, b.block[max(0, len(b.block)-usualOffsetsBytes):])
		}
	}
	sc.next = (*Scout).toSlots
}

func (sc *Scout) toSlots(lines *cpucache.Lines) {
	sc.hash = sc.space.store.hash(sc.key)
	for i := range sc.blocks {
		if g := sc.blocks[i].guide; g != nil {
			cpucache.Want(lines, &g.slots[g.place(sc.hash)])
		}
	}
	sc.next = (*Scout).toRuns
}

func (sc *Scout) toRuns(lines *cpucache.Lines) {
	for i := range sc.blocks {
		if b := &sc.blocks[i]; b.guide != nil {
			for run := range b.guide.runs(sc.hash) {
				cpucache.WantAll(lines, b.block.run(run))
			}
		}
	}
}
