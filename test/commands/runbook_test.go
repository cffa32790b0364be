package commands

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// runbookCommands returns those of the page's steps, in order: its blocks, and the cells of its table.
func runbookCommands(t *testing.T) (commands []string) {
	page, err := os.ReadFile("../../docs/runbooks/bad-deploy.md")
	if err != nil {
		t.Fatal(err)
	}
	steps, _, _ := strings.Cut(string(page), "\n## ")
	command := regexp.MustCompile("(?s)```sh\n(.*?)```|\\| `(homeport [^`]*)` \\|")
	for _, found := range command.FindAllStringSubmatch(steps, -1) {
		commands = append(commands, found[1]+found[2])
	}
	return commands
}

// crates are all that the shop has, in stock or in open orders.
const crates = 1_000_000

func placeOrder(ctx context.Context, c *client.Client, key string) error {
	_, err := c.Commit(ctx, "acme", []*pb.Op{
		{Key: "stock", Add: &pb.Add{Path: "/n", By: -3, Min: new(int64(0))}},
		{Key: key, Value: []byte(`{"status":"open","crates":3,"cents":300}`), IfAbsent: true},
	}, client.IdempotencyKey(key))
	return err
}

func cancelOrder(ctx context.Context, c *client.Client, key string) error {
	_, err := c.Commit(ctx, "acme", []*pb.Op{
		{Key: key, Merge: true, Value: []byte(`{"status":"cancelled"}`), If: []byte(`{"/status":"open"}`)},
		{Key: "stock", Add: &pb.Add{Path: "/n", By: 3}},
	})
	return err
}

// demandSoundShop checks that the stock and the open orders add up, and that so many orders are all at their price.
func demandSoundShop(t *testing.T, c *harness.Cluster, orders int) {
	t.Helper()
	_, records := parseExport(t, homeport(t, c, "export", "acme"))
	total := 0
	for key, text := range records {
		var record struct {
			Status           string
			N, Crates, Cents int
		}
		c.Must(json.Unmarshal([]byte(text), &record))
		total += record.N
		if record.Status == "open" {
			total += record.Crates
		}
		if key != "stock" && record.Cents != 300 {
			t.Errorf("%s is %s", key, text)
		}
	}
	if total != crates || len(records) != orders+1 {
		t.Errorf("the shop has %d crates of %d, and %d orders of %d", total, crates, len(records)-1, orders)
	}
}

// buy places and cancels orders until it is stopped, and then returns how many it placed.
func buy(t *testing.T, c *harness.Cluster) (stop func() int) {
	buyer, placed := c.Client(), 0
	ctx, cancel := context.WithCancel(t.Context())
	var buying sync.WaitGroup
	buying.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			key := fmt.Sprint("later-", placed)
			err := placeOrder(t.Context(), buyer, key)
			if placed++; err == nil && placed%3 == 0 {
				err = cancelOrder(t.Context(), buyer, key)
			}
			if err != nil {
				t.Error(err)
			}
		}
	})
	stop = func() int {
		cancel()
		buying.Wait()
		return placed
	}
	t.Cleanup(func() { stop() })
	return stop
}

func TestTheRunbookIsFollowedWordForWordWhileBuyersWrite(t *testing.T) {
	t.Parallel()
	c, desk := harness.Start(t, local.Options{Shards: 2}), t.TempDir()
	ctx, shop := t.Context(), c.Client()
	homeport(t, c, "tenant", "create", "acme", "--home", "east")
	homeport(t, c, "put", "acme", "stock", fmt.Sprintf(`{"n":%d}`, crates))
	c.Must(errors.Join(placeOrder(ctx, shop, "order-1"), placeOrder(ctx, shop, "order-2")))
	a := startArchiver(t, c, filepath.Join(desk, "archive"))
	before := momentBetweenWrites()

	// One buyer cancels just before the deploy deletes the order, and another after it has spoiled the price.
	stopBuyers := buy(t, c)
	c.Must(cancelOrder(ctx, shop, "order-2"))
	homeport(t, c, "merge", "acme", "order-1", `{"cents":0}`)
	homeport(t, c, "add", "acme", "stock", "/n", "--by", "-5")
	homeport(t, c, "delete", "acme", "order-2")
	c.Must(cancelOrder(ctx, shop, "order-1"))
	a.awaitPast(time.Now())

	defer harness.Run(t, "local", "down", "--dir", filepath.Join(desk, "scratch"))
	here := strings.NewReplacer("/mnt/archive", a.dir, "2027-01-10T14:05:00Z", past.Spell(before.UnixMilli()))
	follow := func(step string) {
		step = here.Replace(step)
		shell := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", step)
		shell.Dir = desk
		shell.Env = append(os.Environ(), "HOMEPORT_CLUSTER="+c.LayoutPath(), "HOMEPORT_TOKEN="+c.Token,
			"PATH="+filepath.Dir(harness.Binary(t))+":"+os.Getenv("PATH"))
		if said, err := harness.Output(t, shell); err != nil {
			t.Fatalf("%s: %v\n%s", step, err, said)
		}
	}
	steps := runbookCommands(t)
	mending, whole, cleaning := steps[:len(steps)-2], steps[len(steps)-2], steps[len(steps)-1]
	for _, step := range mending {
		follow(step)
	}
	demandSoundShop(t, c, 2+stopBuyers())
	if saved, _ := os.ReadFile(filepath.Join(desk, "before.jsonl")); bytes.Count(saved, []byte(`"open"`)) != 2 {
		t.Errorf("the copy has:\n%s", saved)
	}
	if tenants := homeport(t, c, "export"); bytes.Count(tenants, []byte(`"home"`)) != 1 {
		t.Error("the real cluster, and so its feed, has got another tenant")
	}

	follow(strings.TrimSpace(whole) + " --yes") // An operator would be asked.
	demandSoundShop(t, c, 2)
	if err := placeOrder(ctx, shop, "later-0"); !errors.Is(err, client.ErrIdempotencyMismatch) ||
		!client.OutcomeUnknown(err) {
		t.Errorf("the repeat of an order that the restore undid got %v", err)
	}
	c.Must(placeOrder(ctx, shop, "order-1")) // This repeat is of an order that stands.
	demandSoundShop(t, c, 2)
	follow(cleaning)
}
