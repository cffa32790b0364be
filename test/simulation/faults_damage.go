package simulation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history/market"
)

// These faults damage every replica, over and over, and amid the run's other faults. Each leaves whatever it hits intact
// somewhere in the region. So nothing is excused: the run must end as any other does, and with no damage left.

const (
	storeDir = dataDir + "/copies/store"
	logDir   = dataDir + "/copies/log"
	// damagedMemoryBytes is so small that checkpoints come many times a second, and most records are in the store.
	damagedMemoryBytes = 96 << 10
	// mostFlips is how many records one fault may damage on a node.
	mostFlips = 40
)

var damageKinds = []faultKind{
	{"damaged_records", (*fault).damageRecords},
	{"damaged_index", (*fault).damageIndex},
	{"damaged_log", (*fault).damageLog},
	{"unreadable_store", (*fault).unreadableStore},
	{"ruined_store", (*fault).ruinStore},
}

// harm is what has been damaged in one region.
type harm struct {
	// records has the nodes on which each record was damaged, by its padding's tag.
	records map[string][]*process
	// flips has the same damage, in the order in which it was done.
	flips []flip
	// entries are the bodies of the records that were damaged in some node's log.
	entries map[string]bool
	// ruined is the one node on which anything may be damaged. Then no record is damaged on any other.
	ruined *process
	// lastCopies has the tags of the records that no other node had when that one was hit.
	lastCopies []string
}

// flip is the damage to one record on one node.
type flip struct {
	on           *process
	tag, spoiled string
}

// planDamage has its own random numbers, as planBadLinks has.
func (r *run) planDamage(plan *rand.Rand) {
	if !r.damaging {
		return
	}
	for at := between(plan, time.Second, 3*time.Second); at < r.duration; at += between(plan, 0, r.faultGap) {
		r.schedule(plan, at, pick(plan, damageKinds...))
	}
}

// mayHarm returns nil if the region has lost a disk. Otherwise it will lose none from now on, but for all at once.
func (f *fault) mayHarm() *harm {
	if f.harm[f.region] == nil && !f.diskLost[f.region] {
		f.harm[f.region], f.diskLost[f.region] = &harm{records: map[string][]*process{}, entries: map[string]bool{}}, true
	}
	return f.harm[f.region]
}

// restartSome lets a start be the first to meet the damage: on no node, on one, or on all.
func (f *fault) restartSome() {
	f.lasts = min(f.lasts, time.Second)
	if nodes := pick(f.rand, nil, nil, []*process{f.victim}, f.nodes[f.region]); len(nodes) > 1 {
		f.killRegion()
	} else {
		f.down(nodes...)
	}
}

func (p *process) files(dir string) (paths []string) {
	names, _ := p.disk.files.List(dir) // a node that has never started has none
	slices.Sort(names)
	for _, name := range names {
		if len(p.contents(path.Join(dir, name))) > 0 {
			paths = append(paths, path.Join(dir, name))
		}
	}
	return paths
}

func (p *process) contents(path string) []byte {
	data, _ := p.disk.files.UnsafeGetFileDataBuffer(path) // a file that is gone holds nothing
	return data
}

func (p *process) allOf(dir string) (data []byte) {
	for _, path := range p.files(dir) {
		data = append(data, p.contents(path)...)
	}
	return data
}

func (f *fault) spoil(p *process, path string, damage func(data []byte)) {
	if err := p.disk.files.Spoil(path, damage); err != nil {
		f.failf("damaging %s on %s: %w", path, p.name, err)
	}
}

// damageRecords flips a bit in many records on every node, wherever its store has them, and whether or not earlier damage
// has been found yet. No record is hit on more than two nodes of a region, though those may be the only ones that have saved it.
func (f *fault) damageRecords() {
	h := f.mayHarm()
	if h == nil || h.ruined != nil {
		return
	}
	f.note(f.kind, f.region.Name())
	f.flipRecords(h)
	f.restartSome()
}

func (f *fault) flipRecords(h *harm) {
	earlier := len(h.flips)
	for _, p := range f.nodes[f.region] {
		var tags []string
		for _, path := range p.files(storeDir) {
			tags = append(tags, market.PaddingTag.FindAllString(string(p.contents(path)), -1)...)
		}
		slices.Sort(tags)
		tags = slices.Compact(tags)
		for range min(len(tags), mostFlips) {
			if tag := pick(f.rand, tags...); len(h.records[tag]) < 2 && !slices.Contains(h.records[tag], p) {
				h.records[tag] = append(h.records[tag], p)
				spoiled := flipped([]byte(tag), len(h.records[tag]))
				f.replace(p, []byte(tag), spoiled)
				h.flips = append(h.flips, flip{p, tag, string(spoiled)})
			}
		}
	}
	if f.regionLost.Valid() {
		f.spareLastReplicas(h.flips[earlier:])
	}
}

// spareLastReplicas is for a run in which a region has lost its disks. The node that damageRecords spares may never have had a
// record, because it was behind or its old disk is from before the write, and the other region then need not have it either.
// No system can read a record that is intact on no disk of either region, so its bits are flipped back.
//
// It must be given only the flips that the present fault has made or brought back, or whose sound copies it has taken away.
// If the last copy of a record goes at any other time, the system destroyed it, and the run must fail.
func (f *fault) spareLastReplicas(flips []flip) {
	f.restartLastHolders(flips)
	intact := f.intactRecords()
	for _, flip := range flips {
		if !intact[flip.tag] || f.spoilsLastStock(flip) {
			f.replace(flip.on, []byte(flip.spoiled), []byte(flip.tag))
		}
	}
}

// stockDocument matches one that has a batch, and with it a tag.
var stockDocument = regexp.MustCompile(`\{"n":-?\d+,"state":[^~]{0,200}~~[^}]*\}[^}]*\}`)

// spoilsLastStock reports whether a flip has hit a document of stock that no disk has whole. An add makes a new document
// and keeps the tag, so a sound tag may be only that of an earlier one, or of the merge that brought it.
func (r *run) spoilsLastStock(flip flip) bool {
	stored := flip.on.allOf(storeDir)
	if !bytes.Contains(stored, []byte(flip.spoiled)) {
		return false
	}
	documents := stockDocument.FindAll(bytes.ReplaceAll(stored, []byte(flip.spoiled), []byte(flip.tag)), -1)
	return slices.ContainsFunc(documents, func(document []byte) bool {
		return bytes.Contains(document, []byte(flip.tag)) && !onAnyDisk(slices.Concat(r.nodes[pb.East], r.nodes[pb.West]), document)
	})
}

func onAnyDisk(nodes []*process, text []byte) bool {
	return slices.ContainsFunc(nodes, func(p *process) bool {
		return bytes.Contains(p.allOf(storeDir), text) || bytes.Contains(p.allOf(logDir), text)
	})
}

// restartLastHolders is for records of which only Raft logs have a sound copy. A running node may write over the entry the next instant,
// before anything could have read the damage. A node that starts must keep its log until it has checked its store, so that is demanded instead.
func (f *fault) restartLastHolders(flips []flip) {
	stored := f.recordsIn(storeDir)
	for _, p := range slices.Concat(f.nodes[pb.East], f.nodes[pb.West]) {
		logged := p.allOf(logDir)
		isLast := func(flip flip) bool {
			return flip.on == p && !stored[flip.tag] && bytes.Contains(logged, []byte(flip.tag))
		}
		if p.machine != nil && slices.ContainsFunc(flips, isLast) {
			f.kill(p, false)
			f.later(time.Second, func() { f.revive(p) })
		}
	}
}

// intactRecords returns the tags of the records that some node has whole.
func (r *run) intactRecords() map[string]bool { return r.recordsIn(storeDir, logDir) }

func (r *run) recordsIn(dirs ...string) map[string]bool {
	intact := map[string]bool{}
	for _, p := range slices.Concat(r.nodes[pb.East], r.nodes[pb.West]) {
		for _, dir := range dirs {
			for _, tag := range market.PaddingTag.FindAll(p.allOf(dir), -1) {
				intact[string(tag)] = true
			}
		}
	}
	return intact
}

// flipped returns a tag as it is damaged on the first node that is hit, or on the second.
func flipped(tag []byte, nth int) []byte {
	tag = slices.Clone(tag)
	tag[nth] ^= 0x80
	return tag
}

// swapDisksSparingRecords gives the region its old disks or empty ones, and takes back the damage that this would make final.
func (f *fault) swapDisksSparingRecords(empty bool) {
	var flips []flip
	if h := f.harm[f.region]; h != nil && !empty {
		flips = slices.Clone(h.flips)
	}
	if h := f.harm[f.region.Other()]; h != nil {
		intact := f.intactRecords()
		flips = append(flips, slices.DeleteFunc(slices.Clone(h.flips), func(flip flip) bool { return !intact[flip.tag] })...)
	}
	for _, p := range f.nodes[f.region] {
		p.swapDisk(empty)
	}
	if len(flips) > 0 {
		f.spareLastReplicas(flips)
	}
}

func (f *fault) replace(p *process, text, with []byte) {
	for _, path := range p.files(storeDir) {
		f.spoil(p, path, func(data []byte) { copy(data, bytes.ReplaceAll(data, text, with)) })
	}
}

// damageIndex damages, on every node, files that are kept twice. Half the nodes keep the mirrors whole, and half the originals.
func (f *fault) damageIndex() {
	f.note(f.kind, f.region.Name())
	for i, p := range f.nodes[f.region] {
		paths := p.files(storeDir)
		for _, mirror := range paths {
			if original, isMirror := strings.CutSuffix(mirror, ".mirror"); isMirror && slices.Contains(paths, original) && f.chance(0.3) {
				f.mangle(p, [...]string{original, mirror}[i%2])
			}
		}
	}
	f.restartSome()
}

// mangle flips a bit of a file, or zeroes a sector, or all of it.
func (f *fault) mangle(p *process, path string) {
	f.spoil(p, path, func(data []byte) {
		at := f.rand.IntN(len(data))
		data[at] ^= 1 << f.rand.IntN(8)
		clear(pick(f.rand, nil, data[at&^511:min(at&^511+512, len(data))], data))
	})
}

// ruinStore damages any of one node's files, mirrors and all. On old disks of different moments, that may be the node with the newest.
func (f *fault) ruinStore() {
	h := f.mayHarm()
	if h == nil || len(h.records)+len(h.entries) > 0 {
		return
	}
	if h.ruined == nil {
		h.ruined = f.victim
	}
	f.note(f.kind, h.ruined.name)
	f.noteLastCopies(h)
	for _, path := range slices.Concat(h.ruined.files(storeDir), h.ruined.files(logDir)) {
		if f.chance(0.4) {
			sound := bytes.Clone(h.ruined.contents(path))
			f.mangle(h.ruined, path)
			f.spareLastAuditRecords(h.ruined, path, sound)
		}
	}
	h.ruined.sinceRest.ruined = true
	f.victim = h.ruined
	f.restartSome()
}

// damageLog flips a bit in a record of every node's Raft log. Each is one that two other nodes have too, and keep.
func (f *fault) damageLog() {
	h := f.mayHarm()
	if h == nil || h.ruined != nil {
		return
	}
	f.note(f.kind, f.region.Name())
	holders := map[string]int{}
	for _, p := range f.nodes[f.region] {
		for body := range p.logRecords() {
			holders[body]++
		}
	}
	for _, p := range f.nodes[f.region] {
		records := p.logRecords()
		var bodies []string
		for body := range records {
			if holders[body] >= 3 && !h.entries[body] {
				bodies = append(bodies, body)
			}
		}
		if slices.Sort(bodies); len(bodies) > 0 {
			body := pick(f.rand, bodies...)
			h.entries[body] = true
			p.sinceRest.logDamaged = true
			f.spoil(p, records[body].path, func(data []byte) { data[records[body].offset+f.rand.IntN(len(body))] ^= 1 << f.rand.IntN(8) })
		}
	}
	f.restartSome()
}

type placeInFile struct {
	path   string
	offset int
}

// logRecords steps through a node's log by the records' lengths, and returns where each body lies.
func (p *process) logRecords() map[string]placeInFile {
	const header = 12
	records := map[string]placeInFile{}
	for _, path := range p.files(logDir) {
		for data, offset := p.contents(path), 0; offset+header < len(data); {
			size := int(binary.LittleEndian.Uint32(data[offset+8:]))
			if offset += header; size == 0 || size > len(data)-offset {
				break
			}
			records[string(data[offset:offset+size])] = placeInFile{path, offset}
			offset += size
		}
	}
	return records
}

// unreadableStore has one node's disk, or all a region's, fail the reads of some segments for a while.
func (f *fault) unreadableStore() {
	victims := pick(f.rand, []*process{f.victim}, f.nodes[f.region])
	f.note(f.kind, f.region.Name(), "nodes", len(victims))
	for _, p := range victims {
		// Segments are numbered in order, so a digit picks a tenth of them, and ".seg" all with their mirrors.
		part := pick(f.rand, ".seg", "1.seg", "4.seg", "7.seg")
		p.unreadable = append(p.unreadable, part)
		f.later(f.lasts, func() {
			p.unreadable = slices.Delete(p.unreadable, slices.Index(p.unreadable, part), slices.Index(p.unreadable, part)+1)
		})
	}
	if f.chance(0.3) {
		f.restartSome()
	}
}

// checkRepaired restarts one node after another, so that each checks all its files, and demands that no damage is left.
func (r *run) checkRepaired() {
	if !r.damaging {
		return
	}
	for _, p := range slices.Concat(r.running(pb.East), r.running(pb.West)) {
		r.kill(p, false)
		r.revive(p)
		r.world.Run(3 * time.Second)
		r.awaitWithOperator("every copy's recovery", r.allReady)
	}
	r.await("the repair of all damage", func() error { return cmp.Or(r.allRepaired(), r.noneLeftBehind()) })
	r.awaitRest("the restarts")
}

func (r *run) allRepaired() error {
	for _, p := range slices.Concat(r.running(pb.East), r.running(pb.West)) {
		for _, c := range p.core.Vitals().Replicas {
			if c.Damaged > 0 || c.Held {
				return fmt.Errorf("group %d on %s has %d damaged values, of which these are lost: %v", c.ID, p.name, c.Damaged, c.Lost)
			}
		}
	}
	return nil
}
