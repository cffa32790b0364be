package directory

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// A cluster map's credentials can take tens of megabytes. In one message they would hold up the heartbeats behind it, and
// the loops at both ends, and each hello that came meanwhile would have them sent again. So a long list is withheld: the
// message only names it, and the receiver fetches it a piece at a time, on the lane for bulk.
//
// The receiver acts on none of that map until it has the whole list, and only if it has taken no other since.

const (
	pieceBytes = 1 << 20
	pieceWait  = 10 * time.Second
	// A withheld list is kept for so long after it was last named or asked for.
	withheldFor = 2 * pieceWait
	// mostWithheld bounds the lists that are kept. They share their entries, but each has its own pointers.
	mostWithheld = 16
)

// firstPiece returns as much of a list as one message or one amendment should have.
func firstPiece(list []*credential) []*credential {
	bytes := 0
	for i, c := range list {
		if bytes >= pieceBytes {
			return list[:i:i]
		}
		bytes += c.SizeVT()
	}
	return list
}

// pieces is a node's part in that, as a sender and as a receiver.
type pieces struct {
	line     *call.Line[directorypb.PieceQuestion, directorypb.Piece, *directorypb.PieceQuestion, *directorypb.Piece]
	withheld []*withheldList // the one that was used last comes last
}

type withheldList struct {
	name uint64
	list []*credential
	used machine.Instant
}

// sendable returns a cluster map as a message may have it.
func (s *Service) sendable(c *clusterMap) *clusterMap {
	if len(firstPiece(c.GetCredentials())) == len(c.GetCredentials()) || s.Level() < release.Rolling {
		return c
	}
	w := s.useWithheld(func(w *withheldList) bool { return identical(w.list, c.Credentials) })
	if w == nil {
		w = &withheldList{name: s.random(), list: c.Credentials, used: s.m.Now()}
		kept := s.pieces.withheld
		s.pieces.withheld = append(slices.Delete(kept, 0, max(len(kept)+1-mostWithheld, 0)), w)
	}
	sent := withCredentials(c, nil)
	sent.Withheld = w.name
	return sent
}

func withCredentials(c *clusterMap, list []*credential) *clusterMap {
	return &clusterMap{
		Version: c.Version, Members: c.Members, Groups: c.Groups, Credentials: list, Removed: c.Removed,
		Levels: c.Levels, Refounded: c.Refounded, Ancestry: c.Ancestry,
	}
}

func (s *Service) useWithheld(is func(*withheldList) bool) *withheldList {
	kept := s.pieces.withheld
	i := slices.IndexFunc(kept, is)
	if i < 0 {
		return nil
	}
	w := kept[i]
	w.used = s.m.Now()
	s.pieces.withheld = append(slices.Delete(kept, i, i+1), w)
	return w
}

// forgetWithheld runs at every tick.
func (s *Service) forgetWithheld() {
	s.pieces.withheld = slices.DeleteFunc(s.pieces.withheld, func(w *withheldList) bool { return s.m.Now().Sub(w.used) > withheldFor })
	if len(s.pieces.withheld) == 0 {
		s.near.pinned, s.remote.pinned = nil, nil
	}
}

func (s *Service) servePiece(_ machine.Sender, q *directorypb.PieceQuestion, answer func(*directorypb.Piece)) {
	piece := &directorypb.Piece{}
	if w := s.useWithheld(func(w *withheldList) bool { return w.name == q.List }); w != nil && q.From < uint64(len(w.list)) {
		piece.Credentials = firstPiece(w.list[q.From:])
		piece.Last = int(q.From)+len(piece.Credentials) == len(w.list)
	}
	answer(piece)
}

// fetch is the fetching of one map's credentials.
type fetch struct {
	from machine.Peer
	of   *clusterMap
	got  []*credential
	// done is given the whole map. If a piece does not come it is never called, and the sender has to be asked again.
	done func(*clusterMap)
}

// fetcher has one fetch under way, or none.
type fetcher struct{ fetch *fetch }

func (f *fetcher) busy() bool { return f.fetch != nil }

func (f *fetcher) cancel() { f.fetch = nil }

// start lets a fetch from the same node go on instead, or a list that keeps changing would never arrive.
func (f *fetcher) start(s *Service, from machine.Peer, c *clusterMap, done func(*clusterMap)) {
	if !f.busy() || f.fetch.from != from {
		f.fetch = &fetch{from: from, of: c, done: done}
		f.ask(s, f.fetch)
	}
}

func (f *fetcher) ask(s *Service, it *fetch) {
	q := &directorypb.PieceQuestion{List: it.of.Withheld, From: uint64(len(it.got))}
	s.pieces.line.Ask(it.from, q, s.m.Now().Add(pieceWait), func(piece *directorypb.Piece) {
		if f.fetch != it {
			return
		}
		it.got = append(it.got, piece.GetCredentials()...)
		switch {
		case len(piece.GetCredentials()) == 0:
			f.cancel()
		case piece.Last:
			f.cancel()
			it.done(withCredentials(it.of, it.got))
		default:
			f.ask(s, it)
		}
	})
}

// deltasSince is a feed's since, as a message may have it. Nothing follows a change that is withheld, or a piece's
// worth of credentials. The reader asks for the rest.
func (s *Service) deltasSince(f *feed, edition uint64) []*directorypb.Delta {
	deltas := f.since(edition)
	bytes := 0
	for i, d := range deltas {
		if bytes >= pieceBytes && s.Level() >= release.Rolling {
			return deltas[:i]
		}
		if sent := s.sendable(d.Change); sent != d.Change {
			f.pin(d.To)
			return append(deltas[:i:i], &directorypb.Delta{From: d.From, To: d.To, Change: sent})
		}
		for _, c := range d.Change.GetCredentials() {
			bytes += c.SizeVT()
		}
	}
	return deltas
}

// takeDeltas has a feed follow those of a message. If the last is withheld, fetched is called once the feed has that too,
// which it does only if stillWanted.
func (s *Service) takeDeltas(f *feed, from machine.Peer, deltas []*directorypb.Delta, stillWanted func() bool, fetched func()) {
	at := slices.IndexFunc(deltas, func(d *directorypb.Delta) bool { return d.Change.GetWithheld() != 0 })
	if at < 0 {
		f.follow(deltas)
		return
	}
	f.follow(deltas[:at])
	if d := deltas[at]; d.From == 0 || d.From == f.edition {
		f.fetcher.start(s, from, d.Change, func(whole *clusterMap) {
			if stillWanted() {
				f.follow([]*directorypb.Delta{{From: d.From, To: d.To, Change: whole}})
				fetched()
			}
		})
	}
}
