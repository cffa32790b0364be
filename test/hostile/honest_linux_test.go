package hostile

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// fleet is an application's many processes, all of which use one node.
type fleet struct {
	*assault
	t *testing.T
}

// bookCrowd gives the cluster and the callers in this process cores of their own.
func bookCrowd(t *testing.T) {
	harness.PlainBinary(t) // while every core may build it
	harness.Flood(t, harness.BookAhead(t, 3, 3)[1])
}

// TestHonestCallersAreNotTakenForAttackers demands that none of them is refused or has its connection closed.
func TestHonestCallersAreNotTakenForAttackers(t *testing.T) {
	bookCrowd(t)
	cluster := harness.Start(t, local.Options{Binary: harness.PlainBinary(t), Shards: shards, Memory: fmt.Sprint(budgetMiB, "MiB")})
	token, err := cluster.Client().CreateCredential(t.Context(), "shop", "application", "")
	cluster.Must(err)
	_, err = cluster.Client().CreateTenant(t.Context(), "acme", pb.East)
	cluster.Must(err)
	s := &siege{Cluster: cluster, tokens: map[string]string{"shop": token}}
	s.targets = append(s.targets, cluster.Node("east-0"))
	harness.Eventually(t, "the token is known", func() error {
		return cluster.Do("east-0", "PUT", "/v1/tenants/acme/records/k", "1", "Authorization", "Bearer "+token).OK()
	})
	for name, use := range map[string]func(fleet){
		"400 Go clients":                 fleet.manyClients,
		"a pool of 600 HTTP connections": fleet.pool,
		"a pool that is slow to speak":   fleet.slowPool,
		"large writes and reads at once": fleet.briefExcess,
		"clients stalled in mid-frame":   fleet.stalledClients,
		"1,000 strangers beside clients": fleet.strangersBesideClients,
	} {
		t.Run(name, func(t *testing.T) {
			ctx, stop := context.WithTimeout(t.Context(), harness.Timeout)
			f := fleet{&assault{siege: s, ctx: ctx}, t}
			defer f.attackers.Wait()
			defer stop()
			use(f)
		})
	}
}

var evictedLine = regexp.MustCompile(`\nhomeport_connections_evicted_total (\d+)`)

func (f fleet) evictions() int {
	return must(strconv.Atoi(evictedLine.FindStringSubmatch(f.Do("east-0", "GET", "/metrics", "").Body)[1]))
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// together runs so many callers at once, and reports the first failure of each.
func (f fleet) together(callers int, call func(i int) error) {
	var all sync.WaitGroup
	failures := make(chan error, callers)
	for i := range callers {
		all.Go(func() {
			if err := call(i); err != nil {
				failures <- err
			}
		})
	}
	if all.Wait(); len(failures) > 0 {
		f.t.Errorf("%d of %d callers failed, the first with: %v", len(failures), callers, <-failures)
	}
}

func (f fleet) clients(count int) (clients []*client.Client) {
	for range count {
		c := must(client.New(client.Config{East: []string{f.targets[0].GRPC}, Token: f.tokens["shop"]}))
		f.t.Cleanup(func() { _ = c.Close() })
		clients = append(clients, c.In(pb.East))
	}
	return clients
}

func (f fleet) manyClients() {
	before, clients := f.evictions(), f.clients(400)
	for range 3 {
		f.together(len(clients), func(i int) error {
			_, err := clients[i].Get(f.ctx, "acme", "k")
			return err
		})
	}
	if evicted := f.evictions() - before; evicted > 0 {
		f.t.Errorf("%d connections were closed", evicted)
	}
}

// openPool returns a function that puts a document on each of so many connections, none of which is ever replaced.
func (f fleet) openPool(size int) (put func(document string)) {
	conns := make([]net.Conn, size)
	return func(document string) {
		f.together(size, func(i int) error {
			if conns[i] == nil {
				conns[i] = f.connect(f.targets[0].HTTP)
			}
			request := head("PUT", fmt.Sprint("/v1/tenants/acme/records/", i), f.tokens["shop"])
			if _, err := fmt.Fprintf(conns[i], "%sContent-Length: %d\r\n\r\n%s", request, len(document), document); err != nil {
				return err
			}
			response, err := http.ReadResponse(bufio.NewReader(conns[i]), nil)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			return harness.Answer{Status: response.StatusCode, Body: string(body), Err: err}.OK()
		})
	}
}

func (f fleet) pool() {
	put := f.openPool(600)
	for range 3 {
		put(strconv.Quote(strings.Repeat("x", 3500)))
	}
}

// slowPool is late with its first requests, as a process is that has hundreds of TLS handshakes to make at once.
func (f fleet) slowPool() {
	f.together(600, func(int) error {
		conn := f.connect(f.targets[0].HTTP)
		time.Sleep(700 * time.Millisecond)
		return askRoutes(conn, f.tokens["shop"])
	})
}

func (f fleet) strangersBesideClients() {
	conns, before := make([]net.Conn, 250), f.evictions()
	ping := func(i int) error {
		if conns[i] == nil {
			conns[i] = f.connect(f.targets[0].GRPC)
			must(conns[i].Write(hello(f.tokens["shop"])))
		}
		_, _ = conns[i].Write(frames.Wrap(nil, false))
		_, err := frames.Read(conns[i], new([]byte), limits.MessageBytes)
		return err
	}
	f.together(len(conns), ping)
	preface, headers := calls(0, "", "", 0, nil), endlessHeadersFromStrangers()
	// More come for as long as the node has room for them, so that it must close some connections.
	for strangers := 500; f.evictions() < before+500 && f.ctx.Err() == nil; strangers = 10 {
		for range strangers {
			f.attackers.Go(func() { f.hold(f.targets[0].GRPC, preface) })
			f.attackers.Go(func() { f.hold(f.targets[0].HTTP, headers) })
		}
		time.Sleep(pause)
	}
	f.together(len(conns), ping)
}

func (f fleet) briefExcess() {
	document, authorization := string(largeDocument()), []string{"Authorization", "Bearer " + f.tokens["shop"]}
	f.together(16, func(i int) error {
		return f.Do("east-0", "PUT", fmt.Sprint("/v1/tenants/acme/records/large-", i), document, authorization...).OK()
	})
	f.together(16, func(i int) error {
		return f.Do("east-0", "GET", fmt.Sprint("/v1/tenants/acme/records/large-", i), "", authorization...).OK()
	})
	var ops []string
	large := commit("acme")
	for i := range 4 {
		ops = append(ops, fmt.Sprintf(`{"put":"large-%d","value":%s}`, i, document))
		large.GetCommit().Ops = append(large.GetCommit().Ops, &pb.Op{Key: fmt.Sprint("large-", i), Value: largeDocument()})
	}
	f.together(4, func(int) error {
		return f.Do("east-0", "POST", "/v1/tenants/acme/commits", `{"ops":[`+strings.Join(ops, ",")+`]}`, authorization...).OK()
	})
	clients := f.clients(4)
	f.together(len(clients), func(i int) error { return once(clients[i], large.CloneVT()) })
}

// stalledClients leaves its frames unfinished for longer than the Go client waits for a silent node.
func (f fleet) stalledClients() {
	wire := append(hello(f.tokens["shop"]), frames.Wrap(make([]byte, limits.BatchBytes), false)[:100<<10]...)
	for range 4 {
		must(f.connect(f.targets[0].GRPC).Write(wire))
	}
	conn := f.connect(f.targets[0].GRPC)
	must(conn.Write(hello(f.tokens["shop"])))
	f.Must(conn.SetDeadline(time.Now().Add(limits.TransferTime / 2)))
	puts := frames.Wrap(batch(100, commit("acme", &pb.Op{Key: "k", Value: []byte(strconv.Quote(strings.Repeat("x", 1000)))})), false)
	for range 20 {
		must(conn.Write(puts))
		for answers := 0; answers < 100; {
			var frame []byte
			var answered pb.ResponseBatch
			if _, err := frames.Read(conn, &frame, limits.MessageBytes); err != nil {
				f.t.Fatalf("small puts waited for the stalled clients to be dropped: %v", err)
			}
			f.Must(answered.UnmarshalVT(frame))
			answers += len(answered.Responses)
		}
	}
}
