package shard

import (
	"fmt"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// retriedTrial has one branch prepare and cancel an order, another cancel it, and then a client retry the preparation.
type retriedTrial struct {
	orderHistory
	shelf shelf
	etag  string
}

func (r retriedTrial) retry(l *lone, branch int) {
	l.askUnder(fmt.Sprint(r.shelf, "/", branch), r.preparing.ops(r.shelf, sight{r.etag, "open"})...)
}

// addMemo reads the order and puts it again, which hides what wrote it before.
func (r retriedTrial) addMemo(l *lone) {
	if order := l.get(r.shelf.order()); strings.HasPrefix(order, "{") {
		l.makeUnder("", putOp(r.shelf.order(), `{"memo":1,`+order[1:]))
	}
}

// forceAll forces every item of the ledger, in order.
func (l *lone) forceAll() {
	for _, item := range l.storedItems() {
		id := ledger.IDSpelling.EncodeToString(ledger.NameOf(item))
		l.replayAsLeader(&pb.ResolveRequest{Id: id, Force: true, Brief: true})
	}
}

// retriedStories each take a function that has every trial do something, and return the tenant's owner.
var retriedStories = map[string]func(east, west *lone, each func(func(retriedTrial))) *lone{
	"the survivor cancels": func(east, west *lone, each func(func(retriedTrial))) *lone {
		each(func(r retriedTrial) { r.act(east, 0, r.shelf, r.etag) })
		strandIn(2, east, west)
		each(func(r retriedTrial) { r.act(west, 2, r.shelf, r.etag) })
		each(func(r retriedTrial) { r.retry(west, 0) })
		return west
	},
	"the retry is stranded too": func(east, west *lone, each func(func(retriedTrial))) *lone {
		each(func(r retriedTrial) { r.act(east, 0, r.shelf, r.etag) })
		strandIn(2, east, west)
		each(func(r retriedTrial) { r.act(west, 2, r.shelf, r.etag) })
		west.deliverAll(east)
		each(func(r retriedTrial) { r.retry(west, 0) })
		strandIn(3, west, east)
		east.replayInBulkAsLeader()
		return east
	},
	"an earlier branch cancels": func(east, west *lone, each func(func(retriedTrial))) *lone {
		each(func(r retriedTrial) { r.act(east, 2, r.shelf, r.etag) })
		strandIn(2, east, west)
		first := west.storedItems()
		each(func(r retriedTrial) { r.act(west, 0, r.shelf, r.etag) })
		strandIn(3, west, east)
		for _, item := range first {
			east.replayAsLeader(&pb.ResolveRequest{Id: ledger.IDSpelling.EncodeToString(ledger.NameOf(item))})
		}
		each(func(r retriedTrial) { r.retry(east, 0) })
		return east
	},
}

func TestNoRetryLetsAnOrderBeRestockedTwice(t *testing.T) {
	for name, story := range retriedStories {
		for _, level := range []release.Level{release.Previous, release.Newest} {
			for _, withMemo := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ", level ", level, ", memo ", withMemo), func(t *testing.T) {
					east, west := peerShardsAt(t, level)
					trials := openRetriedTrials(east)
					east.deliverAll(west)
					each := func(do func(retriedTrial)) {
						for _, r := range trials {
							do(r)
						}
					}
					owner := story(east, west, each)
					if withMemo {
						each(func(r retriedTrial) { r.addMemo(owner) })
					}
					owner.forceAll()
					each(func(r retriedTrial) {
						if stock := owner.get(r.shelf.stock()); stock != `{"n":1}` {
							t.Errorf("the stock is %s: %v", stock, r.orderHistory)
						}
					})
				})
			}
		}
	}
}

func openRetriedTrials(l *lone) (trials []retriedTrial) {
	for _, h := range allOrderHistories() {
		if h.branches == [3]conduct{{prepares: true, cancels: true}, {}, {cancels: true}} {
			s := shelf(fmt.Sprint(len(trials)))
			etag := l.make(putOp(s.order(), openOrder), putOp(s.stock(), `{"n":0}`)).Etag
			trials = append(trials, retriedTrial{h, s, etag})
		}
	}
	return trials
}
