// Package link stands in for the network between a local cluster's sites. It is an HTTP CONNECT
// proxy that delays what it carries, and that can be cut.
//
// A cut is silent, as a dead link is: nothing is reset, new connections hang, and what was on its
// way is held, even the news that its sender has died, and arrives after the heal.
package link

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

// Plan is the network as it should be.
type Plan struct {
	// RTT is the round trip between any two sites. Inside a site there is none.
	RTT time.Duration `json:"rtt"`
	// Mbit is the megabits a second that each direction between two sites carries. Zero is no limit.
	Mbit      int        `json:"mbit"`
	Endpoints []Endpoint `json:"endpoints"`
	Blocks    []Block    `json:"blocks"`
}

// Endpoint is a process, with one of its addresses. The link connects to no other address.
type Endpoint struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"`
}

// Block stops traffic one way. Each end is a process's name or a site's.
type Block struct {
	From string `json:"from"`
	To   string `json:"to"`
}

func (e Endpoint) is(target string) bool { return target == e.Name || target == e.Site }

func (p *Plan) blocks(from, to Endpoint) bool {
	return slices.ContainsFunc(p.Blocks, func(b Block) bool { return from.is(b.From) && to.is(b.To) })
}

type link struct {
	planPath string
	remote   *delay
	wires    sync.Map // by the sites at their ends

	mutex   sync.RWMutex
	plan    *Plan
	changed chan struct{} // closed when the plan is replaced
}

// Serve carries traffic by the plan in a JSON file until ctx ends. Any request other than CONNECT
// makes it read the file again, so whoever may write the file controls the link, and nobody else.
func Serve(ctx context.Context, listener net.Listener, planPath string) (err error) {
	l := &link{planPath: planPath, changed: make(chan struct{})}
	if err := l.reload(); err != nil {
		return err
	}
	l.remote, err = newDelay(l.plan.RTT / 2)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: l, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (l *link) reload() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	content, err := os.ReadFile(l.planPath)
	if err != nil {
		return err
	}
	plan := new(Plan)
	if err := json.Unmarshal(content, plan); err != nil {
		return err
	}
	close(l.changed)
	l.plan, l.changed = plan, make(chan struct{})
	return nil
}

func (l *link) current() (*Plan, <-chan struct{}) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.plan, l.changed
}

func (l *link) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodConnect {
		if err := l.reload(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
		return
	}
	plan, _ := l.current()
	from := slices.IndexFunc(plan.Endpoints, func(e Endpoint) bool { return e.Name == r.Header.Get("From") })
	to := slices.IndexFunc(plan.Endpoints, func(e Endpoint) bool { return e.Address == r.Host })
	if from < 0 || to < 0 {
		http.Error(w, "not a process of this cluster", http.StatusForbidden)
		return
	}
	l.connect(r.Context(), w, l.path(plan.Endpoints[from], plan.Endpoints[to]),
		l.path(plan.Endpoints[to], plan.Endpoints[from]))
}

// connect takes a round trip, as TCP's handshake does, and then joins the two ends.
func (l *link) connect(ctx context.Context, w http.ResponseWriter, out, back *path) {
	if !out.cross(ctx) {
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", out.to.Address)
	if err != nil {
		if back.cross(ctx) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		}
		return
	}
	defer target.Close()
	if !back.cross(ctx) {
		return
	}
	source, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer source.Close()
	if _, err := io.WriteString(source, "HTTP/1.1 200 OK\r\n\r\n"); err != nil {
		return
	}
	var both sync.WaitGroup
	both.Go(func() { out.carry(source, target) })
	both.Go(func() { back.carry(target, source) })
	both.Wait()
}
