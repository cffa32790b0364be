package verify

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/node/api"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const adminToken = "the admin's token"

// scripted is a region of one node, with one tenant. It says that it has caught up, whatever it holds.
type scripted struct {
	address string
	// Its digest and its description show these. Its lists show write 2, as answeredBy has it.
	seq        uint64
	maxBytes   *uint64
	answeredBy pb.Region
	// settings is the digest of that table.
	settings string
	// rows is the digest of the tenant's index rows, which changes at each scan if they are being built.
	rows     string
	building bool
	scans    atomic.Int64
	indexes  []*pb.Index
	// neighbour gives its digest a second tenant, whose creation is in flight.
	neighbour         bool
	differingReplicas []string
	// Its directory has a replica that cannot be read, the first so many times that it is compared.
	unreadFor int64
	compared  atomic.Int64
	// It says that the link is down the first so many times that it is asked.
	linkDownFor int64
	asked       atomic.Int64
	// It refuses its shard's comparison the first so many times, and names this leader of the shard.
	refusesFor int64
	refused    atomic.Int64
	leader     string
}

func (*scripted) Soon(f func())                              { go f() }
func (*scripted) Ready() bool                                { return true }
func (*scripted) Avoided() bool                              { return false }
func (*scripted) CutOff() bool                               { return false }
func (*scripted) Behind() []uint32                           { return nil }
func (*scripted) Credential([32]byte) (*pb.Credential, bool) { return nil, true }

func (s *scripted) Submit(_ string, requests []*pb.Request, reply func(*pb.Response)) {
	for _, request := range requests {
		response := &pb.Response{Id: request.Id}
		tenant := &pb.Tenant{Name: "acme", Home: pb.East, Owner: pb.East, Epoch: 1, Seq: s.seq, MaxBytes: s.maxBytes}
		switch request.Body.(type) {
		case *pb.Request_Routes:
			response.Body = &pb.Response_Routes{Routes: &pb.RoutesResponse{Nodes: []*pb.RouteNode{{Grpc: s.address}}, Shards: []*pb.Route{{Copies: []uint32{0}}}}}
		case *pb.Request_Status:
			response.Body = &pb.Response_Status{Status: &pb.StatusResponse{ShardCount: 1, Link: &pb.Link{Up: s.asked.Add(1) > s.linkDownFor}}}
			response.GetStatus().Shards = []*pb.ShardStatus{{Leader: s.leader}}
		case *pb.Request_Digest:
			if request.GetDigest().Shard != nil && request.GetDigest().Replicas && s.refused.Add(1) <= s.refusesFor {
				response.Body = &pb.Response_Error{Error: pb.Errorf(pb.Code_CODE_FENCED, "on cue")} // The client does not hold it.
				break
			}
			response.Body = &pb.Response_Digest{Digest: &pb.DigestResponse{ByTenant: []*pb.TenantDigest{{Tenant: tenant}}}}
			s.describeTenants(response.GetDigest())
			response.GetDigest().Tables = []*pb.TableDigest{{Table: "settings", Digest: s.settings}}
			if request.GetDigest().Replicas {
				response.GetDigest().DifferingReplicas = s.differingReplicas
			}
			if request.GetDigest().Shard == nil && s.compared.Add(1) <= s.unreadFor {
				response.GetDigest().UnreadReplicas = []string{"west-2"}
			}
		case *pb.Request_GetTenant:
			tenant.Indexes = s.indexes
			response.Body = &pb.Response_Tenant{Tenant: tenant}
		case *pb.Request_Snapshot:
			response.Body = &pb.Response_Snapshot{Snapshot: &pb.SnapshotResponse{Epoch: 1, Seq: 2}}
		case *pb.Request_List:
			response.Body, response.AnsweredBy = &pb.Response_List{List: &pb.ListResponse{Epoch: 1, Seq: 2}}, s.answeredBy
		}
		reply(response)
	}
}

func (s *scripted) describeTenants(digest *pb.DigestResponse) {
	acme, rows := digest.ByTenant[0], s.rows
	if s.building {
		rows = fmt.Sprint(s.scans.Add(1))
	}
	acme.Tables = []*pb.TableDigest{{Table: "tenants", Digest: fmt.Sprint(s.seq)}}
	if rows != "" {
		acme.Tenant.IndexBytes = uint64(len(rows))
		acme.Tables = append(acme.Tables, &pb.TableDigest{Table: "index_rows", Digest: rows})
	}
	if s.neighbour {
		digest.ByTenant = append(digest.ByTenant, &pb.TenantDigest{Tenant: &pb.Tenant{Name: "neighbour", Epoch: 1}})
	}
}

func (s *scripted) start(t *testing.T) []string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s.address = listener.Addr().String()
	server := api.New(api.Config{Backend: s, AdminToken: adminToken, MemoryBytes: 1 << 30, Registry: prometheus.NewRegistry(), Log: slog.Default()})
	go server.ServeGRPCOn(listener)
	t.Cleanup(func() {
		now, cancel := context.WithCancel(context.Background())
		cancel()
		server.Shutdown(now)
	})
	return []string{s.address}
}

func TestASecondLookClearsOnlyATenantThatIsAlike(t *testing.T) {
	for name, c := range map[string]struct {
		west *scripted
		want string
	}{
		"a write was in flight":     {&scripted{seq: 1}, ""},
		"west has just started":     {&scripted{seq: 1, linkDownFor: 2}, ""},
		"the link stays down":       {&scripted{seq: 1, linkDownFor: 1000}, "west"},
		"east answers west's reads": {&scripted{seq: 1, answeredBy: pb.East}, "west passes its reads on"},
		"only a table differs":      {&scripted{seq: 2, settings: "other"}, "tables of shard 0 differ: settings"},
		"only a follower differs":   {&scripted{seq: 2, differingReplicas: []string{"west-1"}}, "on west-1 differs"},
		"an index's rows differ":    {&scripted{seq: 2, rows: "other", neighbour: true}, "these tables differ: index_rows"},
		"an index is being built":   {&scripted{seq: 2, building: true}, ""},
		"a busy one has an index":   {&scripted{seq: 1, indexes: []*pb.Index{{Name: "x"}}}, "its indexes differ"},
		"the quotas differ":         {&scripted{seq: 2, maxBytes: new(uint64(0))}, "east has no quota; west has a quota of 0 bytes"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := against(t, c.west)
			if found := report.Differences; (len(found) == 0) != (c.want == "") || len(found) > 0 && !strings.Contains(found[0].What, c.want) {
				t.Errorf("the differences are %q, want %q", found, c.want)
			}
		})
	}
}

func TestATenantThatIsBeingWrittenIsCounted(t *testing.T) {
	if report := against(t, &scripted{seq: 1}); report.Busy != 1 || report.Verdict() != nil {
		t.Errorf("the report is %+v, want one busy tenant and no difference", report)
	}
}

func against(t *testing.T, west *scripted) *Report {
	report, err := tryAgainst(t, west)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func tryAgainst(t *testing.T, west *scripted) (*Report, error) {
	cluster, err := client.New(client.Config{East: (&scripted{seq: 2, leader: "east-0"}).start(t), West: west.start(t), Token: adminToken})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	return Regions(t.Context(), cluster, func(int, int) {})
}

func TestAReplicaThatStaysUnreadIsNoSuccess(t *testing.T) {
	t.Parallel()
	if err := against(t, &scripted{seq: 2, unreadFor: 1}).Verdict(); err != nil {
		t.Errorf("a replica that was read at the second look: %v", err)
	}
	if report := against(t, &scripted{seq: 2, unreadFor: 1000}); report.Verdict() == nil {
		t.Errorf("this passes for success: %+v", report)
	}
}

func TestABusyShardIsTriedAgainAndCountedOnce(t *testing.T) {
	t.Parallel()
	report := against(t, &scripted{seq: 2, leader: "west-0", refusesFor: looks + 1})
	if report.Verdict() != nil || report.Tenants != 1 {
		t.Errorf("the report is %+v", report)
	}
}

func TestAShardWithNoLeaderEndsTheComparison(t *testing.T) {
	t.Parallel()
	if report, err := tryAgainst(t, &scripted{seq: 2, refusesFor: 1000}); !errors.Is(err, client.ErrFenced) {
		t.Errorf("got %+v, %v", report, err)
	}
}
