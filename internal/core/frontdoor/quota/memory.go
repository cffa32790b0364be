package quota

import (
	"fmt"
	"sync"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Memory shares some bytes between quota accounts. It is safe from any goroutine.
//
// The more a quota account holds, the more it must leave free. So one account alone gets half of the bytes, and one
// credential three quarters, however many tenants it names. Ten that flood get a little under a tenth
// each, and what they cannot have is there for the next who asks. Nobody needs to know how many there are.
type Memory struct {
	limit int

	mu                   sync.Mutex
	held                 int
	credentials, tenants table[int]
}

// A quota account that holds no more than quietBytes may take its credential to seven eighths. A credential's share shrinks when others
// reserve what it has left free, so it can be over its share without having asked for more. Its quiet tenants must not pay for that.
const quietBytes = 16 << 10

// A single list weighs more than quietBytes. So an account within modestBytes, which is two reads of the heaviest usual
// kind, may take its credential to six sevenths. That leaves room for the quiet ones, however many such accounts flood.
const modestBytes = 2 * (requestBytes + waitingBytes + listBytes)

// NewMemory returns so many bytes to share.
func NewMemory(limit int) *Memory { return &Memory{limit: limit} }

// Holding is some bytes that a quota account holds.
type Holding struct {
	Account
	Bytes int
}

// Reserve charges a quota account for bytes that it is about to hold, or reports that they are more than its share.
func (m *Memory) Reserve(h Holding) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	fits := m.fits(h)
	if fits {
		m.add(h.Account, h.Bytes)
	}
	return fits
}

// Fits reports whether Reserve would succeed.
func (m *Memory) Fits(h Holding) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.fits(h)
}

// Ample reports whether so little is held that any account could reserve a quarter of the bytes.
func (m *Memory) Ample() bool { return m.Held() <= m.limit/4 }

// Charge is Reserve for bytes that cannot be refused, such as the answer to a write that has been made.
func (m *Memory) Charge(h Holding) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.add(h.Account, h.Bytes)
}

// Release gives back what was reserved or charged.
func (m *Memory) Release(holdings ...Holding) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, h := range holdings {
		m.add(h.Account, -h.Bytes)
	}
	if m.held < 0 {
		panic(fmt.Sprintf("quota: %d more bytes were released than were held", -m.held))
	}
}

// MostForAnAnswer is what one answer is charged at most. An account can reserve that while the others hold under a quarter.
//
// The largest item of the ledger has 12 MiB, and is copied on its way out. If it were charged in full, a small node could never serve it.
// There is room for only one such answer at a time, so what goes uncharged is bounded.
func (m *Memory) MostForAnAnswer() int { return m.limit * 3 / 8 }

// Held returns the bytes that all quota accounts hold.
func (m *Memory) Held() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.held
}

func (m *Memory) fits(h Holding) bool {
	tenant, credential := least(m.tenants.cellsOf(h.tenant)), least(m.credentials.cellsOf(h.credential))
	if tenant == 0 && m.held <= m.limit/4 {
		return true // or the largest ledger page could never be had from the smallest node
	}
	free := m.limit - m.held - h.Bytes
	switch {
	case tenant+h.Bytes <= quietBytes:
		return credential+h.Bytes <= 7*free
	case tenant+h.Bytes <= modestBytes:
		return credential+h.Bytes <= 6*free
	}
	return 2*(tenant+h.Bytes)+credential+h.Bytes <= 3*free
}

func (m *Memory) add(p Account, bytes int) {
	a, b := m.tenants.cellsOf(p.tenant)
	c, d := m.credentials.cellsOf(p.credential)
	m.held, *a, *b, *c, *d = m.held+bytes, *a+bytes, *b+bytes, *c+bytes, *d+bytes
}

// What a request takes beyond its own bytes, from its arrival until its answer.
const (
	requestBytes = 1 << 10  // its decoded form, its job and its timers
	nameBytes    = 32       // a tenant of a move, or any other string in a list
	listBytes    = 15 << 10 // a usual page
	// A question that is put to every shard, or to every node, holds their answers until the last has come.
	surveyBytes = 256 << 10
	// A read that waits for a token or a log entry is looked at again whenever its shard applies anything.
	// That takes time and not memory, but weighing it so is what keeps such reads few.
	waitingBytes = 7 << 10
)

// ListWeight returns what so many items of lists take once they are decoded, beyond their own bytes.
func ListWeight(messages, strings int) int {
	return limits.DecodedItemBytes*messages + nameBytes*strings
}

// DecodedWeight returns what the lists in an answer take once they are decoded, beyond their own bytes. A page of a log or of the ledger
// can have thousands of operations for each item.
func DecodedWeight(response *pb.Response) int {
	messages := len(response.GetResolved().GetOps()) + len(response.GetResolved().GetAsked())
	messages += len(response.GetSnapshot().GetOps())
	for _, entry := range response.GetReadLog().GetItems() {
		messages += len(entry.Ops) + len(entry.Tenants)
	}
	for _, change := range response.GetChanges().GetItems() {
		messages += len(change.Ops)
	}
	for _, item := range response.GetListStranded().GetItems() {
		messages += len(item.Ops) + len(item.Asked)
	}
	return ListWeight(messages, 0)
}

// placesWeight returns what a request for changes takes for the places of its shards. Each has a byte or more in a cursor.
func placesWeight(q *pb.ChangesRequest) int {
	const decodedPerByte = 128
	switch {
	case q.Cursor != "":
		return min(surveyBytes, decodedPerByte*len(q.Cursor))
	case q.GetTenant() != "":
		return decodedPerByte
	}
	return surveyBytes / int(max(q.Partitions, 1))
}

// Weight returns the bytes to reserve for a request that had so many on the wire. They count three times, since
// a write is also encoded, and then put in a packet or a log.
func Weight(request *pb.Request, encoded int) int {
	texts := len(request.GetMove().GetTenants()) + len(request.GetClearLosses().GetIds()) +
		len(request.GetVouch().GetHistories()) + len(request.GetGetMany().GetKeys()) +
		len(request.GetCommit().GetResolves())
	weight := requestBytes + 3*encoded + ListWeight(len(request.GetCommit().GetOps()), texts)
	if request.Token() != "" || request.GetReadLog() != nil || request.GetChanges() != nil {
		weight += waitingBytes
	}
	switch {
	case request.Traits().Has(pb.Paged) && request.Traits().Has(pb.ToShard):
		weight += listBytes
	case request.GetShardChanges() != nil:
		weight += listBytes
	case request.GetChanges() != nil:
		weight += placesWeight(request.GetChanges())
	case request.MayAskEveryShard():
		weight += surveyBytes
	}
	return weight
}
