package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const shopGoods = 20

// till makes a shop's commits in one branch, as docs/guides/orders.md advises. A few goods are far the busiest.
type till struct {
	*lone
	r      *rand.Rand
	goods  *rand.Zipf
	branch string
	// orders are those that are neither cancelled nor shipped.
	orders []shopOrder
	// made has what each commit was for.
	made []string
}

type shopOrder struct {
	key, status string
	goods       []uint64
}

func (o shopOrder) moves(by int64) (ops []*pb.Op) {
	for _, g := range o.goods {
		ops = append(ops, addOp(fmt.Sprint("stock", g), "/n", by))
	}
	return ops
}

func (o shopOrder) becomes(status string) *pb.Op {
	return under(fmt.Sprintf(`{"/status":%q}`, o.status), mergeOp(o.key, fmt.Sprintf(`{"status":%q}`, status)))
}

func (s *till) commit(purpose string, ops ...*pb.Op) {
	s.makeUnder("", ops...)
	s.made = append(s.made, purpose)
}

func (s *till) serve(commits int) {
	for range commits {
		dice := s.r.IntN(100)
		if dice < 50 || len(s.orders) == 0 {
			s.place()
			continue
		}
		i := len(s.orders) - 1 - s.r.IntN(min(len(s.orders), 200))
		switch o := &s.orders[i]; {
		case dice < 55:
			s.commit("delivery", addOp(fmt.Sprint("stock", s.goods.Uint64()), "/n", 50))
		case dice < 65:
			s.commit("note", mergeOp(o.key, fmt.Sprintf(`{"note":%d}`, s.r.Uint32())))
		case dice < 90 && o.status == "open":
			s.commit("packing", o.becomes("packed"))
			o.status = "packed"
		default:
			s.commit("cancellation", append(o.moves(1), o.becomes("cancelled"))...)
			s.orders = slices.Delete(s.orders, i, i+1)
		}
	}
}

func (s *till) place() {
	o := shopOrder{key: fmt.Sprint(s.branch, len(s.made)), status: "open"}
	for range 1 + s.r.IntN(3) {
		o.goods = append(o.goods, s.goods.Uint64())
	}
	s.commit("order", append(o.moves(-1), &pb.Op{Key: o.key, Value: []byte(`{"status":"open"}`), IfAbsent: true})...)
	s.orders = append(s.orders, o)
}

// goOn returns the till of a branch that begins where this one is.
func (s *till) goOn(l *lone, branch string) *till {
	return &till{lone: l, r: s.r, goods: s.goods, branch: branch, orders: slices.Clone(s.orders)}
}

// The rule on overrides must leave a shop's ordinary commits to a bulk replay.
func TestABulkReplayMakesAShopsOrdersWithNoPerson(t *testing.T) {
	for takeovers := 1; takeovers <= 2; takeovers++ {
		east, west := peerShardsAt(t, release.Newest)
		for g := range shopGoods {
			east.put(fmt.Sprint("stock", g), `{"n":100000}`)
		}
		r := rand.New(rand.NewPCG(1, 2))
		shared := &till{lone: east, r: r, goods: rand.NewZipf(r, 1.2, 1, shopGoods-1), branch: "shared"}
		shared.serve(500)
		east.deliverAll(west)
		owner, other := east, west
		var stranded []string
		for i := range takeovers {
			branch := shared.goOn(owner, fmt.Sprint("stranded", i, "-"))
			branch.serve(1000)
			stranded = append(stranded, branch.made...)
			strandIn(uint64(2+i), owner, other)
			owner, other = other, owner
		}
		shared.goOn(owner, "live").serve(1000)
		owner.replayInBulkAsLeader()

		all, replayed := map[string]int{}, map[string]int{}
		for i, item := range owner.storedItems() {
			all[stranded[i]]++
			if item.State == pb.StrandedState_STRANDED_STATE_REPLAYED {
				replayed[stranded[i]]++
			}
		}
		t.Logf("%d takeovers stranded %v, and a bulk replay made %v", takeovers, all, replayed)
		if replayed["order"] != all["order"] || replayed["delivery"] != all["delivery"] ||
			replayed["cancellation"]*3 < all["cancellation"]*2 {
			t.Error("too many commits are left to a person")
		}
	}
}
