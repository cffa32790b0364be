package client_test

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/node/api"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const adminToken = "the admin's token"

// actor is a node's real API in front of a script, which gives on cue the answers that a real
// cluster gives only in rare moments. A script that returns nil never answers.
type actor struct {
	address   string
	server    *api.Server
	stop      func()
	routes    *pb.RoutesResponse
	frozen    atomic.Bool // nothing that it writes arrives
	cutOff    atomic.Bool // from the other nodes
	rehearses atomic.Bool // it is of another cluster
	// What its answers about routes say of its region.
	catchingUp, leaseless atomic.Bool
	behind                atomic.Bool // in the one shard

	mu      sync.Mutex
	script  func(*pb.Request) *pb.Response
	seen    []*pb.Request
	batches int
}

// stage starts a region of three actors that hold its one shard, the first as leader.
func stage(t testing.TB, script func(*pb.Request) *pb.Response) []*actor {
	return stageWith(t, &pb.Route{Copies: []uint32{0, 1, 2}}, script)
}

func stageWith(t testing.TB, route *pb.Route, script func(*pb.Request) *pb.Response) []*actor {
	routes := &pb.RoutesResponse{Shards: []*pb.Route{route}}
	var actors []*actor
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		a := &actor{address: listener.Addr().String(), routes: routes, script: script}
		a.server = api.New(api.Config{
			Backend: a, Cluster: a.cluster, AdminToken: adminToken, MemoryBytes: 1 << 30,
			Registry: prometheus.NewRegistry(), Log: slog.Default(),
		})
		go a.server.ServeGRPCOn(freezable{listener, &a.frozen})
		a.stop = sync.OnceFunc(func() {
			now, cancel := context.WithCancel(context.Background())
			cancel()
			a.server.Shutdown(now)
		})
		t.Cleanup(a.stop)
		actors, routes.Nodes = append(actors, a), append(routes.Nodes, &pb.RouteNode{Grpc: a.address})
	}
	return actors
}

// stageOneReplica is stage for a test that counts reads. With more replicas, a stall of this machine has one sent twice.
func stageOneReplica(t testing.TB, script func(*pb.Request) *pb.Response) []*actor {
	return stageWith(t, &pb.Route{Copies: []uint32{0}}, script)
}

func (a *actor) Soon(f func())                              { go f() }
func (a *actor) Ready() bool                                { return true }
func (a *actor) Avoided() bool                              { return false }
func (a *actor) CutOff() bool                               { return a.cutOff.Load() }
func (a *actor) Credential([32]byte) (*pb.Credential, bool) { return nil, true }

func (a *actor) cluster() string {
	if a.rehearses.Load() {
		return "drill"
	}
	return "real"
}

func (a *actor) Behind() []uint32 {
	if a.behind.Load() {
		return []uint32{0}
	}
	return nil
}

func (a *actor) Submit(_ string, requests []*pb.Request, reply func(*pb.Response)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.batches++
	for _, request := range requests {
		routes := &pb.RoutesResponse{Nodes: a.routes.Nodes, Shards: a.routes.Shards, CatchingUp: a.catchingUp.Load()}
		response := &pb.Response{Body: &pb.Response_Routes{Routes: routes}, Unconfirmed: a.leaseless.Load()}
		if request.GetRoutes() == nil {
			a.seen = append(a.seen, request)
			response = a.script(request)
		}
		if response != nil {
			response.Id = request.Id
			reply(response)
		}
	}
}

func (a *actor) play(script func(*pb.Request) *pb.Response) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.script = script
}

// drain begins a planned stop of each actor.
func drain(actors []*actor) {
	for _, a := range actors {
		a.server.Drain(0)
	}
}

// seen returns the requests that reached the actors, but for routes, and forgets them.
func seen(actors ...*actor) (requests []*pb.Request) {
	for _, a := range actors {
		a.mu.Lock()
		requests, a.seen = append(requests, a.seen...), nil
		a.mu.Unlock()
	}
	return requests
}

type freezable struct {
	net.Listener
	frozen *atomic.Bool
}

func (l freezable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return freezableConn{conn, l.frozen}, err
}

type freezableConn struct {
	net.Conn
	frozen *atomic.Bool
}

func (c freezableConn) Write(p []byte) (int, error) {
	if c.frozen.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// echo saves every write, and answers a read with its key.
func echo(r *pb.Request) *pb.Response {
	if r.GetCommit() != nil {
		return saved("token", 1, 1)
	}
	return &pb.Response{Body: &pb.Response_Get{Get: &pb.GetResponse{Value: []byte(r.GetGet().GetKey())}}}
}

func saved(token string, epoch, seq uint64) *pb.Response {
	return &pb.Response{Body: &pb.Response_Commit{Commit: &pb.CommitResponse{Token: token, Epoch: epoch, Seq: seq}}}
}

func refusing(code pb.Code) func(*pb.Request) *pb.Response {
	return func(*pb.Request) *pb.Response { return pb.Errorf(code, "on cue").Response() }
}

// connect gives a client only the last node of each region, and returns once it has found East's leader.
func connect(t testing.TB, east, west []*actor) *client.Client {
	config := client.Config{East: []string{east[2].address}, Token: adminToken}
	if west != nil {
		config.West = []string{west[2].address}
	}
	c := open(t, config)
	for len(seen(east[0])) == 0 {
		result := send(c, client.Call{Request: write(), Once: true, Pinned: true})
		if result.Attempts == 0 {
			t.Fatal(result.Err)
		}
	}
	seen(east...)
	return c
}

func open(t testing.TB, config client.Config) *client.Client {
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c
}

func write() *pb.Request {
	return &pb.Request{Body: &pb.Request_Commit{Commit: &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "k", Value: []byte("1")}}}}}
}

func read(key string) *pb.Request {
	return &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: "acme", Key: key}}}
}

func send(c *client.Client, call client.Call) client.Result {
	ended := make(chan client.Result, 1)
	call.Done = func(r client.Result) { ended <- r }
	c.Send(call)
	return <-ended
}
