package status

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// paging fills one page of a list that runs through the shards in order. Its cursor is a shard's
// number, a dot, and that shard's own cursor.
type paging[T interface{ SizeVT() int }] struct {
	region *Region
	actor  string
	reply  func(*pb.Response)
	ask    func(cursor string, limit uint32) *pb.Request
	unwrap func(*pb.Response) (items []T, next string)
	wrap   func(items []T, next string) *pb.Response
	// passed is how many shards are left to other lanes after each of this one's (paging_lanes.go).
	passed uint32

	items       []T
	size        int
	unconfirmed bool
}

func (p *paging[T]) start(cursor string, limit uint32) {
	number, inner, _ := strings.Cut(cmp.Or(cursor, "0"), ".")
	if id, err := strconv.ParseUint(number, 10, 32); err != nil || int(id) >= p.region.Shards {
		p.reply(reads.BadCursor().Response())
	} else {
		p.fill(uint32(id), inner, limits.Page(limit))
	}
}

// startFor is start for a list that may be of one tenant. Its cursor is then that of the tenant's shard.
func (p *paging[T]) startFor(tenant, cursor string, limit uint32) {
	if tenant == "" {
		p.start(cursor, limit)
		return
	}
	p.region.Router.AskShard(p.actor, p.region.shardOf(tenant), p.ask(cursor, limit), func(response *pb.Response) {
		if response.GetError() == nil {
			response.Body = p.wrap(p.unwrap(response)).Body
		}
		p.reply(response)
	})
}

func (p *paging[T]) fill(id uint32, cursor string, room int) {
	p.region.Router.AskShard(p.actor, id, p.ask(cursor, uint32(room)), func(response *pb.Response) {
		if response.GetError() != nil {
			p.reply(response)
			return
		}
		items, next := p.unwrap(response)
		p.items, p.unconfirmed = append(p.items, items...), p.unconfirmed || response.Unconfirmed
		for _, item := range items {
			p.size += item.SizeVT()
		}
		following := id + 1 + p.passed
		switch {
		case next != "":
			next = fmt.Sprintf("%d.%s", id, next)
		case int(following) >= p.region.Shards:
		case len(items) < room && p.size < limits.PageBytes:
			p.fill(following, "", room-len(items))
			return
		default:
			next = fmt.Sprintf("%d.", following)
		}
		page := p.wrap(p.items, next)
		page.Unconfirmed = p.unconfirmed
		p.reply(page)
	})
}
