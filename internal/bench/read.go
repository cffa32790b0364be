package bench

import (
	"cmp"
	"strings"
	"sync/atomic"
	"unsafe"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/bench/results"
	"tidewell.dev/homeport/internal/system/cpucache"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// read is a get or a list under way.
type read struct {
	operation
	key   uint32
	limit int   // of a list, which is of the group of keys around key
	after token // of a token read
	// then, if set, is given what a get found, or nil if it failed.
	then func(seen *oracle.Sight, etag string)
}

// plainRead is a read that nothing follows. These are nearly all that a generator sends, so their memory is used again.
type plainRead struct {
	read
	get  wholeGet
	done func(client.Result)

	spares *spareReads // its pacer's
	next   *plainRead  // in those
}

// spareReads are one pacer's. A sync.Pool would search every processor's share for each, since they end elsewhere.
type spareReads struct {
	ready *plainRead // only the pacer uses these
	_     [cpucache.LineBytes]byte
	ended atomic.Pointer[plainRead]
}

func (s *spareReads) take(op operation) *plainRead {
	if s.ready == nil {
		s.ready = s.ended.Swap(nil)
	}
	rd := s.ready
	if rd == nil {
		rd = &plainRead{spares: s}
		rd.done = rd.end
	}
	s.ready = rd.next
	cpucache.Want(s.ready, int(unsafe.Sizeof(plainRead{})))
	rd.read = read{operation: op}
	return rd
}

func (rd *plainRead) end(result client.Result) {
	rd.answered(result)
	for ended := &rd.spares.ended; ; {
		rd.next = ended.Load()
		if ended.CompareAndSwap(rd.next, rd) {
			return
		}
	}
}

func (p *pacer) startRead(op operation, k kind) {
	rd, t := p.spares.take(op), op.tenant
	rd.key = p.drawKey(t)
	if k == getWithToken {
		t.mu.Lock()
		rd.after, rd.key = t.latest, t.latest.key
		t.mu.Unlock()
	}
	if k == list {
		rd.limit = p.plan.ListLimit
	}
	rd.send(rd.request(&rd.get), rd.done)
}

// request makes a get in the room that it is given.
func (rd *read) request(room *wholeGet) *pb.Request {
	if rd.limit == 0 {
		return room.of(rd.tenant, rd.key, rd.after.text)
	}
	prefix, _, _ := oracle.Group(rd.key, rd.limit)
	list := &pb.ListRequest{Tenant: rd.tenant.name, Prefix: prefix, Limit: uint32(rd.limit)}
	return &pb.Request{Body: &pb.Request_List{List: list}}
}

// wholeGet is all the parts of a request in one piece of memory.
type wholeGet struct {
	request pb.Request
	body    pb.Request_Get
	get     pb.GetRequest
}

func (w *wholeGet) of(t *tenant, key uint32, after string) *pb.Request {
	w.get = pb.GetRequest{Tenant: t.name, Key: t.keyName(key), After: pb.NilIfEmpty(after)}
	w.request.Body, w.body.Get = &w.body, &w.get
	return &w.request
}

func getRequest(t *tenant, key uint32, after string) *pb.Request {
	return new(wholeGet).of(t, key, after)
}

func (rd *read) series() results.Series {
	switch {
	case rd.limit > 0:
		return results.List
	case rd.after.text == "":
		return results.Read
	case rd.region != ownerOf(rd.after.at.Epoch):
		return results.RemoteTokenRead
	}
	return results.TokenRead
}

// countsIn returns the region whose read this was. One that went around a dead machine is still its own region's.
// One that the client sent straight to the other region, or that ended there in a refusal, is that region's.
//
// But an owner that is up must serve its own tokens, even in a cut. If it fails to, the client also tries the other
// region, whose not_caught_up would then pass for an expected refusal.
func (rd *read) countsIn(result client.Result) pb.Region {
	refused := result.Err.GetCode().Passing()
	switch {
	case refused && rd.series() == results.TokenRead && rd.run.up(rd.region):
		return rd.region
	case refused || result.Attempts == 1:
		return rd.answeredIn(result)
	}
	return rd.region
}

func (rd *read) answered(result client.Result) {
	defer rd.run.unanswered.Add(-1)
	rd.region = rd.countsIn(result)
	switch refusal := result.Err; {
	case rd.limit > 0 && refusal == nil:
		rd.record(results.List, served, "")
		rd.checkPage(result.Response.GetList())
	case refusal == nil:
		rd.record(rd.series(), served, "")
		rd.checkGet(result)
	case rd.limit == 0 && refusal.Code == pb.Code_CODE_NOT_FOUND:
		rd.record(rd.series(), notFound, "")
		rd.checkGet(result)
	default:
		rd.refuse(rd.series(), refusal)
		if refusal.Code == pb.Code_CODE_STRANDED {
			rd.stranded()
		}
		if rd.then != nil {
			rd.then(nil, "")
		}
	}
}

// stranded notes the fate of the read's token. The buyer who is told of it drops that token.
func (rd *read) stranded() {
	t := rd.tenant
	t.mu.Lock()
	defer t.mu.Unlock()
	t.order.ToldStranded(rd.after.at)
	if t.latest.at == rd.after.at {
		t.latest.text = ""
	}
}

func (rd *read) checkGet(result client.Result) {
	t := rd.tenant
	seen, whole := rd.run.sightOf(t, rd.key, result)
	t.learnEpoch(seen.At.Epoch)
	if whole {
		t.saw(seen)
	}
	if whole && rd.after.text != "" {
		shown := cmp.Or(result.Response.GetGet().GetToken(), result.Err.GetToken())
		t.mu.Lock()
		t.order.Honoured(rd.after.at, seen.At, shown == rd.after.text)
		t.mu.Unlock()
	}
	if rd.then != nil {
		rd.then(new(seen), strings.Clone(result.Response.GetGet().GetEtag()))
	}
}

// sightOf returns what a get showed, whether or not it found a document, and whether that was whole.
func (r *run) sightOf(t *tenant, key uint32, result client.Result) (oracle.Sight, bool) {
	if absent := result.Err; absent != nil {
		return oracle.Sight{At: oracle.Position{Epoch: absent.Epoch, Seq: absent.Seq}, Key: key}, true
	}
	found := result.Response.GetGet()
	return r.open(t, oracle.Position{Epoch: found.GetEpoch(), Seq: found.GetSeq()}, key, found.GetValue())
}

func (r *run) open(t *tenant, at oracle.Position, key uint32, doc []byte) (oracle.Sight, bool) {
	stamp, err := oracle.Open(doc, t.seal, key)
	if err != nil {
		r.wrong(t, "%s at %v showed %v: %.80q", oracle.KeyName(key), at, err, doc)
	}
	return oracle.Sight{At: at, Key: key, Version: stamp.Version(r.id)}, err == nil
}

// usualPageSights fit on the stack.
const usualPageSights = 32

// checkPage judges each record of a page, and the absence of each key that the page passes over.
// The documents' checksums take longest, so the tenant's lock is taken only after them.
func (rd *read) checkPage(page *pb.ListResponse) {
	t, at := rd.tenant, oracle.Position{Epoch: page.GetEpoch(), Seq: page.GetSeq()}
	prefix, lowest, highest := oracle.Group(rd.key, rd.limit)
	if len(page.GetItems()) > rd.limit {
		rd.run.wrong(t, "a list of at most %d had %d records", rd.limit, len(page.Items))
	}
	t.learnEpoch(at.Epoch)
	sights := make([]oracle.Sight, 0, usualPageSights)
	defer func() { t.saw(sights...) }()
	unwritten := int64(t.next.Load())
	next := int64(highest) // names count down
	passOver := func(until int64) {
		for next = min(next, unwritten-1); next > until; next-- {
			sights = append(sights, oracle.Sight{At: at, Key: uint32(next)})
		}
	}
	for _, item := range page.GetItems() {
		key, ok := oracle.ParseKey(item.Key)
		if !ok || int64(key) > next || key < lowest {
			rd.run.wrong(t, "a list of %q at %v had %q out of place", prefix, at, item.Key)
			return
		}
		passOver(int64(key))
		if seen, whole := rd.run.open(t, at, key, item.Value); whole {
			sights = append(sights, seen)
		}
		next = int64(key) - 1
	}
	if page.GetNext() == "" {
		passOver(int64(lowest) - 1)
	}
}
