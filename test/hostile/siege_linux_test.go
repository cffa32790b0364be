package hostile

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/system/cores"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

const (
	budgetMiB = 512
	mostMiB   = budgetMiB * 5 / 4
	shards    = 8
	// With a fourth node, some requests enter at a node that has no copy of their shard, and are passed on.
	nodes = 4

	// The hog's home is East, where it is attacked from. The visitor's is West, so its writes cross the link.
	hog, visitor = "hog", "visitor"
	largeRecords = limits.OverwrittenBytes / limits.RecordBytes
)

// siege is a cluster whose East is attacked, and the callers who must not suffer for it.
type siege struct {
	*harness.Cluster
	targets []clusterfile.Node
	// tokens has a tenant's own token under its name, and two applications' under "shop" and "importer".
	tokens     map[string]string
	operator   *client.Client
	bystanders *bystandersProcess
}

// largeDocument is as large as a record may be, and hardly compresses.
var largeDocument = sync.OnceValue(func() []byte {
	noise := make([]byte, (limits.RecordBytes-2)/4*3)
	_, _ = rand.Read(noise)
	return []byte(`"` + base64.StdEncoding.EncodeToString(noise) + `"`)
})

func newSiege(t *testing.T) *siege {
	s := besiege(t, false)
	s.fillCaches(t)
	return s
}

// bookFlood gives the cluster, the attackers in this process and the bystanders cores of their own.
func bookFlood(t *testing.T) (forBystanders cores.Set) {
	harness.PlainBinary(t) // while every core may build it
	sets := harness.BookAhead(t, 4, 3, 1)
	harness.Flood(t, sets[1])
	return sets[2]
}

// besiege has the attackers and the bystanders all use East's gateway, or else its nodes.
func besiege(t *testing.T, gateway bool) *siege {
	options := local.Options{Binary: harness.PlainBinary(t), Nodes: nodes, Shards: shards, Memory: fmt.Sprint(budgetMiB, "MiB"), Gateways: gateway}
	forBystanders := bookFlood(t)
	s := &siege{Cluster: harness.Start(t, options), tokens: map[string]string{}}
	s.operator = s.Client().In(pb.East)
	for i := range nodes {
		s.targets = append(s.targets, s.Node(fmt.Sprint("east-", i)))
	}
	if gateway {
		s.targets = slices.Repeat([]clusterfile.Node{s.Node("gateway-east")}, nodes)
	}
	var neighbour string
	for i := 0; neighbour == "" || pb.ShardOf(neighbour, shards) != pb.ShardOf(hog, shards); i++ {
		neighbour = fmt.Sprint("neighbour-", i)
	}
	var err error
	ctx := t.Context()
	for tenant, home := range map[string]pb.Region{hog: pb.East, visitor: pb.West, neighbour: pb.East} {
		_, err = s.operator.CreateTenant(ctx, tenant, home)
		s.Must(err)
		s.tokens[tenant], err = s.operator.CreateCredential(ctx, tenant, "tenant", tenant)
		s.Must(err)
	}
	for _, application := range []string{"shop", "importer"} {
		s.tokens[application], err = s.operator.CreateCredential(ctx, application, "application", "")
		s.Must(err)
	}
	for i := range largeRecords {
		for _, tenant := range []string{hog, visitor} {
			_, err = s.Client().Put(ctx, tenant, fmt.Sprint("large-", i), largeDocument())
			s.Must(err)
		}
	}
	s.bystanders = startBystanders(t, forBystanders, setting{Dir: s.Dir, Targets: s.targets, Neighbour: neighbour, OwnToken: s.tokens[neighbour], ShopToken: s.tokens["shop"]})
	return s
}

// fillCaches writes and reads more than a node can cache. A node that is new would have half of its budget to spare.
func (s *siege) fillCaches(t *testing.T) {
	const workload = `{"name": "fill", "tenants": 500, "records_per_tenant": 250, "value_bytes": {"median": 4000, "p99": 5000, "max": 6000},
		"phases": [{"name": "fill", "seconds": 10, "writes_per_s": 100, "reads_per_s": 60000, "tenant_zipf": 0, "key_zipf": 0}]}`
	path := filepath.Join(t.TempDir(), "fill.json")
	s.Must(os.WriteFile(path, []byte(workload), 0o600))
	bench := exec.CommandContext(t.Context(), harness.PlainBinary(t), "bench", "--cluster", filepath.Join(s.Dir, "cluster.json"),
		"--workload", path, "--other-faults", "overload")
	if output, err := bench.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
}

// once makes one attempt, so that no retry hides a refusal.
func once(c *client.Client, request *pb.Request) error {
	ended := make(chan *pb.Error, 1)
	c.Send(client.Call{Request: request, Once: true, Done: func(r client.Result) { ended <- r.Err }})
	if refusal := <-ended; refusal != nil {
		return refusal
	}
	return nil
}

// assault is one attack under way.
type assault struct {
	*siege
	ctx       context.Context // ends with the attack
	answers   atomic.Int64    // that the attackers were given, other than `overloaded`
	writes    int64           // that the neighbour made
	attackers sync.WaitGroup
}

// withstand runs an attack, and fails the test if a node passes its memory or a bystander is refused.
func (s *siege) withstand(t *testing.T, attack func(*assault)) *assault {
	s.bystanders.prepare(t)
	ctx, stop := context.WithCancel(t.Context())
	a := &assault{siege: s, ctx: ctx}
	defer a.attackers.Wait()
	defer stop()
	s.peaks(t)
	a.writes = s.bystanders.watch(t, func() { attack(a) }).Writes
	peaks := s.peaks(t)
	t.Logf("the attackers had %d answers; the nodes' peaks were %v MiB", a.answers.Load(), peaks)
	if slices.Max(peaks) > mostMiB {
		t.Errorf("a node with a budget of %d MiB held %d", budgetMiB, slices.Max(peaks))
	}
	return a
}

var peakLine = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// peaks returns the most that each node and gateway has had resident since the last call, in MiB.
func (s *siege) peaks(t *testing.T) (peaks []int) {
	layout, err := s.Layout()
	s.Must(err)
	layout.Witness = nil
	for _, process := range layout.Processes() {
		folder := fmt.Sprintf("/proc/%d/", process.PID)
		status, _ := os.ReadFile(folder + "status")
		match := peakLine.FindSubmatch(status)
		if match == nil {
			t.Fatalf("%s is dead", process.Name)
		}
		kiB, _ := strconv.Atoi(string(match[1]))
		peaks = append(peaks, kiB>>10)
		_ = os.WriteFile(folder+"clear_refs", []byte("5"), 0) // Where this is not allowed, peaks are since the start.
	}
	return peaks
}
