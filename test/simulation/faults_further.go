package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// furtherKinds are parts of the stories, as faults that overlap with any other.
var furtherKinds = []faultKind{
	{"torn_write", (*fault).tornWrite},
	{"hang_disks", (*fault).hangDisks},
	{"slow_commits", (*fault).slowCommits},
	{"other_settings", (*fault).otherSettings},
}

// planFurtherFaults gives torn writes and one more of those kinds to a run that opened with a story.
func (r *run) planFurtherFaults(plan *rand.Rand) {
	if r.story == nil {
		return
	}
	kinds := []faultKind{furtherKinds[0], pick(plan, furtherKinds[1:]...)}
	for at := between(plan, 0, 5*time.Second); at < r.duration; at += between(plan, 0, 3*r.faultGap) {
		r.schedule(plan, at, pick(plan, kinds...))
	}
}

// tornWrite cuts a machine's power in the middle of a write.
func (f *fault) tornWrite() {
	disk := f.victim.disk
	f.tearNextWrite(f.victim, pick(f.rand, 1, 4), func() { f.down(f.victim) })
	f.writeNoise(fmt.Sprintf("shop-%d", f.rand.IntN(f.tenants)))
	f.later(time.Second, func() { disk.beforeSync = nil })
}

const sectorBytes = 512

// tearNextWrite waits until a node is about to sync so many sectors of a file, or more. It then cuts the node's power, and the disk
// keeps some of those sectors and not others. The node stays down until after struck has run.
func (f *fault) tearNextWrite(p *process, leastSectors int, struck func()) {
	d := p.disk
	d.beforeSync = func(path string) {
		if p.core == nil || p.machine.Dead() {
			return
		}
		left := d.synced()
		before, missing := left.UnsafeGetFileDataBuffer(path)
		after, notAFile := d.files.UnsafeGetFileDataBuffer(path)
		if missing != nil || notAFile != nil {
			return
		}
		torn, changed, kept := make([]byte, max(len(before), len(after))), 0, 0
		copy(torn, before)
		for at := 0; at < len(after); at += sectorBytes {
			if sector := after[at:min(at+sectorBytes, len(after))]; !bytes.HasPrefix(torn[at:], sector) {
				if changed++; f.chance(0.7) {
					copy(torn[at:], sector)
					kept++
				}
			}
		}
		if changed < leastSectors {
			return
		}
		file, err := left.OpenReadWrite(path)
		if err == nil {
			_, err = file.WriteAt(torn, 0)
			err = errors.Join(err, file.Sync(), file.Close())
		}
		if err != nil {
			f.failf("tearing %s: %w", path, err)
		}
		d.beforeSync = nil
		f.pause(p) // so that the node never learns of the sync, which its old disk still makes
		f.later(0, func() {
			f.note("torn_write", p.name, "file", path, "sectors", changed, "kept", kept)
			swapped := p.disk != d
			if f.kill(p, true); !swapped {
				p.disk = diskOf(left)
			}
			f.resume(p)
			struck()
			f.revive(p)
		})
	}
}

// writeNoise sends a document that takes several sectors even when it is compressed.
func (f *fault) writeNoise(tenant string) {
	document := []byte(`{"noise":"`)
	for range 400 {
		document = fmt.Appendf(document, "%x", f.rand.Uint64())
	}
	commit := &pb.CommitRequest{Tenant: tenant, Ops: []*pb.Op{{Key: "noise", Value: append(document, `"}`...)}}}
	f.clients.record(f.clients.send(f.region, &pb.Request{Body: &pb.Request_Commit{Commit: commit}}, func(*history.Call) {}))
}

// hangDisks lets no write of a node's end for a while, or none of its region's.
func (f *fault) hangDisks() {
	target, victims := f.victim.name, []*process{f.victim}
	if f.chance(0.5) {
		f.prolong()
		target, victims = f.region.Name(), f.nodes[f.region]
	}
	f.note(f.kind, target)
	for _, p := range victims {
		if m := p.machine; m != nil {
			m.HangDisk()
			f.later(f.lasts, m.FreeDisk)
		}
	}
}

// slowCommits delays the Raft messages of a region's shards or of its directory. Their heartbeats are on time, so the leaders stay.
func (f *fault) slowCommits() {
	topic, delay := pick(f.rand, machine.TopicRaft, machine.TopicLeaseRaft), between(f.rand, 0, 3*time.Second)
	f.note(f.kind, f.region.Name(), "topic", topic, "by", delay)
	f.network.impair(impairment{on: f.network.carrying(topic, fromSite(f.site(), f.site())), until: f.world.Now() + f.lasts, delay: delay})
	f.later(f.lasts, func() {})
}

// otherSettings restarts a node with other settings, and later with the right ones. A region has one such node at most.
func (f *fault) otherSettings() {
	p := f.victim
	if slices.ContainsFunc(f.nodes[f.region], func(p *process) bool { return p.misconfigure != nil }) {
		return
	}
	f.prolong()
	restartWith := func(misconfigure func(*core.Config)) {
		p.misconfigure = misconfigure
		f.kill(p, false)
		f.revive(p)
	}
	restartWith(f.drawMisconfiguration())
	f.later(f.lasts, func() { restartWith(nil) })
}

// drawMisconfiguration turns round one of the two settings that bear on the right to write.
func (f *fault) drawMisconfiguration() func(*core.Config) {
	if f.chance(0.3) {
		f.note(f.kind, f.victim.name, "manual_failover", !f.manualFailover)
		return func(c *core.Config) { c.ManualFailover = !f.manualFailover }
	}
	f.note(f.kind, f.victim.name, "witness", f.twoSites)
	return func(c *core.Config) {
		if c.Witness = ""; f.twoSites {
			c.Witness = "nowhere:7000"
		}
	}
}
