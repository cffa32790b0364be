package gateway

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

type cluster struct {
	*harness.Cluster
	t *testing.T
}

func start(t *testing.T, options local.Options) cluster {
	options.Gateways = true
	return cluster{harness.Start(t, options), t}
}

// shop is a tenant of East's, and the header with a token of its own.
type shop struct {
	name   string
	bearer []string
}

func (s shop) record(key string) string { return "/v1/tenants/" + s.name + "/records/" + key }

// shop makes one, or gives it a new secret, and returns once every node knows it.
func (c cluster) shop(name string) shop {
	c.Must(c.Do("east-0", "PUT", "/v1/tenants/"+name, `{"home": "east"}`).OK())
	var made struct{ Secret string }
	c.Must(c.Do("east-0", "PUT", "/v1/credentials/"+name, `{"role": "tenant", "tenant": "`+name+`"}`).JSON(&made))
	s := shop{name, []string{"Authorization", "Bearer " + made.Secret}}
	for i := range 6 {
		node := fmt.Sprint([]string{"east-", "west-"}[i%2], i/2)
		harness.Eventually(c.t, node+" knows "+name, func() error { return c.Do(node, "GET", "/v1/tenants/"+name, "", s.bearer...).OK() })
	}
	return s
}

// metric adds up the series of a process whose lines start so.
func (c cluster) metric(process, prefix string) (sum float64) {
	for line := range strings.Lines(c.Do(process, "GET", "/metrics", "").Body) {
		if fields := strings.Fields(line); strings.HasPrefix(line, prefix) {
			value, _ := strconv.ParseFloat(fields[len(fields)-1], 64)
			sum += value
		}
	}
	return sum
}

const gateway = "gateway-east"

func TestCallersShareConnectionsAndNothingElse(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	// The first token that the gateway sees is the one with which it asks for routes.
	first := c.shop("first")
	c.Must(c.Do(gateway, "PUT", first.record("k"), "1", first.bearer...).OK())

	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	repeat := func(who string, status int, request func(i int) harness.Answer) {
		callers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if answer := request(i); answer.Status != status {
					t.Errorf("%s got %v", who, answer)
					return
				}
			}
		})
	}
	for i := range 8 {
		s := c.shop(fmt.Sprint("shop-", i))
		repeat(s.name, 200, func(int) harness.Answer { return c.Do(gateway, "PUT", s.record("k"), "1", s.bearer...) })
		if i == 0 {
			repeat("a nosy neighbour", 403, func(int) harness.Answer { return c.Do(gateway, "GET", first.record("k"), "", s.bearer...) })
			repeat("a stranger", 401, func(i int) harness.Answer {
				return c.Do(gateway, "GET", first.record("k"), "", "Authorization", fmt.Sprint("Bearer guess-", i))
			})
		}
	}

	rotated := c.shop("first")
	c.Must(c.Do(gateway, "PUT", first.record("k"), "2", rotated.bearer...).OK())
	if answer := c.Do(gateway, "PUT", first.record("k"), "3", first.bearer...); answer.Status != 401 {
		t.Errorf("a secret that was rotated away got %v", answer)
	}
	c.Must(c.Do(gateway, "DELETE", "/v1/credentials/first", "").OK())
	if answer := c.Do(gateway, "GET", first.record("k"), "", rotated.bearer...); answer.Status != 401 {
		t.Errorf("a revoked token got %v", answer)
	}
	var operator struct{ Secret string }
	c.Must(c.Do(gateway, "PUT", "/v1/credentials/operator", `{"role": "admin"}`).JSON(&operator))
	profile := func() harness.Answer {
		return c.Do(gateway, "GET", "/debug/pprof/heap", "", "Authorization", "Bearer "+operator.Secret)
	}
	harness.Eventually(t, "an admin gets a profile", func() error { return profile().OK() })
	c.Must(c.Do(gateway, "DELETE", "/v1/credentials/operator", "").OK())
	if answer := profile(); answer.Status != 401 {
		t.Errorf("a revoked admin asked for the gateway's profile, and got %d", answer.Status)
	}
	if streams := c.metric("east-0", "homeport_streams_open"); streams > float64(2*len(gateways)) { // one for small messages, and one for large
		t.Errorf("a node has %v streams from %d gateways", streams, len(gateways))
	}
	if tokens := c.metric(gateway, "homeport_gateway_tokens"); tokens != 9 {
		t.Errorf("the gateway remembers %v tokens, and not those of eight shops and the admin", tokens)
	}
}

func TestAFrozenOrDeadGatewayCostsOnlyItsOwnCallers(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	s := c.shop("acme")
	for _, through := range gateways {
		c.Must(c.Do(through, "PUT", s.record("k"), "1", s.bearer...).OK())
	}
	others := func() {
		for _, through := range []string{"gateway-west", "east-0"} {
			c.Must(c.Do(through, "PUT", s.record("k"), "2", s.bearer...).OK())
		}
	}
	c.Must(c.Pause(gateway))
	// This caller gives up while its write is still in the frozen gateway's socket.
	c.hangUpOn(gateway, s)
	for thaw := time.Now().Add(2 * time.Second); time.Now().Before(thaw); {
		others()
	}
	var before, after struct{ Seq uint64 }
	c.Must(c.Do("east-0", "PUT", s.record("k"), "2").JSON(&before))
	c.Must(c.Resume(gateway))
	c.Must(c.Do(gateway, "PUT", s.record("k"), "3", s.bearer...).OK())
	c.Must(c.Kill(gateway))
	others()
	c.Must(c.Start(gateway))
	c.Must(c.WaitServing(t.Context()))
	c.Must(c.Do(gateway, "PUT", s.record("k"), "4", s.bearer...).JSON(&after))
	if made := after.Seq - before.Seq; made != 4 {
		t.Errorf("%d writes were applied after the freeze, and 4 were wanted", made)
	}
}

func TestEveryKindOfClientIsServedOverTLS(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{TLS: true})
	s := c.shop("acme")
	layout, err := c.Layout()
	c.Must(err)
	security, err := layout.TLS()
	c.Must(err)
	address := layout.Gateways["east"].GRPC

	program, err := client.New(client.Config{East: []string{address}, Token: strings.TrimPrefix(s.bearer[1], "Bearer "), TLS: security})
	c.Must(err)
	defer program.Close()
	const puts = 100
	for range puts {
		_, err = program.Put(t.Context(), s.name, "k", []byte(`"oysters"`))
		c.Must(err)
	}
	if passed := c.metric(gateway, `homeport_requests_total{code="ok",operation="commit"}`); passed != puts {
		t.Errorf("the Go client sent %v of %d puts to the gateway that it was given", passed, puts)
	}

	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(security)))
	c.Must(err)
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", s.bearer[1])
	saved, err := pb.NewHomeportClient(conn).Commit(ctx, &pb.CommitRequest{Tenant: s.name, Ops: []*pb.Op{{Key: "k", Value: []byte(`"mussels"`)}}})
	c.Must(err)
	stream, err := pb.NewHomeportClient(conn).Exchange(ctx)
	c.Must(err)
	c.Must(stream.Send(&pb.RequestBatch{Requests: []*pb.Request{{Id: 7, Body: &pb.Request_Get{Get: &pb.GetRequest{
		Tenant: s.name, Key: "k", After: pb.NilIfEmpty(saved.Token),
	}}}}}))
	batch, err := stream.Recv()
	c.Must(err)
	if read := batch.Responses[0]; read.Id != 7 || string(read.GetGet().GetValue()) != `"mussels"` {
		t.Errorf("a gRPC stream got %v", read)
	}
	if read := c.Do("gateway-west", "GET", s.record("k"), "", "Homeport-After", saved.Token); read.Body != `"mussels"` {
		t.Errorf("HTTPS got %v", read)
	}

	if keys, err := certs.Load(filepath.Join(c.Dir, "certs", gateway)); err == nil {
		t.Errorf("a gateway's certificate would pass for that of %v", keys.Identity)
	}

	// The stream sends nothing more, and the gateway does not see the revocation pass.
	c.Must(c.Do("east-0", "DELETE", "/v1/credentials/"+s.name, "").OK())
	defer time.AfterFunc(time.Minute, func() { _ = conn.Close() }).Stop()
	if _, err := stream.Recv(); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the quiet stream of a revoked token ended with %v", err)
	}
}
