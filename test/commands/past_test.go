package commands

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/local"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
)

// archiver is `homeport backup --follow`, with a reader's token.
type archiver struct {
	t          *testing.T
	c          *harness.Cluster
	dir, token string
	flags      []string
	log        *os.File
	process    *exec.Cmd
}

func startArchiver(t *testing.T, c *harness.Cluster, dir string, flags ...string) *archiver {
	token, err := c.Client().CreateCredential(t.Context(), "archive", "reader", "")
	c.Must(err)
	log, err := os.Create(filepath.Join(t.TempDir(), "archiver.log"))
	c.Must(err)
	a := &archiver{t: t, c: c, dir: dir, token: token, flags: flags, log: log}
	a.start()
	t.Cleanup(func() {
		a.kill()
		harness.DemandNoCrash(t, log.Name())
		if said, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("the archiver said:\n%s", said)
		}
	})
	a.awaitPast(time.Now())
	return a
}

func (a *archiver) start() {
	args := append([]string{"backup", "--follow", a.dir, "--cluster", a.c.LayoutPath()}, a.flags...)
	a.process = exec.Command(harness.Binary(a.t), args...)
	a.process.Env = append(os.Environ(), "HOMEPORT_TOKEN="+a.token)
	a.process.Stdout, a.process.Stderr = a.log, a.log
	if err := harness.OnCores(a.t, a.process.Start); err != nil {
		a.t.Error(err)
	}
}

func (a *archiver) kill() {
	a.process.Process.Kill()
	a.process.Wait()
}

// awaitPast returns the times that the archive has, once they have passed one. They must have no gap.
func (a *archiver) awaitPast(at time.Time) (span past.Span) {
	harness.Eventually(a.t, "the archive passes "+at.String(), func() error {
		kept, err := past.Open(a.dir)
		if err != nil {
			return err
		}
		if spans := kept.Spans(); len(spans) == 1 && spans[0].To.After(at) {
			span = spans[0]
			return nil
		}
		return fmt.Errorf("%s", kept.Describe())
	})
	return span
}

// life is what the clients of one tenant were told. Times are Unix milliseconds.
type life struct {
	name string
	// It existed for sure between these two, of which the second is zero unless it was deleted.
	created, deleted int64

	mu     sync.Mutex
	writes map[uint64]told // by seq, of the latest epoch
}

type told struct {
	epoch      uint64
	sent, done int64
	ops        []*pb.Op
}

func (l *life) note(made *pb.CommitResponse, sent int64, ops []*pb.Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if made.Epoch > l.writes[made.Seq].epoch {
		l.writes[made.Seq] = told{made.Epoch, sent, time.Now().UnixMilli(), ops}
	}
}

// write goes on until it is stopped, and leaves no outcome unknown.
func (l *life) write(t *testing.T, through *client.Client, stop context.Context) {
	for n := 0; stop.Err() == nil; n++ {
		ops := []*pb.Op{{Key: fmt.Sprint("k", rand.N(10))}, {Key: fmt.Sprint("k", 5+rand.N(20)), Value: fmt.Append(nil, n)}}
		for sent := time.Now().UnixMilli(); t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			made, err := through.Commit(t.Context(), l.name, ops, client.IdempotencyKey(fmt.Sprint(l.created, "-", n)))
			if err == nil {
				l.note(made, sent, ops)
				break
			}
		}
		time.Sleep(rand.N(60 * time.Millisecond))
	}
}

// awaitWrite returns once a write that is first sent from now on has been acknowledged.
func (l *life) awaitWrite(t *testing.T) {
	now := time.Now().UnixMilli()
	harness.Eventually(t, l.name+" takes a write", func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, write := range l.writes {
			if write.sent > now {
				return nil
			}
		}
		return errors.New("none has been acknowledged")
	})
}

// check judges a tenant that was restored to a time.
func (l *life) check(t *testing.T, at int64, seq uint64, records map[string]string) {
	want := map[string]string{}
	for i := range seq {
		for _, op := range l.writes[i+1].ops {
			if want[op.Key] = string(op.Value); len(op.Value) == 0 {
				delete(want, op.Key)
			}
		}
	}
	next, hasNext := l.writes[seq+1]
	if !maps.Equal(records, want) || l.writes[seq].sent > at || hasNext && next.done < at {
		t.Errorf("at %d, %s is as of write %d with %v, and not %v; that write is %+v, and the next %+v",
			at, l.name, seq, records, want, l.writes[seq], next)
	}
}

// shopping is tenants that are being written.
type shopping struct {
	t     *testing.T
	c     *harness.Cluster
	lives []*life
	stops []func()
}

func (s *shopping) open(name string, home pb.Region) {
	through := s.c.Client()
	homeport(s.t, s.c, "tenant", "create", name, "--home", home.Name())
	l := &life{name: name, created: time.Now().UnixMilli(), writes: map[uint64]told{}}
	stop, cancel := context.WithCancel(s.t.Context())
	var writing sync.WaitGroup
	writing.Go(func() { l.write(s.t, through, stop) })
	s.lives = append(s.lives, l)
	s.stops = append(s.stops, func() { cancel(); writing.Wait() })
}

// replayAll forces every open item, and returns how many there were.
func (s *shopping) replayAll() (count int) {
	through := s.c.Client()
	for _, l := range s.lives {
		for item, err := range through.Stranded(s.t.Context(), l.name, pb.StrandedState_STRANDED_STATE_UNSPECIFIED) {
			s.c.Must(err)
			l.mu.Lock()
			if l.writes[item.Seq].epoch == item.Epoch {
				delete(l.writes, item.Seq)
			}
			l.mu.Unlock()
			if item.State != pb.StrandedState_STRANDED_STATE_OPEN {
				continue
			}
			var ops []*pb.Op
			for _, op := range item.Ops {
				ops = append(ops, &pb.Op{Key: op.Key, Value: op.Value})
			}
			sent := time.Now().UnixMilli()
			replayed, err := through.Replay(s.t.Context(), item.Id, true)
			s.c.Must(err)
			l.note(replayed.Made, sent, ops)
			count++
		}
	}
	return count
}

func TestRandomTenantsAreRestoredToRandomMomentsOfABadDay(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{})
	s := &shopping{t: t, c: c}
	for i := range 5 {
		s.open(fmt.Sprint("shop-", i), pb.East+pb.Region(i%2))
	}
	a := startArchiver(t, c, filepath.Join(t.TempDir(), "archive"), "--keep", "70s") // so that it makes new copies too
	killing, stopKilling := context.WithCancel(t.Context())
	var killer sync.WaitGroup
	defer killer.Wait()
	defer stopKilling()
	killer.Go(func() {
		for time.Sleep(time.Second); killing.Err() == nil; time.Sleep(rand.N(4 * time.Second)) {
			a.kill()
			a.start()
		}
	})

	s.stops[4]()
	a.awaitPast(time.Now()) // A deletion erases the writes that the archive has yet to read.
	s.lives[4].deleted = time.Now().UnixMilli()
	homeport(t, c, "tenant", "delete", "shop-4", "--yes")
	s.open("shop-4", pb.West)
	homeport(t, c, "move", "shop-1", "--to", "east")
	c.Must(c.Cut())
	s.lives[0].awaitWrite(t)
	c.Must(c.Kill("east"))
	s.lives[0].awaitWrite(t) // West has taken over. A link that healed sooner would deliver what it has held.
	c.Must(c.Heal())
	a.awaitPast(time.Now()) // It has lost its region, and goes on in the other.
	c.Must(c.Start("east"))
	homeport(t, c, "status", "--wait", "80s")
	for _, stop := range s.stops {
		stop()
	}
	if s.replayAll() == 0 {
		t.Error("nothing was stranded")
	}
	stopKilling()
	killer.Wait()
	span := a.awaitPast(time.Now())
	a.kill()

	for i := range 150 {
		l := s.lives[i%len(s.lives)]
		from, to := max(span.From.UnixMilli(), l.created), span.To.UnixMilli()
		if l.deleted != 0 {
			to = l.deleted
		}
		switch {
		case from >= to: // It is older than --keep.
		case i < len(s.lives):
			s.restore(a.dir, l, to)
		case i < 2*len(s.lives):
			s.restore(a.dir, l, from+rand.N(to-from))
		default:
			s.read(a.dir, l, from+rand.N(to-from))
		}
	}
}

// restore checks a tenant through the commands.
func (s *shopping) restore(dir string, l *life, at int64) {
	as := fmt.Sprint(l.name, ".", at)
	var result struct{ Seqs map[string]uint64 }
	said := homeport(s.t, s.c, "restore", dir, "--at", past.Spell(at), "--tenant", l.name, "--as", as, "--yes", "--json")
	s.c.Must(json.Unmarshal(said, &result))
	_, records := parseExport(s.t, homeport(s.t, s.c, "export", as))
	l.check(s.t, at, result.Seqs[l.name], records)
}

// read checks what a restore would be given.
func (s *shopping) read(dir string, l *life, at int64) {
	kept, err := past.Open(dir)
	s.c.Must(err)
	var file bytes.Buffer
	moment, err := kept.Backup(s.t.Context(), &file, time.UnixMilli(at), []string{l.name}, func(int) {})
	if err != nil || len(moment.LeftOut) > 0 {
		s.t.Fatalf("%s at %s: %v, %v", l.name, past.Spell(at), moment, err)
	}
	text, err := zstd.DecodeTo(nil, file.Bytes())
	s.c.Must(err)
	_, export, _ := bytes.Cut(text[:bytes.LastIndex(text, []byte(`{"sha256"`))], []byte("\n"))
	seq, records := parseExport(s.t, export)
	l.check(s.t, at, seq, records)
}

// followTheRunbook finds when the damage began, and puts a tenant back whole, as docs/runbooks/bad-deploy.md says.
func followTheRunbook(t *testing.T, c *harness.Cluster, dir string) {
	homeport(t, c, "tenant", "create", "acme", "--home", "east")
	homeport(t, c, "put", "acme", "order-1", `{"crates":1}`)
	homeport(t, c, "index", "create", "acme", "copied", "--field", "/crates")
	homeport(t, c, "index", "create", "acme", "dropped", "--field", "/status")
	a := startArchiver(t, c, dir, "--metrics", "127.0.0.1:0")
	homeport(t, c, "put", "acme", "order-1", `{"crates":2}`)
	homeport(t, c, "tenant", "quota", "acme", "1MiB")
	homeport(t, c, "index", "create", "acme", "followed", "--field", "/no", "--unique")
	homeport(t, c, "index", "delete", "acme", "dropped")
	good := homeport(t, c, "export", "acme")
	homeport(t, c, "delete", "acme", "order-1")
	homeport(t, c, "put", "acme", "junk", "0")
	homeport(t, c, "index", "delete", "acme", "copied")
	homeport(t, c, "index", "delete", "acme", "followed")
	homeport(t, c, "tenant", "quota", "acme", "2MiB")
	a.awaitPast(time.Now())

	history := string(homeport(t, c, "history", dir, "acme", "order-1"))
	versions := regexp.MustCompile(`^\S+  seq 1  in a full copy  {"crates":1}\n\S+  seq 2  by bootstrap  {"crates":2}\n(\S+)  seq 3  by bootstrap  deleted\n$`).FindStringSubmatch(history)
	if versions == nil {
		t.Fatalf("the history is:\n%s", history)
	}
	bad, _ := time.Parse(time.RFC3339, versions[1])
	before := bad.Add(-time.Millisecond).In(time.FixedZone("", -8*3600)).Format(time.RFC3339Nano)
	if said := string(homeport(t, c, "restore", dir, "--at", before, "--yes")); !strings.Contains(said, "acme as of seq 2\n") {
		t.Errorf("the restore said:\n%s", said)
	}
	if mended := homeport(t, c, "export", "acme"); !bytes.Equal(mended, bytes.Replace(good, []byte(`"seq":2`), []byte(`"seq":7`), 1)) {
		t.Errorf("the tenant is\n%s, and was\n%s", mended, good)
	}

	for want, args := range map[string][]string{
		"beyond its end":       {"restore", dir, "--at", "2999-01-01T00:00:00Z", "--yes"},
		"before its beginning": {"restore", dir, "--at", "1999-01-01 00:00:00Z", "--yes"},
		"RFC 3339":             {"restore", dir, "--at", "yesterday", "--yes"},
		"needs --at":           {"restore", dir, "--yes"},
		"did not exist then":   {"restore", dir, "--at", "end", "--tenant", "nobody", "--yes"},
		"has no tenant":        {"history", dir, "nobody", "k"},
		"is writing":           {"backup", "--follow", dir},
		"need --follow":        {"backup", "x", "--keep", "1d"},
	} {
		if said, err := harness.Run(t, append(args, "--cluster", c.LayoutPath())...); err == nil || !strings.Contains(said, want) {
			t.Errorf("homeport %v said:\n%s", args, said)
		}
	}
	a.demandTheMetricsOfTheAlerts()
}

func (a *archiver) demandTheMetricsOfTheAlerts() {
	said, _ := os.ReadFile(a.log.Name())
	answer, err := http.Get(regexp.MustCompile(`http://\S+/metrics`).FindString(string(said)))
	a.c.Must(err)
	defer answer.Body.Close()
	exported, _ := io.ReadAll(answer.Body)
	alerts, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	a.c.Must(err)
	for _, name := range regexp.MustCompile(`homeport_archive_\w+`).FindAllString(string(alerts), -1) {
		if !bytes.Contains(exported, []byte("\n"+name+" ")) {
			a.t.Errorf("an alert uses %s, and the archive exports:\n%s", name, exported)
		}
	}
}

func TestTheRunbookMendsATenant(t *testing.T) {
	t.Parallel()
	followTheRunbook(t, harness.Start(t, local.Options{}), t.TempDir())
}
