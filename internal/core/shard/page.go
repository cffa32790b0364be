package shard

import "tidewell.dev/homeport/internal/limits"

// page is the room left in a page.
type page struct{ items, bytes int }

func newPage(limit uint32) page { return page{limits.Page(limit), limits.PageBytes} }

func (p *page) full() bool { return p.items <= 0 || p.bytes <= 0 }

// pageHeadBytes is more than all that a page has beside its items.
const pageHeadBytes = 4 << 10

// takeWhole is take for a page that must stay within its bytes, which are all that a gRPC client accepts by default.
// Only its first item may be larger.
func (p *page) takeWhole(size int) bool {
	return (p.bytes == limits.PageBytes || size+pageHeadBytes <= p.bytes) && p.take(size)
}

// take makes room for an item, if there is any left.
func (p *page) take(size int) bool {
	if p.full() {
		return false
	}
	p.items, p.bytes = p.items-1, p.bytes-size
	return true
}
