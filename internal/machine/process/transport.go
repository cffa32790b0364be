package process

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
)

const (
	// idlePeriod is how long a route may go unused before it is closed, give or take as much again.
	idlePeriod = time.Minute
	// lingerWait is how long a process that closes waits for its last messages to be written.
	lingerWait = time.Second
	// complaintGap spaces out the log's lines about peers who were refused, since they keep trying.
	complaintGap = 10 * time.Second
	// mostComplaints bounds those lines in one such gap.
	mostComplaints = 16
)

// transport holds the routes to this process's peers, and admits the peers who dial it.
type transport struct {
	config  Config
	self    machine.Sender
	tls     *tls.Config
	loop    *loop
	metrics *metrics

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex      sync.Mutex // taken before any route's
	routes     map[routeKey]*route
	complaints map[string]bool
	complained time.Time
	mismatches map[string]time.Time // when each was last met

	level atomic.Uint32 // see RequireLevel
}

type routeKey struct {
	peer machine.Peer
	lane machine.Lane
}

func newTransport(c Config, l *loop, metrics *metrics) *transport {
	t := &transport{
		config:     c,
		self:       machine.Sender{Peer: c.Peer, Name: c.Name, BootID: rand.Uint64() | 1},
		loop:       l,
		metrics:    metrics,
		routes:     map[routeKey]*route{},
		complaints: map[string]bool{},
		mismatches: map[string]time.Time{},
	}
	if c.Keys != nil {
		t.tls = c.Keys.ForPeers()
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

func (t *transport) Send(to machine.Peer, topic machine.Topic, body []byte) {
	t.send(to, frame{topic: topic, body: body})
}

func (t *transport) SendCopy(to machine.Peer, topic machine.Topic, body []byte) {
	t.send(to, frame{topic: topic, body: body, borrowed: true})
}

func (t *transport) send(to machine.Peer, f frame) {
	switch topic, body := f.topic, f.body; {
	case !topic.Allowed(t.self.Site, to.Site) || len(body) > limits.MessageBytes:
		t.config.Log.Error("dropped a message that may not be sent", "topic", topicName(topic), "to", to.Site.String(), "bytes", len(body))
	case to == t.self.Peer:
		t.loop.post(event{from: &t.self, topic: topic, body: f.kept().body})
	default:
		r := t.route(routeKey{to, topic.Lane()})
		r.send(f)
		// A connection over the link takes three round trips to open, which no client should wait
		// for. So the lanes that clients wait on stay open wherever the mirror has a partner.
		if topic == machine.TopicMirrorBeat && r.current() != nil {
			t.route(routeKey{to, machine.TopicMirror.Lane()}).open()
			t.route(routeKey{to, machine.TopicRemoteWrite.Lane()}).open()
		}
	}
}

// route returns the route for a key, and keeps it from being closed as idle just yet.
func (t *transport) route(key routeKey) *route {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.routes[key]
	if r == nil {
		r = newRoute(t, key)
		t.routes[key] = r
		t.running.Go(r.run)
	}
	r.used.Store(true)
	return r
}

func (t *transport) accept() {
	for {
		socket, err := t.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.complain("cannot accept peers", "", err)
			time.Sleep(dialGap) // out of file descriptors, most likely
			continue
		}
		t.running.Go(func() {
			c := t.newConnection(socket)
			if err := t.admit(c); err != nil {
				c.close()
				host, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
				t.failed(host, err)
				return
			}
			c.receive()
		})
	}
}

// failed reports a handshake that failed for a reason that an operator must mend. Peers that are
// merely away are the directory's to report.
func (t *transport) failed(peer string, err error) {
	if _, ok := errors.AsType[refusal](err); ok {
		t.metrics.refusals.Inc()
		t.noteMismatch(err.Error())
		t.complain("connection refused", peer, err)
	}
}

func (t *transport) complain(message, peer string, err error) {
	t.mutex.Lock()
	if time.Since(t.complained) > complaintGap {
		t.complained = time.Now()
		clear(t.complaints)
	}
	key := peer + err.Error()
	fresh := !t.complaints[key] && len(t.complaints) < mostComplaints
	if fresh {
		t.complaints[key] = true
	}
	t.mutex.Unlock()
	if fresh {
		t.config.Log.Warn(message, "peer", peer, "reason", err.Error())
	}
}

func (t *transport) closeIdle() {
	for clock.Sleep(t.ctx, idlePeriod) {
		t.closeUnused()
	}
}

// closeUnused ends the routes that carried nothing since the last call.
func (t *transport) closeUnused() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, r := range t.routes {
		if !r.used.Swap(false) {
			delete(t.routes, key)
			r.cancel()
		}
	}
}

func (t *transport) stop() {
	_ = t.config.Listener.Close()
	t.mutex.Lock()
	routes := slices.Collect(maps.Values(t.routes))
	t.mutex.Unlock()
	for deadline := time.Now().Add(lingerWait); slices.ContainsFunc(routes, (*route).sending) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	t.cancel()
	t.running.Wait()
}
