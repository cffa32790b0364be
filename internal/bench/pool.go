package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/gammazero/deque"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// A pool has room for its part's requests of poolTime, and leastPool connections in any case. A request that finds
	// them all busy waits, and that counts in its latency. If quiet parts had large pools too, one stall would fill the
	// gateway with their connections.
	poolTime   = 30 * time.Millisecond
	leastPool  = 256
	mostQueued = 1 << 14
	// A call that has waited until less than leastTimeLeft remains is not sent. It would time out and take its
	// connection with it, and a pool that had once fallen behind would spend all its time on opening new ones.
	leastTimeLeft = answerTimeout / 10
)

var errNoConnection = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no connection to the gateway was free in time")

// pool is the connections to one gateway. Each belongs to a goroutine.
type pool struct {
	ctx            context.Context
	address, token string
	security       *tls.Config
	most           int // connections

	mu sync.Mutex
	// idle has the inboxes of the connections that wait for a call. The one that was used last goes first, while its
	// memory is still in the caches.
	idle     []chan httpCall
	queued   deque.Deque[httpCall]
	size     int
	dialling bool
}

func newPool(ctx context.Context, url, token string, security *tls.Config, rate float64) *pool {
	_, address, _ := strings.Cut(url, "://")
	p := &pool{
		ctx: ctx, address: address, token: token, security: security, most: max(leastPool, int(rate*poolTime.Seconds())),
	}
	context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, inbox := range p.idle {
			close(inbox)
		}
		p.idle = nil
	})
	return p
}

func (p *pool) send(call httpCall) {
	if !p.accept(call) {
		call.Done(client.Result{Region: call.Prefer, Err: errNoConnection})
	}
}

func (p *pool) accept(call httpCall) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch last := len(p.idle) - 1; {
	case last >= 0:
		p.idle[last] <- call
		p.idle = p.idle[:last]
	case p.queued.Len() < mostQueued:
		p.queued.PushBack(call)
		p.grow()
	default:
		return false
	}
	return true
}

// next waits for a connection's next call. It reports false once the pool is closed.
func (p *pool) next(inbox chan httpCall) (call httpCall, open bool) {
	p.mu.Lock()
	switch {
	case p.ctx.Err() != nil:
		close(inbox)
	case p.queued.Len() > 0:
		inbox <- p.queued.PopFront()
	default:
		p.idle = append(p.idle, inbox)
	}
	p.mu.Unlock()
	call, open = <-inbox
	return call, open
}

// grow opens one connection at a time, for as long as calls wait. If each of them opened its own, a stall of a tenth of
// a second would start thousands, and the kernel's search for free ports would then take the whole machine. The lock is
// held.
func (p *pool) grow() {
	if p.queued.Len() > 0 && p.size < p.most && !p.dialling && p.ctx.Err() == nil {
		p.size, p.dialling = p.size+1, true
		go p.serve()
	}
}

// change makes one under the lock, after which the pool may be able to grow.
func (p *pool) change(apply func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	apply()
	p.grow()
}

func (p *pool) dial() (net.Conn, error) {
	ctx, cancel := context.WithTimeout(p.ctx, answerTimeout)
	defer cancel()
	conn, err := dialQuietly(ctx, 0, p.address)
	if err != nil || p.security == nil {
		return conn, err
	}
	security := p.security.Clone()
	security.ServerName, _, _ = net.SplitHostPort(p.address) // which has just been dialled
	secured := tls.Client(conn, security)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secured, nil
}

// serve makes calls on a new connection until it fails. If it cannot be opened, one call fails for that.
func (p *pool) serve() {
	defer p.change(func() { p.size-- })
	conn, err := p.dial()
	if err != nil {
		p.failOne()
		return
	}
	defer conn.Close()
	p.change(func() { p.dialling = false })
	c, inbox := &httpConnection{pool: p, conn: conn, reader: bufio.NewReaderSize(conn, 16<<10)}, make(chan httpCall, 1)
	// The gateway closes a connection that has sent nothing much sooner than one that is idle between requests.
	for usableUntil := time.Now().Add(limits.HeaderTime / 2); ; {
		call, open := p.next(inbox)
		result, now := client.Result{Region: call.Prefer, Attempts: 1}, time.Now()
		switch {
		case !open:
			return
		case call.deadline.Sub(now) < leastTimeLeft:
			result.Err = errNoConnection
		case now.After(usableUntil): // The gateway may be about to close it.
			p.send(call)
			return
		default:
			if failure := c.exchange(call, &result); failure != nil {
				result.Response, result.Err = nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%v", failure)
				result.Err.OutcomeUnknown = call.Request.Writes()
				call.Done(result)
				return
			}
			usableUntil = now.Add(limits.IdleTime / 2)
		}
		call.Done(result)
	}
}

// failOne ends a dial that failed, and with it the call that has waited longest.
func (p *pool) failOne() {
	var call httpCall
	p.change(func() {
		p.dialling = false
		if p.queued.Len() > 0 {
			call = p.queued.PopFront()
		}
	})
	if call.Done != nil {
		call.Done(client.Result{Region: call.Prefer, Attempts: 1, Err: errNoConnection})
	}
}
