package process

import (
	"bytes"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/machine"
)

// subject is a process that keeps what it receives and what it logs.
type subject struct {
	*Process
	inbox chan received
	close func()
	last  func()

	logMutex sync.Mutex
	log      bytes.Buffer
}

type received struct {
	from machine.Sender
	body []byte
}

func start(t testing.TB, name string, site machine.Site, changes ...func(*Config)) *subject {
	t.Helper()
	s := &subject{inbox: make(chan received, 100_000), last: func() {}}
	c := Config{Cluster: "test", Shards: 8, Name: name, Peer: machine.Peer{Site: site, Address: "127.0.0.1:0"}, Log: slog.New(slog.NewTextHandler(s, nil))}
	for _, change := range changes {
		change(&c)
	}
	var err error
	c.Listener, err = net.Listen("tcp", c.Peer.Address)
	must(t, err)
	c.Peer.Address = c.Listener.Addr().String()
	s.Process, err = Start(c)
	must(t, err)
	s.close = sync.OnceFunc(func() { s.Close(s.last) })
	t.Cleanup(s.close)
	s.Call(func() {
		for topic := range topicNames {
			s.Handle(machine.Topic(topic), func(from machine.Sender, body []byte) { s.inbox <- received{from, body} })
		}
	})
	return s
}

func (s *subject) Write(p []byte) (int, error) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	return s.log.Write(p)
}

func (s *subject) logged(text string) bool {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	return strings.Contains(s.log.String(), text)
}

func (s *subject) send(to machine.Peer, topic machine.Topic, body string) {
	s.Call(func() { s.Send(to, topic, []byte(body)) })
}

func (s *subject) next(t testing.TB) received {
	t.Helper()
	select {
	case r := <-s.inbox:
		return r
	case <-time.After(timeout):
		t.Fatalf("%s received nothing", s.self.Name)
		return received{}
	}
}

// reach sends until a message arrives, and leaves none on its way.
func (s *subject) reach(t testing.TB, to *subject, topic machine.Topic) {
	t.Helper()
	eventually(t, "a message arrives", func() bool {
		s.send(to.self.Peer, topic, "again")
		return len(to.inbox) > 0
	})
	s.send(to.self.Peer, topic, "last")
	for string(to.next(t).body) != "last" {
	}
}

const timeout = 30 * time.Second

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never happened that %s", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func value(metric prometheus.Metric) float64 {
	var m dto.Metric
	_ = metric.Write(&m)
	return m.GetCounter().GetValue() + m.GetGauge().GetValue()
}

// authority returns a way to give a process keys: for its own identity, unless forge changes that.
func authority(t testing.TB) func(forge ...func(*certs.Identity)) func(*Config) {
	a, err := certs.OpenAuthority(t.TempDir())
	must(t, err)
	return func(forge ...func(*certs.Identity)) func(*Config) {
		return func(c *Config) {
			id := certs.Identity{Cluster: c.Cluster, Site: c.Peer.Site, Name: c.Name}
			for _, f := range forge {
				f(&id)
			}
			dir, err := a.Issue(id)
			must(t, err)
			c.Keys, err = certs.Load(dir)
			must(t, err)
		}
	}
}
