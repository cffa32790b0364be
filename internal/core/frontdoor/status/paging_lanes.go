package status

import (
	"fmt"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A summary of the ledger keeps one processor of a shard's leader busy. Shard by shard, it would leave the region's
// other leaders idle. So the shards are dealt out to *lanes*, which fill a page side by side: of n lanes, each has every
// nth shard. The page's cursor has each lane's own, with commas between them, and that of a lane at its end is empty.

const betweenLanes = ","

// lanes fills one page of such a list. The paging says how to ask, and gathers the items.
type lanes[T interface{ SizeVT() int }] struct {
	*paging[T]
	cursors []string
	room    int
	// tired says that some lane has done enough work for one page.
	tired   bool
	refusal *pb.Response
}

// startInLanes is start. An earlier release knows only cursors of one lane.
func (p *paging[T]) startInLanes(cursor string, limit uint32) {
	l := &lanes[T]{paging: p, cursors: strings.Split(cursor, betweenLanes), room: limits.Page(limit)}
	if cursor == "" && p.region.Directory.Level() >= release.SummariesInLanes {
		l.cursors = nil
		for id := range min(limits.SummaryLanes, p.region.Shards) {
			l.cursors = append(l.cursors, fmt.Sprintf("%d.", id))
		}
	}
	switch {
	case len(l.cursors) == 1:
		p.start(cursor, limit)
	case len(l.cursors) > limits.SummaryLanes || len(l.unfinished()) == 0:
		p.reply(reads.BadCursor().Response())
	default:
		l.fillRound()
	}
}

func (l *lanes[T]) unfinished() (numbers []int) {
	for lane, cursor := range l.cursors {
		if cursor != "" {
			numbers = append(numbers, lane)
		}
	}
	return numbers
}

// fillRound shares the page's room out among the lanes. What those at their end leave goes to the next round.
func (l *lanes[T]) fillRound() {
	asked := l.unfinished()
	asked = asked[:min(len(asked), l.room)]
	share, left := l.room/len(asked), len(asked)
	found := make([][]T, len(asked))
	for i, lane := range asked {
		part := &paging[T]{
			region: l.region, actor: l.actor, ask: l.ask, unwrap: l.unwrap, passed: uint32(len(l.cursors) - 1),
		}
		part.wrap = func(items []T, next string) *pb.Response {
			found[i], l.cursors[lane] = items, next
			l.tired = l.tired || next != "" && len(items) < share
			return &pb.Response{}
		}
		part.reply = func(response *pb.Response) {
			if response.GetError() != nil {
				l.refusal = response.CloneVT()
			}
			l.unconfirmed = l.unconfirmed || response.Unconfirmed
			left--
			if left == 0 {
				l.endRound(slices.Concat(found...))
			}
		}
		part.start(l.cursors[lane], uint32(share))
	}
}

func (l *lanes[T]) endRound(found []T) {
	if l.refusal != nil {
		l.reply(l.refusal)
		return
	}
	l.items = append(l.items, found...)
	l.room -= len(found)
	next := ""
	if len(l.unfinished()) > 0 {
		next = strings.Join(l.cursors, betweenLanes)
	}
	if next != "" && l.room > 0 && !l.tired {
		l.fillRound()
		return
	}
	page := l.wrap(l.items, next)
	page.Unconfirmed = l.unconfirmed
	l.reply(page)
}
