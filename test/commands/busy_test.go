package commands

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"sync"
	"testing"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/operate/archive"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// homeport runs a command that must succeed, and returns its standard output.
func homeport(t *testing.T, c *harness.Cluster, args ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), harness.Binary(t), append(args, "--cluster", c.LayoutPath())...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil {
		t.Fatalf("homeport %v: %v\n%s%s", args, err, output, &stderr)
	}
	return output
}

const busyKeys = 26_000 // a first page of a snapshot, and several parts after it

// busyTenant is written without pause, all over its keys, by writers who remember every commit.
type busyTenant struct {
	client  *client.Client
	mu      sync.Mutex
	commits map[uint64][]*pb.Op // by seq
}

func (b *busyTenant) commit(t *testing.T, ops []*pb.Op) {
	saved, err := b.client.Commit(context.Background(), "busy", ops)
	if err != nil {
		t.Error(err)
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.commits[saved.Seq] = ops
}

func (b *busyTenant) write(ctx context.Context, t *testing.T) {
	for ctx.Err() == nil && !t.Failed() {
		b.commit(t, []*pb.Op{
			{Key: fmt.Sprintf("%04d", rand.N(busyKeys))},
			{Key: fmt.Sprintf("%04d", rand.N(busyKeys)), Value: fmt.Append(nil, rand.Uint32())},
			{Key: fmt.Sprintf("%04d", rand.N(busyKeys)), Value: fmt.Append(nil, rand.Uint32())},
		})
	}
}

func (b *busyTenant) after(seq uint64) map[string]string {
	records := map[string]string{}
	for i := range seq {
		for _, op := range b.commits[i+1] {
			records[op.Key] = string(op.Value)
			if op.Value == nil {
				delete(records, op.Key)
			}
		}
	}
	return records
}

func TestABusyTenantIsExportedAndVerifiedAtOneWrite(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	homeport(t, c, "tenant", "create", "busy", "--home", "east")
	cluster := c.Client()
	busy := &busyTenant{client: cluster, commits: map[uint64][]*pb.Op{}}
	for first := 0; first < busyKeys; first += 1000 {
		var ops []*pb.Op
		for i := range 1000 {
			ops = append(ops, &pb.Op{Key: fmt.Sprintf("%04d", first+i), Value: []byte("0")})
		}
		busy.commit(t, ops)
	}

	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for range 16 {
		writers.Go(func() { busy.write(ctx, t) })
	}
	var exports [][]byte
	for _, owner := range []pb.Region{pb.West, pb.East, pb.West} {
		homeport(t, c, "verify")
		exports = append(exports, homeport(t, c, "export"), homeport(t, c, "export", "--region", "west"))
		move, err := cluster.Move(ctx, owner, "busy")
		c.Must(err)
		exports = append(exports, homeport(t, c, "export")) // while it moves
		harness.Eventually(t, "the move ends", func() error {
			if now, err := cluster.Operation(ctx, move.Id); now.GetState() != "done" {
				return fmt.Errorf("%v, %w", now, err)
			}
			return nil
		})
	}
	stop()
	writers.Wait()

	for i, export := range exports {
		seq, records := parseExport(t, export)
		if !maps.Equal(records, busy.after(seq)) {
			t.Errorf("export %d is not the tenant as it was after write %d", i, seq)
		}
	}
	checkImportOrder(t, c)
	checkFollowing(t, c)
}

// checkImportOrder imports commits that may go side by side. Each overwrites half of the records of the one before.
func checkImportOrder(t *testing.T, c *harness.Cluster) {
	lines, want := []byte(`{"tenant":"imported","home":"east"}`+"\n"), map[string]string{}
	for commit := range 12 {
		for i := range 1000 {
			key := fmt.Sprint(500*commit + i)
			lines = fmt.Appendf(lines, `{"tenant":"imported","key":"%s","value":%d}`+"\n", key, commit)
			want[key] = fmt.Sprint(commit)
		}
	}
	tools := archive.Cluster{Client: c.Client(), Regions: []pb.Region{pb.East}, Progress: func(archive.Totals) {}}
	_, err := tools.Import(t.Context(), bytes.NewReader(lines))
	c.Must(err)
	if _, got := parseExport(t, homeport(t, c, "export", "imported")); !maps.Equal(got, want) {
		t.Error("an import did not leave each record as its last line has it")
	}
}

func parseExport(t *testing.T, export []byte) (seq uint64, records map[string]string) {
	records = map[string]string{}
	for text := range bytes.Lines(export) {
		var line struct {
			Seq   uint64
			Key   string
			Value json.RawMessage
		}
		if err := json.Unmarshal(text, &line); err != nil {
			t.Fatal(err)
		}
		if line.Key == "" {
			seq = line.Seq
		} else {
			records[line.Key] = string(line.Value)
		}
	}
	return seq, records
}
