package shard

import (
	"fmt"
	"slices"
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

// replayPreparations replays the items that have an idempotency key.
func (l *lone) replayPreparations(force bool) {
	for _, item := range l.storedItems() {
		if item.Write.IdempotencyKey != "" {
			id := ledger.IDSpelling.EncodeToString(ledger.NameOf(item))
			l.replayAsLeader(&pb.ResolveRequest{Id: id, Force: force, Brief: true})
		}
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
	"the preparation is forced": func(east, west *lone, each func(func(retriedTrial))) *lone {
		each(func(r retriedTrial) { r.act(east, 0, r.shelf, r.etag) })
		strandIn(2, east, west)
		each(func(r retriedTrial) { r.act(west, 2, r.shelf, r.etag) })
		west.replayPreparations(true)
		return west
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

func TestAClientsMemoAfterAFaithfulReplaySpoilsNoGuard(t *testing.T) {
	east, west := peerShardsAt(t, release.Newest)
	trials := slices.DeleteFunc(openRetriedTrials(east), func(r retriedTrial) bool {
		return strings.Contains(r.closing.name, "ETag") || r.restocks == checkAfter // A memo is a conflict for those.
	})
	east.deliverAll(west)
	for _, r := range trials {
		r.act(east, 0, r.shelf, r.etag)
	}
	strandIn(2, east, west)
	west.replayPreparations(false)
	for _, r := range trials {
		r.addMemo(west)
	}
	west.forceAll()
	for _, r := range trials {
		if stock := west.get(r.shelf.stock()); stock != `{"n":1}` {
			t.Errorf("the stock is %s: %v", stock, r.orderHistory)
		}
	}
}

func TestAnotherBranchsPutOfTheStockSpoilsNoGuard(t *testing.T) {
	east, west := peerShardsAt(t, release.Newest)
	east.makeUnder("", putOp("stock", `{"n":5}`))
	east.deliverAll(west)
	east.makeUnder("", putOp("stock", `{"n":6}`))
	east.makeUnder("", addOp("stock", "/n", -1))
	strandIn(2, east, west)
	west.makeUnder("", addOp("stock", "/n", -2))
	strandIn(3, west, east)
	east.makeUnder("", putOp("stock", `{"n":9}`))
	east.resolve(&pb.ResolveRequest{Id: east.ledger()[2].Id, Force: true})
	east.wantDocument("stock", `{"n":7}`)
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
