package shard

import (
	"fmt"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// BenchmarkOrder times one replica on an order of 40 lines, at each stage of being stranded and replayed.
func BenchmarkOrder(b *testing.B) {
	const articles, lines = 200, 40
	order := func(i int) (ops []*pb.Op) {
		for line := range lines {
			ops = append(ops, addOp(fmt.Sprint("stock:", (7*i+line*(1+i%4))%articles), "/n", -1))
		}
		return append(ops, putOp(fmt.Sprint("order:", i), `{"status":"open"}`))
	}
	for _, stage := range []string{"place", "receive", "place-watched", "rejoin", "replay"} {
		b.Run(stage, func(b *testing.B) {
			b.StopTimer()
			step := func(name string, times int, do func(i int)) {
				if name == stage {
					b.StartTimer()
					defer b.StopTimer()
				}
				for i := range times {
					do(i)
				}
			}
			east, west := startLone(b, pb.East, 1<<30), startLone(b, pb.West, 1<<30)
			east.do(&shardpb.Command{Body: &shardpb.Command_Create{Create: &shardpb.Create{Tenant: "acme",
				Home: pb.East}}})
			east.putAll(articles, func(i int) (string, string) {
				return fmt.Sprint("stock:", i), `{"n":1000000,"about":"` + strings.Repeat("x", 180) + `"}`
			})
			step("place", b.N, func(i int) { east.make(order(i)...) })
			step("receive", 1, func(int) { east.deliverAll(west) })
			step("", b.N, func(i int) { east.make(order(b.N + i)...) })
			west.takeOver()
			step("place-watched", b.N, func(i int) { west.make(order(2*b.N + i)...) })
			step("rejoin", 1, func(int) { east.rejoin(west) })
			ids := west.itemIDs()
			step("replay", b.N, func(i int) { west.resolve(&pb.ResolveRequest{Id: ids[i], Brief: true}) })
		})
	}
}

func (l *lone) itemIDs() (ids []string) {
	s := l.source(l.Group.Store())
	start, end := s.Table(schema.Ledger)
	s.Scan(start, end, func(key, _ []byte) bool {
		ids = append(ids, ledger.IDSpelling.EncodeToString(s.Rest(key)))
		return true
	})
	return ids
}
