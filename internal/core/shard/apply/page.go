package apply

import "tidewell.dev/homeport/internal/limits"

// Page is the room left in a page.
type Page struct{ Items, Bytes int }

func NewPage(limit uint32) Page { return Page{limits.Page(limit), limits.PageBytes} }

func (p *Page) Full() bool { return p.Items <= 0 || p.Bytes <= 0 }

// pageHeadBytes is more than all that a page has beside its items.
const pageHeadBytes = 4 << 10

// TakeWhole is take for a page that must stay within its bytes, which are all that a gRPC client accepts by default.
// Only its first item may be larger.
func (p *Page) TakeWhole(size int) bool {
	return (p.Bytes == limits.PageBytes || size+pageHeadBytes <= p.Bytes) && p.Take(size)
}

// Take makes room for an item, if there is any left.
func (p *Page) Take(size int) bool {
	if p.Full() {
		return false
	}
	p.Items, p.Bytes = p.Items-1, p.Bytes-size
	return true
}

// These bound the work of a page of the ledger, which may pass over many items, and read far more than it shows.
const (
	ItemsScannedPerPage = 100_000
	BytesReadPerPage    = 64 << 20
	// OperationsPerPage is of the items that it shows, each of which is judged and may be rehearsed.
	OperationsPerPage = 2000
)
