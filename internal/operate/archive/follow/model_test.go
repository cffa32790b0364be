package follow

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/operate/archive/event"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// model stands for a cluster: one log of all that has happened, and a feed whose cursor is a place in it. These tests
// run on the clock of testing/synctest, and on real files. test/commands has the archive of a real cluster.
type model struct {
	*testing.T
	random *rand.Rand
	dir    string
	keep   time.Duration

	mu  sync.Mutex
	log []happening
	// trimmed entries are no longer given. skew is added to the dates of new ones.
	trimmed int
	skew    time.Duration
	now     map[string]*state
	// damaged tenants are left out of resets.
	damaged  map[string]bool
	warnings []string
	// erases has the feed keep back the writes of deleted tenants, as a cluster's does. erased has each that it did.
	erases bool
	erased []happening
	// interrupts puts a change of quota between each reset and its records.
	interrupts bool
	// overstated is added to each page's lag.
	overstated time.Duration
	// slowCopies is how long a new reader's lag stays unknown.
	slowCopies time.Duration
	// shards is what its status says. A page has at most pageItems from the log, unless that is zero.
	shards    uint32
	pageItems int
	// cut is when the link was cut, or zero. The log from crossed on has yet to cross it, so the feed waits there.
	cut     time.Time
	crossed int
	// ledger has the stranded writes and creations that are open. epochs is the highest that any tenant has had.
	ledger []stranded
	epochs uint64
}

type happening struct {
	*pb.Change
	// at is the true time.
	at int64
}

func (h happening) isDeletedBy(later happening) bool {
	return later.Kind == pb.ChangeDeleted && later.Tenant == h.Tenant
}

type state struct {
	creation, epoch, seq uint64
	token                string
	records              map[string]string
	quota                *uint64
	// indexes has the field of each, and moved says that its home is West.
	indexes map[string]string
	moved   bool
}

func newModel(t *testing.T) *model {
	return &model{
		T: t, random: rand.New(rand.NewPCG(1, 2)), dir: t.TempDir(), keep: 7 * 24 * time.Hour,
		now: map[string]*state{}, damaged: map[string]bool{},
	}
}

func applyTo(tenants map[string]*state, c *pb.Change) {
	switch t := tenants[c.Tenant]; c.Kind {
	case pb.ChangeReset:
		tenants[c.Tenant] = &state{
			creation: c.Tenants[0].Creation, epoch: c.Tenants[0].Epoch, token: c.Tenants[0].Token,
			records: map[string]string{}, indexes: map[string]string{},
		}
	case pb.ChangeDeleted:
		delete(tenants, c.Tenant)
	case pb.ChangeQuota:
		t.quota = c.Tenants[0].MaxBytes
	case pb.ChangeHomes:
		t.moved = c.Tenants[0].Home == pb.West
	case pb.ChangeIndex:
		x := c.Tenants[0].Indexes[0]
		delete(t.indexes, x.Name)
		if len(x.Fields) > 0 {
			t.indexes[x.Name] = x.Fields[0]
		}
	case pb.ChangeWrite:
		t.seq, t.token = c.Seq, c.Token
		for _, op := range c.Ops {
			t.records[op.Key] = string(op.Value)
			if len(op.Value) == 0 {
				delete(t.records, op.Key)
			}
		}
	}
}

func (m *model) happen(c *pb.Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c.UnixMs = time.Now().Add(m.skew).UnixMilli()
	m.log = append(m.log, happening{c, time.Now().UnixMilli()})
	applyTo(m.now, c)
}

func (s *state) describe(name string) *pb.Tenant {
	t := &pb.Tenant{
		Name: name, Home: pb.East, FirstHome: pb.East, Creation: s.creation, Epoch: s.epoch, Seq: s.seq,
		Records: uint64(len(s.records)), Token: s.token, OwnQuota: s.quota != nil, MaxBytes: s.quota,
	}
	if s.moved {
		t.Home = pb.West
	}
	for name, field := range s.indexes {
		t.Indexes = append(t.Indexes, &pb.Index{Name: name, Fields: []string{field}})
	}
	return t
}

func (m *model) create(name string) { m.createAs(name, m.epochs+1) }

func (m *model) createAs(name string, creation uint64) {
	m.epochs++
	made := &state{creation: creation, epoch: m.epochs, token: fmt.Sprint(m.epochs, "-0")}
	m.happen(&pb.Change{Kind: pb.ChangeReset, Tenant: name, Tenants: []*pb.Tenant{made.describe(name)}})
}

func (m *model) delete(name string) { m.happen(&pb.Change{Kind: pb.ChangeDeleted, Tenant: name}) }

func (m *model) write(name string, ops ...*pb.Op) { m.happen(m.nextWrite(name, ops)) }

func (m *model) nextWrite(name string, ops []*pb.Op) *pb.Change {
	t := m.now[name]
	return &pb.Change{
		Kind: pb.ChangeWrite, Tenant: name, Epoch: t.epoch, Seq: t.seq + 1, Token: fmt.Sprint(t.epoch, "-", t.seq+1),
		By: "shop", Ops: ops,
	}
}

func (m *model) put(name, key, value string) { m.write(name, &pb.Op{Key: key, Value: []byte(value)}) }

// work makes a change to one of some tenants ten times a second.
func (m *model) work(d time.Duration, tenants ...string) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		name := tenants[m.random.IntN(len(tenants))]
		switch chance := m.random.IntN(100); {
		case m.now[name] == nil:
			m.create(name)
		case chance < 2:
			quota := &pb.Tenant{Name: name, OwnQuota: true, MaxBytes: new(uint64(1000 + m.random.IntN(1000)))}
			m.happen(&pb.Change{Kind: pb.ChangeQuota, Tenant: name, Tenants: []*pb.Tenant{quota}})
		case chance < 3 && strings.HasPrefix(name, "brief"):
			m.delete(name)
		case chance < 20:
			m.write(name, &pb.Op{Key: fmt.Sprint("k", m.random.IntN(20))}, &pb.Op{Key: "lines", Value: []byte("{\n}")})
		default:
			m.put(name, fmt.Sprint("k", m.random.IntN(20)), strconv.Itoa(len(m.log)))
		}
	}
}

func (m *model) trim() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trimmed = len(m.log)
}

func (m *model) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	status := &pb.StatusResponse{ShardCount: max(m.shards, 4), LogReachSeconds: 1e6}
	if m.trimmed > 0 {
		status.LogReachSeconds = time.Since(time.UnixMilli(m.log[m.trimmed-1].at)).Seconds()
	}
	return status, nil
}

func (m *model) Follow(ctx context.Context, q *pb.ChangesRequest) iter.Seq2[*pb.ChangesResponse, error] {
	return func(yield func(*pb.ChangesResponse, error) bool) {
		began := time.Now()
		for cursor := q.Cursor; pause(ctx, 330*time.Millisecond); {
			page := m.page(q, cursor)
			if q.Cursor == "" && time.Since(began) < m.slowCopies {
				page.LagSeconds = 1e9
			}
			if cursor = page.Next; !yield(page, nil) {
				return
			}
		}
		yield(nil, ctx.Err())
	}
}

// page takes a cursor that is a place in the log, and then the tenants that have been left out.
func (m *model) page(q *pb.ChangesRequest, cursor string) *pb.ChangesResponse {
	m.mu.Lock()
	defer m.mu.Unlock()
	page := &pb.ChangesResponse{UnixMs: time.Now().UnixMilli(), LagSeconds: 0.001 + m.overstated.Seconds()}
	wants := func(name string) bool { return pb.PartitionOf(name, q.Partitions) == q.Partition }
	parts := strings.Split(cursor, " ")
	place, _ := strconv.Atoi(parts[0])
	due := map[string]bool{}
	for _, name := range parts[1:] {
		due[name] = true
	}
	end := len(m.log)
	if !m.cut.IsZero() {
		if cursor == "" || place < m.trimmed { // No copy is given in a cut.
			page.Next, page.LagSeconds = cursor, 1e9
			return page
		}
		end = m.crossed
		page.LagSeconds += time.Since(m.cut).Seconds()
	}
	for i, h := range m.log[place:end] {
		if m.pageItems > 0 && len(page.Items) == m.pageItems {
			end, page.LagSeconds = place+i, time.Since(time.UnixMilli(h.at-1)).Seconds()
			break
		}
		switch {
		case !wants(h.Tenant) || due[h.Tenant]:
		case cursor == "" || place < m.trimmed:
			if !(&event.Event{Kind: h.Kind}).ChangesOneSetting() {
				due[h.Tenant] = true
			}
		case m.erases && h.Kind == pb.ChangeWrite && slices.ContainsFunc(m.log[place+i:end], h.isDeletedBy):
			m.erased = append(m.erased, h)
			page.Items = append(page.Items, &pb.Change{
				Kind: pb.ChangeErased, Tenant: h.Tenant, Epoch: h.Epoch, Seq: h.Seq, UnixMs: h.UnixMs,
				ReplayOf: h.ReplayOf, FirstMadeUnixMs: h.FirstMadeUnixMs,
			})
		default:
			page.Items = append(page.Items, h.Change)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(due)) {
		switch t := m.now[name]; {
		case m.damaged[name]:
			page.Damaged = append(page.Damaged, name)
		case t != nil && m.interrupts:
			quota := &pb.Change{Kind: pb.ChangeQuota, Tenant: name, UnixMs: page.UnixMs, Tenants: []*pb.Tenant{t.describe(name)}}
			page.Items = append(page.Items, slices.Insert(t.reset(name), 1, quota)...)
		case t != nil:
			page.Items = append(page.Items, t.reset(name)...)
		case cursor != "":
			page.Items = append(page.Items, &pb.Change{Kind: pb.ChangeDeleted, Tenant: name})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.now)) { // A walk gives the settings of those that it does not reset.
		if place < m.trimmed && wants(name) && !due[name] {
			settings := []*pb.Tenant{m.now[name].describe(name)}
			page.Items = append(page.Items, &pb.Change{Kind: pb.ChangeSettings, Tenant: name, Tenants: settings})
		}
	}
	page.Next = strings.Join(append([]string{strconv.Itoa(end)}, page.Damaged...), " ")
	return page
}

func (s *state) reset(name string) []*pb.Change {
	records := &pb.Change{Kind: pb.ChangeRecords, Tenant: name}
	for _, key := range slices.Sorted(maps.Keys(s.records)) {
		records.Ops = append(records.Ops, &pb.Op{Key: key, Value: []byte(s.records[key])})
	}
	return []*pb.Change{{Kind: pb.ChangeReset, Tenant: name, Seq: s.seq, Tenants: []*pb.Tenant{s.describe(name)}}, records}
}

func (m *model) follower() *Follower {
	return &Follower{Client: m, Cluster: "ours", Dir: m.dir, Keep: m.keep, Warn: func(warning string) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.warnings = append(m.warnings, warning)
	}}
}

// follow starts a follower, and returns once it has had time for a copy.
func (m *model) follow() (stop func()) {
	ctx, cancel := context.WithCancel(m.Context())
	ended := make(chan error)
	go func() { ended <- m.follower().Run(ctx) }()
	time.Sleep(2 * time.Second)
	return func() {
		time.Sleep(2 * time.Second)
		cancel()
		if err := <-ended; err != nil {
			m.Fatal(err)
		}
	}
}

// restore returns the records and the own lines that a restore to a time would take.
func (m *model) restore(at time.Time, names ...string) (map[string]*state, error) {
	tenants, _, err := m.restoreMoment(at, names...)
	return tenants, err
}

func (m *model) restoreMoment(at time.Time, names ...string) (map[string]*state, *past.Moment, error) {
	a, err := past.Open(m.dir)
	if err != nil {
		return nil, nil, err
	}
	var file bytes.Buffer
	moment, err := a.Backup(m.Context(), &file, at, names, func(int) {})
	if err != nil {
		return nil, nil, err
	}
	if b, err := archive.Check(bytes.NewReader(file.Bytes())); err != nil || len(b.Unusable) > 0 {
		m.Fatalf("the backup is %+v: %v", b, err)
	}
	text, _ := zstd.DecodeTo(nil, file.Bytes())
	tenants := map[string]*state{}
	for line := range bytes.Lines(text) {
		name := string(event.TenantOf(line))
		seq, kept := moment.Seqs[name]
		switch _, record, _ := event.Parse(name, line); {
		case !kept:
		case record.Key == "":
			tenants[name] = m.parseOwnLine(line, seq)
		default:
			document, _ := archive.DocumentOf(line)
			tenants[name].records[record.Key] = string(document)
		}
	}
	return tenants, moment, errors.Join(moment.LeftOut...)
}

func (m *model) parseOwnLine(line []byte, seq uint64) *state {
	var own struct {
		Home     string
		MaxBytes *uint64 `json:"max_bytes"`
		Indexes  map[string]struct{ Fields []string }
	}
	if err := json.Unmarshal(line, &own); err != nil {
		m.Fatal(err)
	}
	s := &state{seq: seq, records: map[string]string{}, indexes: map[string]string{}}
	s.quota, s.moved = own.MaxBytes, own.Home == "west"
	for name, x := range own.Indexes {
		s.indexes[name] = x.Fields[0]
	}
	return s
}

func (s *state) String() string {
	if s == nil {
		return "no tenant"
	}
	var quota uint64
	if s.quota != nil {
		quota = *s.quota
	}
	return fmt.Sprintf("seq %d, quota %d, moved %v, indexes %q, %q", s.seq, quota, s.moved, s.indexes, s.records)
}

// truth returns the tenants as they really were.
func (m *model) truth(at time.Time) map[string]*state {
	tenants := map[string]*state{}
	for _, h := range m.log {
		if h.at <= at.UnixMilli() {
			applyTo(tenants, h.Change)
		}
	}
	return tenants
}

// has demands the true state of the named tenants, or of all.
func (m *model) has(at time.Time, names ...string) {
	m.Helper()
	got, err := m.restore(at, names...)
	want := m.truth(at)
	maps.DeleteFunc(want, func(name string, _ *state) bool { return len(names) > 0 && !slices.Contains(names, name) })
	if err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
		m.Fatalf("at %v the archive has\n%v, and not\n%v: %v", at, got, want, err)
	}
}

// refuses demands that a tenant is not restored, for a reason that has these words.
func (m *model) refuses(at time.Time, name, words string) {
	m.Helper()
	got, err := m.restore(at, name)
	if len(got) > 0 || !errors.Is(err, past.ErrNotKept) || !strings.Contains(err.Error(), words) {
		m.Fatalf("at %v the archive has %v: %v", at, got, err)
	}
}

// between yields times that are as likely to be those of writes as not.
func (m *model) between(from, to time.Time, count int) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for range count {
			if !yield(from.Add(time.Duration(m.random.Int64N(int64(to.Sub(from)))).Truncate(50 * time.Millisecond))) {
				return
			}
		}
	}
}
