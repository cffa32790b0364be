package mirror

import (
	"math"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

const (
	// keysPerWrite of a snapshot cost about as much as one write.
	keysPerWrite = 4
	// mostPiecesAhead bounds the pieces that have been asked for and not applied. The survivor keeps as many.
	mostPiecesAhead = 48
)

// pull is one attempt to fetch a snapshot. It asks for a window of pieces at once, and proposes them in order as they arrive.
// Each piece is asked for, arrives, is filled in, is proposed and is applied.
type pull struct {
	*stream

	term uint64
	// snapshotID is zero until the first piece has arrived.
	snapshotID uint64
	// These count the pieces that have come so far.
	askedFor, proposed, staged uint64
	pieces                     map[uint64]*shardpb.Seed // that have arrived, and are not proposed
	preparing                  bool                     // the next to be proposed is being filled in, or waits its turn
	// last is the number of the last piece, once that has arrived.
	last uint64

	pieceBytes int // of the latest
	path       linkWindow
}

func (s *stream) startPull(term uint64) {
	s.reseeding = true
	s.pull = &pull{stream: s, term: term, last: math.MaxUint64, pieces: map[uint64]*shardpb.Seed{}}
	s.pull.advance()
}

func (p *pull) current() bool { return p.reseeding && p.pull == p }

func (p *pull) advance() {
	for p.current() && p.askedFor <= p.last && p.askedFor < p.staged+p.piecesAhead() {
		p.askForNext()
	}
	piece := p.pieces[p.proposed]
	if !p.current() || p.preparing || piece == nil {
		return
	}
	if piece.State != nil && p.staged < p.proposed {
		return // What the last piece needs is read from those before it.
	}
	p.preparing = true
	p.prepare(piece, func() { p.admit(piece) })
}

// piecesAhead is the window. The node's pulls share Config.WindowBytes.
func (p *pull) piecesAhead() uint64 {
	if p.shard.Space().Short() {
		return 1 // The disks are measured only once a second.
	}
	pulls := 0
	for _, s := range p.mirror.streams {
		if s.pull != nil {
			pulls++
		}
	}
	most := max(leastWindowBytes, p.mirror.config.WindowBytes) / max(pulls, 1)
	pieces := min(p.path.bytes(p.m.Now()), most) / max(p.pieceBytes, 1)
	return uint64(min(max(pieces, 1), mostPiecesAhead))
}

func (p *pull) askForNext() {
	q := &mirrorpb.SeedQuestion{Term: p.term, Snapshot: p.snapshotID, Piece: p.askedFor, Arrived: p.proposed}
	p.askedFor++
	wanted := func() bool { return p.current() && q.Piece <= p.last }
	p.askWhile(wanted, q, func(piece *shardpb.Seed) {
		p.pieces[q.Piece] = piece
		p.snapshotID, p.pieceBytes = piece.Snapshot, piece.SizeVT()
		if piece.State != nil {
			p.last = q.Piece
		}
		p.advance()
	})
}

// prepare calls next once the piece can destroy nothing that should be kept, unless the attempt ends first.
func (p *pull) prepare(piece *shardpb.Seed, next func()) {
	p.fillIn(piece, func() {
		if piece.State == nil {
			next()
		} else {
			p.setAsideTrimmed(piece, next)
		}
	})
}

func (p *pull) admit(piece *shardpb.Seed) {
	turns := p.mirror.admission.Spare
	turns.Await(func() {
		if p.ended || !p.current() {
			return
		}
		bytes := piece.SizeVT()
		cost := admission.CostOf(len(piece.Keys)/keysPerWrite, bytes)
		delete(p.pieces, p.proposed)
		p.proposed++
		p.preparing = false
		turns.Begin(cost)
		p.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Seed{Seed: piece}}, func(r shard.Result) {
			if p.current() && (r.Response != nil || piece.State != nil || p.shard.DiskFull()) {
				p.reseeding = false
			}
			p.staged++
			p.path.deliver(bytes, p.m.Now())
			turns.End(cost, r.Took)
			p.advance()
		})
		p.advance()
	})
}
