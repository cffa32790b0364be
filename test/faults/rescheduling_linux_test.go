package faults

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/system/shm"
	"tidewell.dev/homeport/test/harness"
)

var otherBinary = flag.String("rescheduling.binary", "", "run the nodes of TestRescheduling on this build")

// One partition cuts two of East's machines off, and a scheduler starts their nodes elsewhere, under the same names and
// addresses. The former two are a majority that grants its own lease. No operator says anything until they are off.
func TestRescheduling(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"two sites", "a survivor"} {
		for _, disks := range []string{"empty disks", "copies"} {
			t.Run(setting+"/"+disks, func(t *testing.T) {
				t.Parallel()
				testRescheduling(t, setting == "a survivor", disks == "copies")
			})
		}
	}
}

func testRescheduling(t *testing.T, survivor, copies bool) {
	network := &switchboard{}
	c := harness.Start(t, local.Options{
		Binary: *otherBinary, NoWitness: !survivor, Partitionable: true,
		Settings: []string{"proxy=" + network.listen(t, false)},
	})
	c.WatchAlarms(cause.Outages | cause.Copies | cause.Word)
	c.Must(c.Do("east-0", http.MethodPut, "/v1/tenants/acme", `{"home": "east"}`).OK())
	harness.Eventually(t, "West forwards a write", func() error { return writeAcme(c, "west-0").OK() })
	if survivor {
		c.Must(c.Kill("west"))
		outlastLease()
		harness.Eventually(t, "East has taken over", func() error {
			if status := c.Do("east-0", http.MethodGet, "/v1/status", ""); !strings.Contains(status.Body, `"deposed":"west"`) {
				return errors.New(status.Body)
			}
			return nil
		})
	}

	former := []string{"east-0", "east-1"}
	network.cutOff(c, former)
	for _, node := range former {
		startElsewhere(t, c, node, copies, network.listen(t, true))
	}
	if survivor {
		outlastLease()
		c.Must(c.Start("west"))
	}
	highest := demandOneWriter(t, c, "east-0", "west-0")

	for _, node := range former {
		c.Must(c.Kill(node))
	}
	if said := mustRecover(t, c); !strings.Contains(said, "every machine that east has left is powered off") {
		t.Errorf("the operator was not asked about the former machines:\n%s", said)
	}
	for _, node := range []string{"east-2", "west-0"} {
		harness.Eventually(t, node+" takes a write", func() error { return writeAcme(c, node).OK() })
		if epoch := epochOf(writeAcme(c, node)); epoch <= highest {
			t.Errorf("%s wrote under epoch %d, after a write under %d", node, epoch, highest)
		}
	}
}

// demandOneWriter writes through both nodes in turn for a while, and returns the highest epoch that it saw.
func demandOneWriter(t *testing.T, c *harness.Cluster, former, other string) (highest uint64) {
	var mu sync.Mutex
	var acknowledged, stale int
	var writers sync.WaitGroup
	end := time.Now().Add(25 * time.Second)
	for _, node := range []string{former, other} {
		writers.Go(func() {
			for ; time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				mu.Lock()
				seen := highest
				mu.Unlock()
				epoch := epochOf(writeAcme(c, node))
				if epoch == 0 {
					continue
				}
				mu.Lock()
				highest = max(highest, epoch)
				acknowledged++
				if epoch < seen {
					stale++
				}
				mu.Unlock()
			}
		})
	}
	writers.Wait()
	if stale > 0 {
		t.Fatalf("two writers: %d of %d writes were acknowledged under an epoch below one seen before", stale, acknowledged)
	}
	if epochOf(writeAcme(c, former)) == 0 {
		t.Fatal("the former machines have stopped writing, so the test shows nothing")
	}
	return highest
}

func writeAcme(c *harness.Cluster, node string) harness.Answer {
	return c.Do(node, http.MethodPut, "/v1/tenants/acme/records/"+node, `{}`)
}

// epochOf returns zero for a refusal.
func epochOf(answer harness.Answer) uint64 {
	var saved struct{ Epoch uint64 }
	if answer.OK() != nil || answer.JSON(&saved) != nil {
		return 0
	}
	return saved.Epoch
}

// otherHost stands for the machines that a scheduler has chosen. Linux gives all of 127.0.0.0/8 to the loopback.
const otherHost = "127.0.0.2"

// startElsewhere starts a second process with a running node's settings.
func startElsewhere(t *testing.T, c *harness.Cluster, node string, onACopy bool, proxy string) {
	data := filepath.Join(c.Dir, "saved", node)
	if onACopy {
		c.Must(c.SaveDisk(node))
	}
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", c.Node(node).PID))
	c.Must(err)
	words := slices.DeleteFunc(strings.Split(string(line), "\x00"), func(word string) bool {
		return word == "" || strings.HasPrefix(word, "--data=") || strings.HasPrefix(word, "--proxy=")
	})
	log, err := os.Create(c.LogPath(node + "-elsewhere"))
	c.Must(err)
	defer log.Close()
	process := exec.Command(words[0], append(words[1:], "--data="+data, "--proxy="+proxy, "--bind="+otherHost)...)
	process.Stderr = log
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	c.Must(harness.OnCores(t, process.Start))
	t.Cleanup(func() {
		_ = process.Process.Kill()
		_ = process.Wait()
		_ = shm.Forget(data)
	})
}

// switchboard carries all traffic between peers. Once some nodes are cut off, each side reaches its own machines at
// those nodes' addresses, and nothing crosses.
type switchboard struct {
	mu sync.Mutex
	// names and addresses are those of the nodes that are cut off.
	names, addresses []string
	calls            []call
}

type call struct {
	from, to string
	target   net.Conn
}

// listen returns the address of a CONNECT proxy, for the first processes or for those that are started elsewhere.
func (s *switchboard) listen(t *testing.T, elsewhere bool) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		target, err := s.dial(r.Header.Get("From"), r.Host, elsewhere)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer target.Close()
		source, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer source.Close()
		_, _ = io.WriteString(source, "HTTP/1.1 200 OK\r\n\r\n")
		go func() {
			_, _ = io.Copy(target, source)
			_ = target.Close()
		}()
		_, _ = io.Copy(source, target)
	}))
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func (s *switchboard) dial(from, to string, elsewhere bool) (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	address := to
	switch isFormer, moved := !elsewhere && slices.Contains(s.names, from), slices.Contains(s.addresses, to); {
	case isFormer && !moved:
		return nil, syscall.EHOSTUNREACH
	case !isFormer && moved:
		address = strings.Replace(to, "127.0.0.1", otherHost, 1)
	}
	target, err := net.Dial("tcp", address)
	if err == nil {
		s.calls = append(s.calls, call{from, to, target})
	}
	return target, err
}

func (s *switchboard) cutOff(c *harness.Cluster, nodes []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names = nodes
	for _, node := range nodes {
		s.addresses = append(s.addresses, c.Node(node).Peer)
	}
	for _, call := range s.calls {
		if slices.Contains(s.names, call.from) != slices.Contains(s.addresses, call.to) {
			_ = call.target.Close()
		}
	}
}
