package directory

import (
	"slices"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
)

// keptDeltas is how many deltas a feed keeps. A reader who is further behind gets the whole cluster map.
const keptDeltas = 32

// feed is a published cluster map with its latest changes. Every node keeps the changes, so that when it
// becomes the controller it goes on from the edition that the others have and sends nobody a whole cluster map.
type feed struct {
	clusterMap *clusterMap
	edition    uint64 // zero only if the cluster map is empty
	recent     []*directorypb.Delta
	// pinned has editions that readers may be fetching. By the time that they have one, the recent deltas may not reach it.
	pinned []pinnedEdition
	// fetcher is for the feed's own next edition. Any other change cancels it.
	fetcher fetcher
}

type pinnedEdition struct {
	edition    uint64
	clusterMap *clusterMap
}

// pin keeps an edition, if it is the current one.
func (f *feed) pin(edition uint64) {
	if n := len(f.pinned); edition == f.edition && (n == 0 || f.pinned[n-1].edition != edition) {
		f.pinned = append(slices.Delete(f.pinned, 0, max(n+1-mostWithheld, 0)), pinnedEdition{edition, f.clusterMap})
	}
}

// publish makes next the current cluster map under a new edition, and reports whether it differs.
func (f *feed) publish(next *clusterMap, edition uint64) bool {
	change, ok := difference(f.clusterMap, next)
	switch {
	case !ok:
		f.recent = nil
	case isEmpty(change) && next.Version == f.clusterMap.Version:
		return false
	default:
		f.remember(&directorypb.Delta{From: f.edition, To: edition, Change: change})
	}
	f.clusterMap, f.edition = next, edition
	f.fetcher.cancel()
	return true
}

// since returns the deltas that bring a reader from an edition to the current one.
func (f *feed) since(edition uint64) []*directorypb.Delta {
	if edition == f.edition || f.edition == 0 {
		return nil
	}
	if at := slices.IndexFunc(f.recent, func(d *directorypb.Delta) bool { return d.From == edition }); at >= 0 {
		return f.recent[at:]
	}
	if at := slices.IndexFunc(f.pinned, func(p pinnedEdition) bool { return p.edition == edition }); at >= 0 {
		if change, ok := difference(f.pinned[at].clusterMap, f.clusterMap); ok {
			return []*directorypb.Delta{{From: edition, To: f.edition, Change: change}}
		}
	}
	return []*directorypb.Delta{{To: f.edition, Change: f.clusterMap}}
}

// missed reports whether the feed lacks an edition that it should have, and is fetching nothing.
func (f *feed) missed(edition uint64) bool {
	return edition != 0 && edition != f.edition && !f.fetcher.busy()
}

// follow applies those of the deltas that fit.
func (f *feed) follow(deltas []*directorypb.Delta) {
	for _, d := range deltas {
		switch d.From {
		case 0:
			f.clusterMap = amended(&clusterMap{}, d.Change)
			f.edition = d.To
			f.recent = nil
		case f.edition:
			f.clusterMap, f.edition = amended(f.clusterMap, d.Change), d.To
			f.remember(d)
		default:
			continue
		}
		f.fetcher.cancel()
	}
}

func (f *feed) remember(d *directorypb.Delta) {
	if d.From != 0 {
		f.recent = append(f.recent[max(0, len(f.recent)+1-keptDeltas):], d)
	}
}
