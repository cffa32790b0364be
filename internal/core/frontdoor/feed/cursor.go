package feed

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"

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
	// shards is how many the cluster has, and places are those of the shards from first on.
	shards, first int
	places        []*pb.FeedPlace
	// turn is the place that the next page begins with.
	turn int
	// drained says that the last page had some items, and left none.
	drained bool
}

const (
	// The releases before 0.4.0 read only the first version, which has no place that is intact.
	firstCursorVersion  = 1
	cursorVersion       = 2
	cursorChecksumBytes = 4
)

var cursorSpelling = base64.RawURLEncoding.Strict()

// shardsOf returns the shards that have tenants of a request's partition.
func shardsOf(q *pb.ChangesRequest, shards int) (first, count int) {
	if q.GetTenant() != "" {
		return int(pb.ShardOf(q.GetTenant(), shards)), 1
	}
	partitions := uint64(max(q.Partitions, 1))
	firstHash := func(partition uint64) uint64 { return (partition<<32 + partitions - 1) / partitions }
	shardOf := func(hash uint64) int { return int(hash * uint64(shards) >> 32) }
	first = shardOf(firstHash(uint64(q.Partition)))
	return first, shardOf(firstHash(uint64(q.Partition)+1)-1) - first + 1
}

// openCursor returns a request's cursor, or a new one.
func openCursor(q *pb.ChangesRequest, shards int) (*feedCursor, *pb.Error) {
	first, count := shardsOf(q, shards)
	if count > limits.FeedShards {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "one cursor follows at most %d shards, and this cluster has %d; "+
			"give a partition I/N with N at least %d", limits.FeedShards, shards, shards/(limits.FeedShards-2)+1)
	}
	c := &feedCursor{shards: shards, first: first}
	begin := func() *pb.FeedPlace { return &pb.FeedPlace{} }
	if q.Cursor != "" {
		given, ok := parseCursor(q)
		switch {
		case !ok || given.shards == shards && len(given.places) != count:
			return nil, pb.Errorf(pb.Code_CODE_INVALID, "the cursor is damaged, or was given for another tenant or "+
				"partition; send the last page's next exactly as it was given, with the same tenant and partition")
		case given.shards == shards:
			given.first = first
			return given, nil
		}
		begin = pb.UndonePlace // It is of the cluster whose backup this one was restored from.
	}
	for range count {
		c.places = append(c.places, begin())
	}
	return c, nil
}

// The most that is spelled for a place with no walk, for its Shown, and for a skipped tenant.
const (
	placeBytes   = 21
	shownBytes   = 16
	skippedBytes = 2*limits.NameLength + 8
)

// roomToSkip returns how many more skipped tenants are sure to fit, in the room of the shards that the cursor lacks.
func (c *feedCursor) roomToSkip() int { return c.spareBytes() / skippedBytes }

// spareBytes is what is left of that room. Only from=now gives more places a Shown than may walk.
func (c *feedCursor) spareBytes() int {
	room, shown := (limits.FeedShards-len(c.places))*placeBytes, 0
	for _, p := range c.places {
		if p.Shown != nil {
			shown++
		}
		for _, s := range p.Skipped {
			room -= skippedBytes - 2*limits.NameLength + len(s.Tenant) + len(s.Key)
		}
	}
	return room - max(shown-feedWalks, 0)*shownBytes
}

func (c *feedCursor) spell(q *pb.ChangesRequest, version byte) string {
	b := []byte{version}
	b = protowire.AppendVarint(b, uint64(c.shards))
	b = protowire.AppendVarint(b, uint64(c.turn)<<1|protowire.EncodeBool(c.drained))
	if version > firstCursorVersion {
		b = append(b, noTimes...)
	}
	for _, p := range c.places {
		b = appendPlace(b, p)
	}
	return cursorSpelling.EncodeToString(binary.BigEndian.AppendUint32(b, cursorChecksum(q, b)))
}

// noTimes stands where release 0.4.0 has two numbers and some bytes, which date the places by its node's calendar.
const noTimes = "\x00\x00\x00"

func (in *cursorReader) skipTimes() {
	in.number()
	in.number()
	in.text()
}

// The bits of a place's first number, which is zero until it has begun. One that is intact lacks the first bit, which
// saves it a byte. It is stale or walks, so it has another.
const (
	placeNotIntact = 1 << iota
	placeStale
	placeUndone
	placeRelies
	placeWalks
	placeBacklog
	placeShown
	placeSkips
)

func appendPlace(b []byte, p *pb.FeedPlace) []byte {
	if p.At == nil {
		return append(b, 0)
	}
	is := protowire.EncodeBool
	flags := placeNotIntact*is(!p.Intact) | placeStale*is(p.Stale) | placeUndone*is(p.Undone)
	flags |= placeRelies*is(p.ReliesOn != nil) | placeWalks*is(p.Walk != nil) | placeBacklog*is(p.Backlog)
	flags |= placeShown*is(p.Shown != nil) | placeSkips*is(len(p.Skipped) > 0)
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
	if p.Shown != nil {
		b = protowire.AppendVarint(b, p.Shown.East)
		b = protowire.AppendVarint(b, p.Shown.West)
		b = protowire.AppendFixed32(b, p.ShownCheck)
	}
	if len(p.Skipped) > 0 {
		b = protowire.AppendVarint(b, uint64(len(p.Skipped)))
	}
	for _, s := range p.Skipped {
		b = protowire.AppendString(b, s.Tenant)
		b = protowire.AppendString(b, s.Key)
	}
	return b
}

func cursorChecksum(q *pb.ChangesRequest, b []byte) uint32 {
	of := fmt.Sprintf("%s/%d/%d", q.GetTenant(), q.Partition, max(q.Partitions, 1))
	return uint32(xxh3.HashSeed(b, xxh3.HashString(of)))
}

func parseCursor(q *pb.ChangesRequest) (_ *feedCursor, ok bool) {
	b, err := cursorSpelling.DecodeString(q.Cursor)
	end := len(b) - cursorChecksumBytes
	if err != nil || end < 1 || cursorChecksum(q, b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return nil, false
	}
	version := b[0]
	if version < firstCursorVersion || version > cursorVersion {
		return nil, false
	}
	in := &cursorReader{rest: b[1:end]}
	c := &feedCursor{shards: int(in.number())}
	turn := in.number()
	c.turn, c.drained = int(turn>>1), turn&1 == 1
	if version > firstCursorVersion {
		in.skipTimes()
	}
	for len(in.rest) > 0 {
		c.places = append(c.places, in.place())
	}
	return c, !in.damaged && c.turn < len(c.places)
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

func (in *cursorReader) text() string { return consume(in, protowire.ConsumeString) }

func (in *cursorReader) place() *pb.FeedPlace {
	flags := in.number()
	if flags == 0 {
		return &pb.FeedPlace{}
	}
	p := &pb.FeedPlace{Stale: flags&placeStale != 0, Undone: flags&placeUndone != 0, Backlog: flags&placeBacklog != 0}
	p.Intact = flags&placeNotIntact == 0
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
	if flags&placeShown != 0 {
		p.Shown = &pb.LogOffsets{East: in.number(), West: in.number()}
		p.ShownCheck = consume(in, protowire.ConsumeFixed32)
	}
	if flags&placeSkips != 0 {
		for left := in.number(); left > 0 && !in.damaged; left-- {
			p.Skipped = append(p.Skipped, &pb.SkippedTenant{Tenant: in.text(), Key: in.text()})
		}
	}
	return p
}
