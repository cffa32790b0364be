package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tokens remembers, for each tenant, enough tokens to stand for all of this client's writes.
//
// Numbers alone cannot say which token to keep. A takeover strands seq 10 of one epoch and goes on in the next, and a
// region that returns on old disks loses seq 10 and gives out seq 5 in the same epoch. So a token is dropped only on a
// node's word: for a later one of the same epoch and span, or once a read has asked what became of it.
type tokens struct {
	mu      sync.RWMutex
	written map[string][]write // by rising epoch and seq; a slice is never changed once stored
}

type write struct {
	token            string
	epoch, span, seq uint64
	// onlyAPlace is set if it has replaced a stranded write. It may be anybody's, and only stands for earlier ones.
	onlyAPlace bool
}

// region returns the one that made the write. East's epochs are odd.
func (w write) region() pb.Region {
	if w.epoch%2 == 1 {
		return pb.East
	}
	return pb.West
}

// standsFor reports whether w survives only if the other write does, and then comes no earlier.
func (w write) standsFor(other write) bool {
	if other.onlyAPlace {
		return w.epoch >= other.epoch && w.seq > 0
	}
	if w.onlyAPlace {
		return false
	}
	return w.epoch == other.epoch && w.span == other.span && w.seq >= other.seq
}

// losesOnlyAPlace reports whether such a token is stranded. The writes that it stands for have outlasted a takeover, so
// both regions have them.
func (w write) losesOnlyAPlace(err error) bool {
	return w.onlyAPlace && Code(err) == pb.Code_CODE_STRANDED
}

func (t *tokens) of(tenant string) []write {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.written[tenant]
}

func (t *tokens) remember(tenant string, saved *pb.CommitResponse) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.add(tenant, write{token: saved.GetToken(), epoch: saved.GetEpoch(), span: saved.GetSpan(), seq: saved.GetSeq()})
}

// rememberChange takes the place of a change of an index, or nil. Those that lie between the same two writes have the same
// numbers, and the later one stands for the earlier.
func (t *tokens) rememberChange(tenant string, made *pb.CommitResponse) {
	if made == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keep(tenant, write{token: made.Token, epoch: made.Epoch, seq: made.Seq})
}

func (t *tokens) add(tenant string, w write) {
	if !slices.ContainsFunc(t.written[tenant], func(kept write) bool { return kept.standsFor(w) }) {
		t.keep(tenant, w)
	}
}

func (t *tokens) keep(tenant string, w write) {
	writes := append(slices.DeleteFunc(slices.Clone(t.written[tenant]), w.standsFor), w)
	slices.SortFunc(writes, func(a, b write) int { // A change of an index has no span, and comes before the write of its seq.
		return cmp.Or(cmp.Compare(a.epoch, b.epoch), cmp.Compare(a.seq, b.seq), cmp.Compare(a.span, b.span))
	})
	if t.written == nil {
		t.written = map[string][]write{}
	}
	t.written[tenant] = writes
}

// forget drops a token. If a refusal says that its write was cut off, the token also stood for earlier writes that were
// not, which a replica that lags may still lack. So the refusal's own token, of what has survived, takes its place.
func (t *tokens) forget(tenant string, w write, refusal *pb.Error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.written[tenant] = slices.DeleteFunc(slices.Clone(t.written[tenant]), func(kept write) bool { return kept == w })
	if refusal.GetToken() != "" {
		t.add(tenant, write{token: refusal.Token, epoch: refusal.Epoch, seq: refusal.Seq, onlyAPlace: refusal.Code == pb.Code_CODE_STRANDED})
	}
}

// read makes a read at or after the caller's token if there is one, and otherwise after all of this
// client's writes to the tenant.
func (c *Client) read(
	ctx context.Context, tenant, after string, request func(after string) *pb.Request,
) (*pb.Response, error) {
	return untilOneRegionAnswers(ctx, func() (*pb.Response, error) { return c.readOnce(ctx, tenant, after, request) })
}

func (c *Client) readOnce(
	ctx context.Context, tenant, after string, request func(after string) *pb.Request,
) (*pb.Response, error) {
	writes := c.tokens.of(tenant)
	if after != "" || len(writes) == 0 {
		return c.Do(ctx, request(after))
	}
	latest := writes[len(writes)-1]
	began := time.Now()
	result, err := c.do(ctx, Call{Request: request(latest.token), tokenFrom: latest.region()})
	took := time.Since(began)
	if ofDeletedTenant(err) {
		c.tokens.forget(tenant, latest, nil)
		return c.readOnce(ctx, tenant, after, request)
	}
	if latest.losesOnlyAPlace(err) {
		c.tokens.forget(tenant, latest, result.Err)
		return c.readOnce(ctx, tenant, after, request)
	}
	if cutOff(err) {
		c.forgetUndone(ctx, tenant, writes[:len(writes)-1], result, request)
		c.tokens.forget(tenant, latest, result.Err)
	}
	if !served(err) {
		return nil, err
	}
	// Any other write that is in force there comes before that one, so the answer shows it. Ask whether each is.
	for i, earlier := range writes[:len(writes)-1] {
		fate := c.askAgain(ctx, result, took, request(earlier.token))
		if ofDeletedTenant(fate) || earlier.losesOnlyAPlace(fate) {
			fate = nil
		}
		if served(fate) || cutOff(fate) {
			c.tokens.forget(tenant, earlier, nil)
		}
		if cutOff(fate) {
			c.forgetUndone(ctx, tenant, writes[i+1:len(writes)-1], result, request)
		}
		if !served(fate) {
			return nil, fate
		}
	}
	return result.Response, err
}

// forgetUndone drops those of the writes that are cut off. The read is about to report another such write, and one
// failover is reported once.
func (c *Client) forgetUndone(
	ctx context.Context, tenant string, writes []write, first Result, request func(after string) *pb.Request,
) {
	for _, w := range writes {
		if cutOff(c.askAgain(ctx, first, 0, request(w.token))) {
			c.tokens.forget(tenant, w, nil)
		}
	}
}

// askAgain makes a read where another was answered, and returns its error. Only that region's word shows that a write
// is in force in that answer: a deposed region still serves a write that the survivor has stranded. A gateway or a node
// may pass either read on, so it is not enough to send both to the same place.
//
// That region may have died since, or be out of this client's reach. So the question gets only a little time, and if
// it brings no word on the write, the read counts as split. It then begins again, wherever it can be answered.
func (c *Client) askAgain(ctx context.Context, first Result, took time.Duration, request *pb.Request) error {
	by, ways := first.answerer(), []pb.Region{first.Region}
	if by != first.Region && c.pin == 0 && c.region(by) != nil {
		ways = append(ways, by)
	}
	why := "the other region answered"
	for _, via := range ways {
		soon, cancel := context.WithTimeout(ctx, askAgainTime+2*took)
		result, err := c.do(soon, Call{Request: request, Prefer: by, Pinned: true, via: via})
		cancel()
		switch {
		case served(err) && result.answerer() != by:
		case served(err) || cutOff(err) || ofDeletedTenant(err) || ctx.Err() != nil:
			return err
		default:
			why = err.Error()
		}
	}
	return splitReadError{pb.Errorf(pb.Code_CODE_UNAVAILABLE,
		"%s answered the read, but could not be asked about this client's earlier writes (%s); try again",
		by.Name(), why)}
}

// askAgainTime is what such a question has beyond twice the time of the first read, whose answer was as large.
const askAgainTime = 2 * time.Second

// splitReadError says that the parts of one read were answered by different regions.
type splitReadError struct{ error }

func (e splitReadError) Unwrap() error { return e.error }

// splitReadPause is left before such a read is made again. It succeeds once its region has caught up.
const splitReadPause = 250 * time.Millisecond

// untilOneRegionAnswers repeats a read that was split, for as long as any call is retried.
func untilOneRegionAnswers[T any](ctx context.Context, read func() (T, error)) (T, error) {
	deadline, has := ctx.Deadline()
	if !has {
		deadline = time.Now().Add(limits.CallTimeout)
	}
	for {
		answer, err := read()
		if _, split := errors.AsType[splitReadError](err); !split || time.Until(deadline) < 2*splitReadPause {
			return answer, err
		}
		sleep(ctx, jitter(splitReadPause))
	}
}

func (r Result) answerer() pb.Region { return cmp.Or(r.AnsweredBy, r.Region) }

func served(err error) bool { return err == nil || Code(err) == pb.Code_CODE_NOT_FOUND }

func cutOff(err error) bool {
	return Code(err) == pb.Code_CODE_STRANDED || Code(err) == pb.Code_CODE_LOST
}
