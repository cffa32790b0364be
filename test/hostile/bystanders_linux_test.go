package hostile

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/system/cores"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// An attack lasts for leastTime, and until each bystander has had leastRounds.
const (
	leastTime   = 3 * time.Second
	leastRounds = 20
)

// slowness is four times what a stranger may stall in a flood, and half of the silence that a full lobby allows.
const slowness = time.Second

// bystandersProcess makes the requests that must not fail during an attack.
//
// Go's scheduler is fair between goroutines. In the test's own process a bystander would wait behind thousands of attackers, on a
// busy machine for over ten seconds, and its request would time out before it had been sent. So one of them is slow on purpose instead.
type bystandersProcess struct {
	orders   io.Writer
	verdicts *json.Decoder
}

// setting is what that process is told, in the variable settingName.
type setting struct {
	Dir     string
	Targets []clusterfile.Node
	// Neighbour is a tenant in the hog's shard. It has a token of its own, and its Go client uses the application's.
	Neighbour, OwnToken, ShopToken string
}

const settingName = "HOMEPORT_BYSTANDERS"

type verdict struct {
	Failures, Latencies []string
	Writes              int64
}

func startBystanders(t *testing.T, own cores.Set, s setting) *bystandersProcess {
	command := exec.Command(os.Args[0], "-test.run=^TestBystandersProcess$")
	command.Env = append(os.Environ(), settingName+"="+string(must(json.Marshal(s))))
	verdicts, toTest, err := os.Pipe()
	must(0, err)
	defer toTest.Close()
	command.Stdout, command.Stderr, command.ExtraFiles = os.Stderr, os.Stderr, []*os.File{toTest}
	orders := must(command.StdinPipe())
	must(0, own.Run(command.Start))
	t.Cleanup(func() {
		if err := errors.Join(orders.Close(), command.Wait(), verdicts.Close()); err != nil {
			t.Errorf("the bystanders' process: %v", err)
		}
	})
	return &bystandersProcess{orders, json.NewDecoder(verdicts)}
}

// prepare returns once every bystander is served.
func (p *bystandersProcess) prepare(t *testing.T) { p.ask(t, "prepare") }

// watch has them make requests from before an attack is launched. They go on until it has been, and until this process has had
// leastRounds too, so that attackers who are slow to get a thread are not missed.
func (p *bystandersProcess) watch(t *testing.T, launch func()) verdict {
	_, _ = fmt.Fprintln(p.orders, "watch") // If this fails, so does the next order.
	var launching sync.WaitGroup
	launching.Go(launch)
	_, _ = repeat(func(int) error { return nil }, new(atomic.Bool))
	launching.Wait()
	return p.ask(t, "stop")
}

// ask fails the test if any bystander was refused.
func (p *bystandersProcess) ask(t *testing.T, order string) (v verdict) {
	_, err := fmt.Fprintln(p.orders, order)
	if err = errors.Join(err, p.verdicts.Decode(&v)); err != nil {
		t.Fatalf("the bystanders' process has ended: %v", err)
	}
	for _, line := range v.Latencies {
		t.Log(line)
	}
	for _, line := range v.Failures {
		t.Error(line)
	}
	return v
}

type bystanders struct {
	setting
	cluster *harness.Cluster
	client  *client.Client
}

// TestBystandersProcess is that process's main function. It ends with its input.
func TestBystandersProcess(t *testing.T) {
	var b bystanders
	if json.Unmarshal([]byte(os.Getenv(settingName)), &b.setting) != nil {
		t.Skip("only other tests start it")
	}
	b.cluster = harness.Attach(t, b.Dir)
	b.client = must(client.New(client.Config{East: []string{b.Targets[0].GRPC}, Token: b.ShopToken})).In(pb.East)
	verdicts := json.NewEncoder(os.NewFile(3, "verdicts"))
	for {
		var order string
		if _, err := fmt.Scanln(&order); err != nil {
			os.Exit(0) // without a "PASS" in the other test's output
		}
		if order == "watch" {
			must(0, verdicts.Encode(b.watch()))
			continue
		}
		for what, try := range b.requests() {
			harness.Eventually(t, what+" before the attack", func() error { return errors.Join(try(0), try(1), try(2), try(3)) })
		}
		must(0, verdicts.Encode(verdict{}))
	}
}

func (b bystanders) requests() map[string]func(round int) error {
	return map[string]func(int) error{
		"the neighbour's write": b.neighbourWrites, "the neighbour's read": b.neighbourReads,
		"the neighbour's new connection": b.neighbourConnects, "the neighbour's new call": b.neighbourCalls,
		"the operator's request": b.operatorAsks, "the monitor's scrape": b.monitorScrapes,
	}
}

// watch repeats each request until the next order. It shows their latencies, and does not judge them.
func (b bystanders) watch() (v verdict) {
	var watching sync.WaitGroup
	var mu sync.Mutex
	var goOn atomic.Bool
	goOn.Store(true)
	for what, try := range b.requests() {
		watching.Go(func() {
			waits, err := repeat(try, &goOn)
			mu.Lock()
			defer mu.Unlock()
			if what == "the neighbour's write" {
				v.Writes = int64(len(waits))
			}
			if slices.Sort(waits); err != nil {
				v.Failures = append(v.Failures, fmt.Sprintf("%s failed after %d rounds: %v", what, len(waits), err))
			} else {
				v.Latencies = append(v.Latencies, fmt.Sprintf("%s: p50 %v, p99 %v", what, waits[len(waits)/2], waits[len(waits)*99/100]))
			}
		})
	}
	// A slow caller's rounds overlap, so that an attack meets some at every step.
	watching.Go(func() {
		for round := 0; goOn.Load(); round++ {
			watching.Go(func() {
				if err := b.slowNeighbourConnects(round); err != nil {
					mu.Lock()
					defer mu.Unlock()
					v.Failures = append(v.Failures, fmt.Sprintf("the slow neighbour's connection failed in round %d: %v", round, err))
				}
			})
			time.Sleep(slowness / 10)
		}
	})
	_, _ = fmt.Scanln(new(string))
	goOn.Store(false)
	watching.Wait()
	return v
}

func repeat(try func(round int) error, goOn *atomic.Bool) (waits []time.Duration, _ error) {
	for end := time.Now().Add(leastTime); goOn.Load() || len(waits) < leastRounds || time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		began := time.Now()
		if err := try(len(waits)); err != nil {
			return waits, err
		}
		waits = append(waits, time.Since(began).Round(100*time.Microsecond))
	}
	return waits, nil
}

func (b bystanders) neighbourWrites(int) error {
	return once(b.client, commit(b.Neighbour, &pb.Op{Key: "k", Value: []byte("1")}))
}

func (b bystanders) neighbourReads(int) error { return once(b.client, list(b.Neighbour, "")) }

// neighbourConnects reads at each node in turn, over a new HTTP connection.
func (b bystanders) neighbourConnects(round int) error {
	return b.cluster.Do(b.Targets[round%nodes].Name, "GET", "/v1/tenants/"+b.Neighbour+"/records", "",
		"Authorization", "Bearer "+b.OwnToken, "Connection", "close").OK()
}

// slowNeighbourConnects is like neighbourConnects, for a caller that is starved of processors. It is late to send, and late to read.
func (b bystanders) slowNeighbourConnects(round int) error {
	conn, err := net.Dial("tcp", strings.TrimPrefix(b.Targets[round%nodes].HTTP, "http://"))
	if err != nil {
		return err
	}
	defer conn.Close()
	time.Sleep(slowness)
	if _, err := io.WriteString(conn, head("GET", "/v1/tenants/"+b.Neighbour+"/records", b.OwnToken)+"\r\n"); err != nil {
		return err
	}
	time.Sleep(slowness / 4)
	_ = conn.SetDeadline(time.Now().Add(40 * time.Second)) // The read fails if this does.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return harness.Answer{Status: response.StatusCode, Body: string(body), Err: err}.OK()
}

// neighbourCalls reads at each node in turn, over a new gRPC connection. gRPC gives up on one that is not accepted in 20 s.
func (b bystanders) neighbourCalls(round int) error {
	conn, err := dial(b.Targets[round%nodes])
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = pb.NewHomeportClient(conn).List(bearing(context.Background(), b.OwnToken), list(b.Neighbour, "").GetList())
	return err
}

func (b bystanders) operatorAsks(round int) error {
	return b.cluster.Do(b.Targets[round%nodes].Name, "POST", "/v1/failovers", `{"from":"west","dry_run":true}`, "Connection", "close").OK()
}

func (b bystanders) monitorScrapes(round int) error {
	return b.cluster.Do(b.Targets[round%nodes].Name, "GET", "/metrics", "", "Connection", "close").OK()
}
