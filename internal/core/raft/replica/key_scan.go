package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// A comparison has each replica sum up all its keys. Whoever may run `verify` can ask that of every group at once. So
// a node's scans take turns at one worker, which rests for as long as it has worked. It rests less where cores are to spare,
// and not at all if clients wait for the scan.

const (
	// scanStepBytes of keys and values are summed up in one turn. Each turn begins to read ahead anew, so a node that
	// needs no rest takes longer ones.
	scanStepBytes, restlessStepBytes = 1 << 20, 16 << 20
	// restlessSpare is how many cores must be to spare for no rest.
	restlessSpare = 0.5
	// scanStepWait is how long a turn may take before its scan is given up.
	scanStepWait = 30 * second
)

// keyScan sums up a replica's keys, as they were at a comparison.
type keyScan struct {
	of       *checker
	state    Checksummer
	ofLogs   func(key, value []byte) (checksum uint64, isLog bool) // or nil
	view     *storage.Snapshot
	next     []byte // nil after the last key
	end      []byte
	checksum uint64
	logs     uint64
	// damaged says that some keys were summed up without their values, and damagedKeys is what those added.
	damaged     bool
	damagedKeys uint64
	logsDamaged bool
	reading     bool // off the loop
}

// keyScans are those of one node.
type keyScans struct {
	waiting []*keyScan
	turn    *keyScan // whose it is, or nil
	turnEnd ticks
}

func (s *keyScan) ended() bool { return s.of.scan != s }

func (ck *checker) beginScan(state Checksummer, memory uint64) {
	ck.scan = &keyScan{
		of: ck, state: state, view: ck.keys.Snapshot(), next: ck.id.Prefix(), end: ck.id.prefixEnd(), checksum: memory,
		ofLogs: state.ChecksumOfLogs(),
	}
	ck.host.scans.waiting = append(ck.host.scans.waiting, ck.scan)
	if ck.host.scans.turn == nil {
		ck.host.nextScanTurn()
	}
}

func (h *Host) nextScanTurn() {
	q := &h.scans
	q.turn = nil
	q.waiting = slices.DeleteFunc(q.waiting, (*keyScan).ended)
	if len(q.waiting) == 0 {
		return
	}
	s, began := q.waiting[0], h.m.Now()
	q.waiting = q.waiting[1:]
	q.turn, q.turnEnd = s, h.now+scanStepWait
	s.reading = true
	bytes := scanStepBytes
	if h.m.Spare() >= restlessSpare {
		bytes = restlessStepBytes
	}
	h.offLoop(func() error { return s.step(bytes) }, func(err error) {
		s.stepped(err)
		switch {
		case q.turn != s:
		case s.of.unbacked:
			h.nextScanTurn()
		default:
			h.m.After(time.Duration(float64(h.m.Now().Sub(began))*max(0, 1-h.m.Spare()/restlessSpare)), h.nextScanTurn)
		}
	})
}

// watchScans runs once a tick. A read that hangs must not hold up its group's comparisons, nor the node's other scans.
func (h *Host) watchScans() {
	s := h.scans.turn
	if s == nil || !s.reading || h.now < h.scans.turnEnd {
		return
	}
	if !s.ended() {
		s.of.endScan()
	}
	h.nextScanTurn()
}

func (s *keyScan) step(left int) error {
	start := s.next
	s.next = nil
	return storage.ScanPastDamage(s.view, start, s.end, func(key, value []byte, damage *engine.Damage) bool {
		if left <= 0 {
			s.next = slices.Clone(key)
			return false
		}
		left -= len(key) + len(value)
		s.add(key, value, damage != nil)
		return true
	})
}

func (s *keyScan) add(key, value []byte, damaged bool) {
	checksum := s.state.ChecksumOf(key, value)
	s.checksum += checksum
	if damaged {
		s.damaged = true
		s.damagedKeys += checksum
	}
	if s.ofLogs == nil {
		return
	}
	if checksum, isLog := s.ofLogs(key, value); isLog {
		s.logs += checksum
		s.logsDamaged = s.logsDamaged || damaged
	}
}

// report writes what a whole scan has found into the replica's part.
func (s *keyScan) report(part *replicapb.Comparison) {
	if s.damaged {
		part.SoundKeys, part.DamagedKeys = max(1, s.checksum), s.damagedKeys
	} else {
		part.Keys = max(1, s.checksum)
	}
	if !s.logsDamaged {
		part.Logs = max(1, s.logs)
	}
}

func (s *keyScan) stepped(err error) {
	s.reading = false
	switch ck := s.of; {
	case s.ended():
		s.view.Close()
	case err != nil: // The store has noted the damage, and repair.go sees to it.
		ck.endScan()
	case s.next == nil:
		ck.endScan()
		s.report(ck.compared)
	default:
		ck.host.scans.waiting = append(ck.host.scans.waiting, s)
	}
}

func (ck *checker) endScan() {
	s := ck.scan
	if s == nil {
		return
	}
	if !s.reading || ck.host.closed {
		s.view.Close()
	}
	ck.scan = nil
	ck.compared.Scanning = false
}
