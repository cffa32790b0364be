package follow

import (
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// batchBytes of lines make a file before its second is over. A recorder holds two batches.
const batchBytes = 32 << 20

// pageOfLines is a page of the feed, spelled.
type pageOfLines struct {
	*pb.ChangesResponse
	text []byte
	// runs cut the text by tenant.
	runs []tenantsRun
	// earliest and latest are the dates of its arrival. through is as in a folder.Part.
	earliest, latest, through int64
	// renewed has the tenants that it resets or deletes.
	renewed []string
	// undated counts those of them that stand for writes which the feed could not give.
	writes, records, undated int64
	// settingsChanges and replays are counted as in a folder.Summary.
	settingsChanges, replays int64
}

type tenantsRun struct {
	tenant string
	end    int
}

// spell takes how far the page's partition had been read before it, and the archive's Summary.Damaged.
func (p *pageOfLines) spell(page *pb.ChangesResponse, dates *calendar, before int64, damaged map[string]int64) {
	*p = pageOfLines{ChangesResponse: page, text: p.text[:0], runs: p.runs[:0], through: before}
	p.earliest, p.latest = dates.hear(page.UnixMs)
	if pb.LagKnown(page.LagSeconds) {
		// A lag is only an upper bound, so it takes back nothing that an earlier page has shown.
		p.through = max(before, p.earliest-int64(math.Round(page.LagSeconds*1000)))
	}
	for _, item := range page.Items {
		for _, c := range byTenant(item) {
			arrival := event.Arrival{After: before, By: p.latest}
			if until, isDamaged := damaged[c.Tenant]; isDamaged {
				arrival.After = until
				c = endingGap(c)
			}
			p.text = event.Append(p.text, c, arrival)
			p.runs = append(p.runs, tenantsRun{c.Tenant, len(p.text)})
			p.count(c)
		}
	}
}

// endingGap takes an item of a tenant that the feed has been leaving out. Its deletion loses its date, so that a reader
// knows that writes may be missing before it.
func endingGap(c *pb.Change) *pb.Change {
	if c.Kind == pb.ChangeDeleted {
		return &pb.Change{Kind: c.Kind, Tenant: c.Tenant}
	}
	return c
}

// byTenant splits an item that tells of several.
func byTenant(item *pb.Change) []*pb.Change {
	if item.Kind != pb.ChangeHomes {
		return []*pb.Change{item}
	}
	var split []*pb.Change
	for _, t := range item.Tenants {
		split = append(split, &pb.Change{Kind: item.Kind, Tenant: t.Name, UnixMs: item.UnixMs, Tenants: []*pb.Tenant{t}})
	}
	return split
}

func (p *pageOfLines) count(c *pb.Change) {
	if c.ReplayOf != "" {
		p.replays++
	}
	switch c.Kind {
	case pb.ChangeWrite:
		p.writes++
	case pb.ChangeRecords:
		p.records += int64(len(c.Ops))
	case pb.ChangeReset, pb.ChangeDeleted:
		p.renewed = append(p.renewed, c.Tenant)
		if c.UnixMs == 0 {
			p.undated++
			p.settingsChanges++
		}
	case pb.ChangeErased:
	default:
		p.settingsChanges++
	}
}

// batch is the pages that have come since the last file, and the summary that they lead to.
type batch struct {
	// summary shares its Damaged and Replays with earlier ones, so those are replaced and never changed.
	summary folder.Summary
	text    []byte
	pieces  []piece
	tenants map[string]pieces
}

// piece is some of the text. next is the place of its tenant's next piece, or zero.
type piece struct{ start, end, next int }

type pieces struct{ first, last int }

func newBatch(summary folder.Summary) *batch { return new(batch).follow(summary) }

// follow empties a batch, to go on from a summary.
func (b *batch) follow(summary folder.Summary) *batch {
	summary.Parts = slices.Clone(summary.Parts)
	*b = batch{summary: summary, text: b.text[:0], pieces: b.pieces[:0], tenants: make(map[string]pieces, len(b.tenants))}
	return b
}

func (b *batch) isFull() bool { return len(b.text) >= batchBytes }

func (b *batch) add(partition int, page *pageOfLines) {
	start, base := len(b.text), len(b.text)
	b.text = append(b.text, page.text...)
	for _, run := range page.runs {
		place := len(b.pieces)
		b.pieces = append(b.pieces, piece{start: start, end: base + run.end})
		start = base + run.end
		of, known := b.tenants[run.tenant]
		if known {
			b.pieces[of.last].next = place
		} else {
			of.first = place
		}
		of.last = place
		b.tenants[strings.Clone(run.tenant)] = of // The name would keep its whole page in memory.
	}
	b.advance(partition, page)
}

func (b *batch) advance(partition int, page *pageOfLines) {
	s := &b.summary
	b.noteDamaged(page, s.Parts[partition].Through)
	s.Parts[partition] = folder.Part{Cursor: page.Next, Through: page.through}
	s.SettingsChanges += page.settingsChanges
	if s.Replays != nil && page.replays > 0 {
		s.Replays = &folder.Replays{Count: s.Replays.Count + page.replays, Latest: max(s.Replays.Latest, page.latest)}
	}
	s.CopyDue = s.CopyDue || page.Undone // Tenants may be gone that no item has named.
	if s.Started == 0 {
		s.Started = page.latest
	}
	if s.Copied == 0 && s.Through() != 0 {
		s.Copied = page.latest
	}
}

// noteDamaged takes how far the page's partition had been read before it.
func (b *batch) noteDamaged(page *pageOfLines, before int64) {
	if len(b.summary.Damaged)+len(page.Damaged) == 0 {
		return
	}
	damaged := map[string]int64{}
	for _, tenant := range page.Damaged {
		damaged[strings.Clone(tenant)] = before
	}
	maps.Copy(damaged, b.summary.Damaged)
	for _, tenant := range page.renewed {
		if !slices.Contains(page.Damaged, tenant) {
			delete(damaged, tenant)
		}
	}
	b.summary.Damaged = damaged
}

func (b *batch) linesOf(tenant string) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		p := b.pieces[b.tenants[tenant].first]
		for yield(b.text[p.start:p.end]) && p.next != 0 {
			p = b.pieces[p.next]
		}
	}
}
