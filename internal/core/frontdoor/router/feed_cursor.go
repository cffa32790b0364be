package router

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// feedCursor is all that is known of a consumer of the change feed. It names no node and no region.
//
// It has to fit in a URL, so a shard's usual place is spelled in about thirteen bytes: two offsets and their check.
// The cursor is not signed. One that is made up can only make its own feed wrong, since a request's tenant and
// its token alone decide what it may be shown.
type feedCursor struct {
	// places are those of these shards, in a layout.
	layout *pb.Layout
	shards []uint32
	places []*pb.FeedPlace
	// turn is the place that the next page begins with.
	turn int
	// drained says that the last page had some items, and left none.
	drained bool
}

const (
	cursorVersion       = 1
	cursorChecksumBytes = 4
)

var cursorSpelling = base64.RawURLEncoding.Strict()

// shardsOf returns the shards that have tenants of a request's partition, in order.
func shardsOf(q *pb.ChangesRequest, layout *pb.Layout) (shards []uint32) {
	if q.Tenant != "" {
		return []uint32{layout.ShardOf(q.Tenant)}
	}
	partitions := uint64(max(q.Partitions, 1))
	firstHash := func(partition uint64) uint64 { return (partition<<32 + partitions - 1) / partitions }
	first, end := firstHash(uint64(q.Partition)), firstHash(uint64(q.Partition)+1)
	for shard, extent := range layout.Extents() {
		if extent.First < end && first < extent.End {
			shards = append(shards, uint32(shard))
		}
	}
	return shards
}

// openCursor returns a request's cursor, or a new one. The planned layout may be ahead of the region's.
func openCursor(q *pb.ChangesRequest, layout, planned *pb.Layout) (*feedCursor, *pb.Error) {
	c := &feedCursor{layout: layout, shards: shardsOf(q, layout)}
	if count := layout.Count(); len(c.shards) > limits.FeedShards {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "one cursor follows at most %d shards, and this cluster has %d; "+
			"give a partition I/N with N at least %d", limits.FeedShards, count, count/(limits.FeedShards-2)+1)
	}
	begin := func() *pb.FeedPlace { return &pb.FeedPlace{} }
	if q.Cursor != "" {
		given, count, ok := parseCursor(q)
		known := planned.Founded <= count && count <= planned.Count()
		if ok && known {
			given.layout = planned.Through(count)
			given.shards = shardsOf(q, given.layout)
		}
		switch {
		case !ok || count == layout.Count() && len(given.places) != len(given.shards):
			return nil, pb.Errorf(pb.Code_CODE_INVALID, "the cursor is damaged, or was given for another tenant or "+
				"partition; send the last page's next exactly as it was given, with the same tenant and partition")
		case len(given.places) == len(given.shards):
			return given, nil
		}
		begin = pb.UndonePlace // It is of the cluster whose backup this one was restored from.
	}
	for range c.shards {
		c.places = append(c.places, begin())
	}
	return c, nil
}

// follow gives each new shard of a layout the place of the one that it came from. Both have the logs up to there, since
// no place moves on in a shard that has split unknown to its cursor.
func (c *feedCursor) follow(q *pb.ChangesRequest, layout *pb.Layout) {
	if layout.Count() <= c.layout.Count() {
		return
	}
	var places []*pb.FeedPlace
	shards, walks := shardsOf(q, layout), 0
	for _, shard := range shards {
		place := c.places[slices.Index(c.shards, layout.AncestorOf(shard, c.layout.Count()))].CloneVT()
		if place.Walk != nil {
			walks++
		}
		if place.Walk != nil && walks > feedWalks {
			place.FallBehind()
		}
		places = append(places, place)
	}
	c.layout, c.shards = layout, shards
	c.places, c.turn = places, 0
}

func (c *feedCursor) spell(q *pb.ChangesRequest) string {
	b := []byte{cursorVersion}
	b = protowire.AppendVarint(b, uint64(c.layout.Count()))
	b = protowire.AppendVarint(b, uint64(c.turn)<<1|protowire.EncodeBool(c.drained))
	for _, p := range c.places {
		b = appendPlace(b, p)
	}
	return cursorSpelling.EncodeToString(binary.BigEndian.AppendUint32(b, cursorChecksum(q, b)))
}

// The bits of a place's first byte.
const (
	placeBegun = 1 << iota
	placeStale
	placeUndone
	placeRelies
	placeWalks
	placeBacklog
)

func appendPlace(b []byte, p *pb.FeedPlace) []byte {
	if p.At == nil {
		return append(b, 0)
	}
	is := protowire.EncodeBool
	flags := placeBegun | placeStale*is(p.Stale) | placeUndone*is(p.Undone)
	flags |= placeRelies*is(p.ReliesOn != nil) | placeWalks*is(p.Walk != nil) | placeBacklog*is(p.Backlog)
	b = protowire.AppendVarint(b, flags)
	b = protowire.AppendVarint(b, p.At.East)
	b = protowire.AppendVarint(b, p.At.West)
	b = protowire.AppendFixed32(b, p.Check)
	if p.ReliesOn != nil {
		b = protowire.AppendVarint(b, max(p.ReliesOn.East, p.At.East)-p.At.East)
		b = protowire.AppendVarint(b, max(p.ReliesOn.West, p.At.West)-p.At.West)
	}
	if p.Walk != nil {
		b = protowire.AppendBytes(b, codec.Encode(p.Walk))
	}
	return b
}

func cursorChecksum(q *pb.ChangesRequest, b []byte) uint32 {
	of := fmt.Sprintf("%s/%d/%d", q.Tenant, q.Partition, max(q.Partitions, 1))
	return uint32(xxh3.HashSeed(b, xxh3.HashString(of)))
}

func parseCursor(q *pb.ChangesRequest) (_ *feedCursor, shards uint32, ok bool) {
	b, err := cursorSpelling.DecodeString(q.Cursor)
	end := len(b) - cursorChecksumBytes
	if err != nil || end < 1 || b[0] != cursorVersion || cursorChecksum(q, b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return nil, 0, false
	}
	in := &cursorReader{rest: b[1:end]}
	c, shards := &feedCursor{}, uint32(in.number())
	turn := in.number()
	c.turn, c.drained = int(turn>>1), turn&1 == 1
	for len(in.rest) > 0 {
		c.places = append(c.places, in.place())
	}
	return c, shards, !in.damaged && c.turn < len(c.places)
}

// cursorReader has nothing left once it has met damage.
type cursorReader struct {
	rest    []byte
	damaged bool
}

func consume[T any](in *cursorReader, next func([]byte) (T, int)) T {
	value, n := next(in.rest)
	if n < 0 {
		in.damaged, n = true, len(in.rest)
	}
	in.rest = in.rest[n:]
	return value
}

func (in *cursorReader) number() uint64 { return consume(in, protowire.ConsumeVarint) }

func (in *cursorReader) place() *pb.FeedPlace {
	flags := in.number()
	if flags&placeBegun == 0 {
		return &pb.FeedPlace{}
	}
	p := &pb.FeedPlace{Stale: flags&placeStale != 0, Undone: flags&placeUndone != 0, Backlog: flags&placeBacklog != 0}
	p.At = &pb.LogOffsets{East: in.number(), West: in.number()}
	p.Check = consume(in, protowire.ConsumeFixed32)
	if flags&placeRelies != 0 {
		p.ReliesOn = &pb.LogOffsets{East: p.At.East + in.number(), West: p.At.West + in.number()}
	}
	if flags&placeWalks != 0 {
		p.Walk = &pb.FeedWalk{}
		err := p.Walk.UnmarshalVT(consume(in, protowire.ConsumeBytes))
		in.damaged = in.damaged || err != nil
	}
	return p
}
