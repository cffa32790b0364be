package commands

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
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
	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

var restoreSeed = flag.Uint64("restore-seed", 1, "of TestARestoreGivesBackTheWholeTenant")

// momentBetweenWrites returns a time that no write of the caller's has.
func momentBetweenWrites() time.Time {
	time.Sleep(5 * time.Millisecond)
	defer time.Sleep(5 * time.Millisecond)
	return time.Now()
}

// wholeTenant is a model of all that a restore must give back.
type wholeTenant struct {
	records map[string]string
	indexes map[string]string
	quota   string
}

func describeIndex(d *pb.IndexDefinition) string {
	return fmt.Sprint(d.Prefix, d.Fields, d.Unique, d.Expire)
}

func readWhole(t *testing.T, c *harness.Cluster, name string) string {
	w := wholeTenant{indexes: map[string]string{}}
	_, w.records = parseExport(t, homeport(t, c, "export", name))
	tenant, err := c.Client().Tenant(t.Context(), name)
	c.Must(err)
	for _, x := range tenant.Indexes {
		w.indexes[x.Name] = describeIndex(x.Definition())
	}
	if tenant.OwnQuota {
		w.quota = fmt.Sprint(tenant.GetMaxBytes())
	}
	return fmt.Sprint(w)
}

// changing makes random changes of one tenant, and keeps its model.
type changing struct {
	wholeTenant
	t      *testing.T
	c      *harness.Cluster
	client *client.Client
	random *rand.Rand
	// highest is the last number that the tenant gave.
	highest int64
}

func (m *changing) step() {
	ctx, key := m.t.Context(), fmt.Sprint("k", m.random.IntN(6))
	var err error
	switch chance := m.random.IntN(20); {
	case chance < 11: // Six records share seven values, so a unique index is often in the way.
		document := fmt.Sprintf(`{"no":%d,"pad":"%s"}`, m.random.IntN(7), strings.Repeat("x", m.random.IntN(200)))
		if _, err = m.client.Put(ctx, "shop", key, []byte(document)); err == nil {
			m.records[key] = document
		}
	case chance < 13:
		_, err = m.client.Commit(ctx, "shop", []*pb.Op{{Key: key}})
		delete(m.records, key)
	case chance < 15:
		err = m.changeQuota()
	case chance < 18:
		err = m.changeIndex(fmt.Sprint("x", m.random.IntN(2)))
	case chance < 19:
		homeport(m.t, m.c, "move", "shop", "--to", []string{"east", "west"}[m.random.IntN(2)])
	default:
		m.takeNumber()
	}
	if !errors.Is(err, client.ErrQuotaExceeded) && !errors.Is(err, client.ErrPreconditionFailed) {
		m.c.Must(err)
	}
}

// changeQuota often sets one that the tenant is over.
func (m *changing) changeQuota() error {
	var maxBytes *uint64
	if m.quota = ""; m.random.IntN(3) > 0 {
		maxBytes = new(uint64(100 + m.random.IntN(800)))
		m.quota = fmt.Sprint(*maxBytes)
	}
	_, err := m.client.SetQuota(m.t.Context(), "shop", maxBytes)
	return err
}

// changeIndex leaves one that fails, which no restore brings back. The expiring ones cover no record.
func (m *changing) changeIndex(name string) error {
	delete(m.indexes, name)
	if err := m.client.DeleteIndex(m.t.Context(), "shop", name); err != nil || m.random.IntN(4) == 0 {
		return err
	}
	d := []*pb.IndexDefinition{
		{Fields: []string{"/no"}, Unique: true}, {Fields: []string{"/pad", "/no"}},
		{Fields: []string{"/no"}, Unique: true, Prefix: "k"}, {Fields: []string{"/no"}, Expire: true, Prefix: "cart"},
	}[m.random.IntN(4)]
	if _, err := m.client.PutIndex(m.t.Context(), "shop", name, d); err != nil {
		return err
	}
	_, err := m.client.AwaitIndex(m.t.Context(), "shop", name)
	if err == nil {
		m.indexes[name] = describeIndex(d)
	}
	if errors.Is(err, client.ErrConflict) {
		return nil
	}
	return err
}

func (m *changing) takeNumber() {
	number, err := m.client.Next(m.t.Context(), "shop", "invoice")
	m.c.Must(err)
	if number <= m.highest {
		m.t.Fatalf("number %d came after %d", number, m.highest)
	}
	m.highest = number
}

// strand has a takeover strand some new records. A restore to any later time must have them, if they are ever replayed.
func (m *changing) strand() {
	homeport(m.t, m.c, "move", "shop", "--to", "east")
	m.liftQuota()
	homeport(m.t, m.c, "put", "shop", "crossed", "1", "--both")
	m.records["crossed"] = "1"
	m.c.Must(m.c.Cut())
	for i := range 1 + m.random.IntN(3) {
		key := fmt.Sprint("stranded-", i)
		homeport(m.t, m.c, "put", "shop", key, "1", "--region", "east")
		m.records[key] = "1"
	}
	homeport(m.t, m.c, "failover", "--from", "east", "--yes")
	m.c.Must(m.c.Heal())
	homeport(m.t, m.c, "status", "--wait", "80s")
}

func (m *changing) liftQuota() {
	_, err := m.client.SetQuota(m.t.Context(), "shop", nil)
	m.c.Must(err)
	m.quota = ""
}

// One tenant goes through random changes, a takeover, replays and a deletion, and is then restored to random times.
func TestARestoreGivesBackTheWholeTenant(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1, RTT: 2 * time.Millisecond})
	m := &changing{t: t, c: c, client: c.Client(), random: rand.New(rand.NewPCG(*restoreSeed, 73))}
	m.records, m.indexes = map[string]string{}, map[string]string{}
	m.indexes["x0"] = describeIndex(&pb.IndexDefinition{Fields: []string{"/no"}, Unique: true})
	create := func() {
		const body = `{"home":"east","indexes":{"x0":{"fields":["/no"],"unique":true}}}`
		c.Must(c.Do("east-0", "PUT", "/v1/tenants/shop", body, "Idempotency-Key", "sign-up").OK())
	}
	a := startArchiver(t, c, t.TempDir())
	create()
	var times []string
	wanted := map[string]string{}
	replayAt := 60 + m.random.IntN(40)
	for i := range 100 {
		m.step()
		times = append(times, past.Spell(momentBetweenWrites().UnixMilli()))
		wanted[times[i]] = fmt.Sprint(m.wholeTenant)
		if i == 50 {
			m.strand()
		}
		if i == replayAt {
			m.liftQuota()
			homeport(t, c, "stranded", "replay", "--all", "--yes")
		}
	}
	m.takeNumber()
	a.awaitPast(time.Now())
	last, err := m.client.Tenant(t.Context(), "shop")
	c.Must(err)
	restore := func(at string) {
		homeport(t, c, "restore", a.dir, "--at", at, "--tenant", "shop", "--dry-run")
		said := homeport(t, c, "restore", a.dir, "--at", at, "--tenant", "shop", "--yes")
		if got := readWhole(t, c, "shop"); got != wanted[at] {
			t.Fatalf("restored to %s, the tenant is\n%s, and not\n%s\n%s", at, got, wanted[at], said)
		}
		m.takeNumber()
	}
	restore(times[replayAt])
	for range 9 {
		restore(times[m.random.IntN(len(times))])
	}

	// An application makes the tenant ready again, with the same key.
	homeport(t, c, "tenant", "delete", "shop", "--yes")
	create()
	m.client = c.Client()
	restore(times[0])
	if filled, err := m.client.Tenant(t.Context(), "shop"); filled.GetEpoch() <= last.Epoch+1_000_000 {
		t.Errorf("the tenant reached epoch %d, and its successor is %v: %v", last.Epoch, filled, err)
	}

	// Nothing tells the copy that the tenant had later epochs.
	homeport(t, c, "restore", a.dir, "--at", times[0], "--tenant", "shop", "--as", "copy", "--yes")
	if copied, err := m.client.Tenant(t.Context(), "copy"); copied.GetEpoch() <= last.Epoch+1_000_000 {
		t.Errorf("the tenant reached epoch %d, and its copy is %v: %v", last.Epoch, copied, err)
	}
}

func TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater(t *testing.T) {
	t.Parallel()
	c, ctx := harness.Start(t, local.Options{Shards: 1, RTT: 2 * time.Millisecond}), t.Context()
	homeport(t, c, "tenant", "create", "acme", "rival", "racing", "retried", "--home", "east")
	homeport(t, c, "put", "acme", "stock", fmt.Sprintf(`{"n":%d}`, crates), "--both")
	homeport(t, c, "put", "rival", "k", "1", "--both")
	a := startArchiver(t, c, t.TempDir())
	beforeTheCut := past.Spell(momentBetweenWrites().UnixMilli())
	c.Must(c.Cut())
	c.Must(placeOrder(ctx, c.Client(), "stranded"))
	homeport(t, c, "put", "rival", "k", "2")
	homeport(t, c, "put", "racing", "order", "1")
	retry := []string{"put", "retried", "order", "1", "--idempotency-key", "order"}
	homeport(t, c, retry...)
	inTheCut := filepath.Join(t.TempDir(), "backup")
	homeport(t, c, "backup", inTheCut, "--tenant", "acme")
	homeport(t, c, "failover", "--from", "east", "--yes")
	west := c.Client().In(pb.West)
	c.Must(errors.Join(placeOrder(ctx, west, "survivors-1"), placeOrder(ctx, west, "survivors-2")))
	homeport(t, c, "put", "rival", "k", "3", "--region", "west")
	homeport(t, c, append(retry, "--region", "west")...)
	beforeTheRejoin := past.Spell(momentBetweenWrites().UnixMilli())
	c.Must(c.Heal())
	homeport(t, c, "status", "--wait", "80s")

	before := past.Spell(momentBetweenWrites().UnixMilli())
	homeport(t, c, "add", "acme", "stock", "/n", "--by", "-1000")
	refused := func(item string, args ...string) {
		t.Helper()
		for _, how := range []string{"--dry-run", "--yes"} {
			said, err := harness.Run(t, append([]string{"restore", how, "--cluster", c.LayoutPath()}, args...)...)
			if err == nil || item == "" || !strings.Contains(said, item) {
				t.Errorf("%v %s should name %s, and says: %v\n%s", args, how, item, err, said)
			}
		}
	}
	items := map[string]string{}
	for item, err := range west.Stranded(ctx, "", pb.StrandedState_STRANDED_STATE_OPEN) {
		c.Must(err)
		if item.Tenant == "acme" {
			refused(item.Id, inTheCut) // The backup has the order, and not its key.
			for range 16 {             // The tenant's history then lacks the takeover.
				homeport(t, c, "move", "acme", "--to", "east")
				homeport(t, c, "move", "acme", "--to", "west")
			}
			refused(item.Id, inTheCut)
		}
		if item.Tenant == "racing" {
			restoreBesideAReplay(t, c, item)
			continue
		}
		_, err = west.Replay(ctx, item.Id, item.Tenant == "rival")
		c.Must(err)
		items[item.Tenant] = item.Id
	}
	a.awaitPast(time.Now())
	for range 2 {
		homeport(t, c, "restore", a.dir, "--at", before, "--tenant", "acme", "--yes")
		demandSoundShop(t, c, 3)
	}
	homeport(t, c, "restore", a.dir, "--at", beforeTheRejoin, "--tenant", "retried", "--yes")
	refused(items["rival"], a.dir, "--at", before, "--tenant", "rival")

	homeport(t, c, "restore", inTheCut, "--yes")
	demandSoundShop(t, c, 1)

	// The ledger goes with its tenant, and only the archive knows of the replay.
	homeport(t, c, "tenant", "delete", "acme", "--yes")
	refused(items["acme"], a.dir, "--at", before, "--tenant", "acme")
	homeport(t, c, "restore", a.dir, "--at", beforeTheCut, "--tenant", "acme", "--yes")
	demandSoundShop(t, c, 0)
}

// restoreBesideAReplay replays an item once a restore has read the ledger, and has made its first write.
func restoreBesideAReplay(t *testing.T, c *harness.Cluster, item *pb.StrandedWrite) {
	backup, err := archive.Check(bytes.NewReader(homeport(t, c, "backup", "-", "--tenant", item.Tenant)))
	c.Must(err)
	homeport(t, c, "put", item.Tenant, "damage", "1")
	tools := toolsFor(c)
	replay := sync.OnceFunc(func() {
		if _, err := tools.Client.Replay(t.Context(), item.Id, false); err != nil {
			t.Error(err)
		}
	})
	tools.Progress = func(archive.Totals) { replay() }
	_, err = tools.Restore(t.Context(), backup, planAs(t, tools, item.Tenant, item.Tenant))
	if !errors.Is(err, archive.ErrUndoesWrite) || !strings.Contains(err.Error(), item.Id) {
		t.Errorf("%s was replayed during the restore, which says: %v", item.Id, err)
	}
	_, err = tools.Restore(t.Context(), backup, planAs(t, tools, item.Tenant, item.Tenant))
	c.Must(err)
	homeport(t, c, "get", item.Tenant, "order")
}

func TestARestoreThatCorrectsAnotherConfirmsRepeatsAgain(t *testing.T) {
	t.Parallel()
	c, ctx := harness.Start(t, local.Options{Shards: 1, RTT: 2 * time.Millisecond}), t.Context()
	homeport(t, c, "tenant", "create", "acme", "--home", "east")
	homeport(t, c, "put", "acme", "stock", fmt.Sprintf(`{"n":%d}`, crates), "--both")
	a := startArchiver(t, c, t.TempDir())
	tooEarly := momentBetweenWrites()
	c.Must(placeOrder(ctx, c.Client(), "sale"))
	right := momentBetweenWrites()
	a.awaitPast(right)
	for _, at := range []time.Time{tooEarly, right} {
		homeport(t, c, "restore", a.dir, "--at", past.Spell(at.UnixMilli()), "--tenant", "acme", "--yes")
	}
	c.Must(placeOrder(ctx, c.Client(), "sale"))
	demandSoundShop(t, c, 1)
}

func TestTheToolsFindEachObstacleBeforeTheyWrite(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, local.Options{Shards: 1, RTT: 2 * time.Millisecond}), t.TempDir()
	file := func(lines ...string) string {
		path := filepath.Join(dir, "lines")
		c.Must(os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
		return path
	}
	refused := func(token, words string, args ...string) {
		t.Helper()
		was := homeport(t, c, "export")
		for _, dryRun := range []string{"--dry-run", "--dry-run=false"} {
			command := exec.Command(harness.Binary(t), append(args, dryRun, "--cluster", c.LayoutPath())...)
			command.Env = append(os.Environ(), "HOMEPORT_TOKEN="+token)
			if said, err := harness.Output(t, command); err == nil || !strings.Contains(said, words) {
				t.Errorf("%v %s said: %v\n%s", args, dryRun, err, said)
			}
		}
		if is := homeport(t, c, "export"); !bytes.Equal(was, is) {
			t.Errorf("%v changed\n%s to\n%s", args, was, is)
		}
	}
	const shop, record = `{"tenant":"shop","home":"east",`, `{"tenant":"shop","key":"k","value":{"no":1}}`
	homeport(t, c, "import", file(shop+`"max_bytes":1000}`, "\ufeff"+shop+`"indexes":{"a":{"fields":["/no"]}}}`,
		shop+`"indexes":{"b":{"fields":["/no"],"unique":true}}}`, record))
	if got := readWhole(t, c, "shop"); !regexp.MustCompile(`a:.* b:.* 1000`).MatchString(got) {
		t.Errorf("three lines gave the tenant %s", got)
	}
	refused(c.Token, "prefx", "import", file(shop+`"indexes":{"c":{"prefx":"cart","fields":["/no"],"expire":true}}}`))
	refused(c.Token, "another index", "import", file(shop+`"indexes":{"a":{"fields":["/other"]}}}`,
		`{"tenant":"shop","key":"later","value":1}`))

	homeport(t, c, "next", "shop", "invoice")
	backup, exported := filepath.Join(dir, "backup"), string(homeport(t, c, "export"))
	homeport(t, c, "backup", backup)
	application, err := c.Client().CreateCredential(t.Context(), "shop", "application", "")
	c.Must(err)
	refused(application, "admin", "import", file(strings.ReplaceAll(exported, "shop", "copy")))
	homeport(t, c, "import", file(exported, strings.ReplaceAll(exported, "shop", "copy")))
	inPlace, copied := homeport(t, c, "next", "shop", "invoice"), homeport(t, c, "next", "copy", "invoice")
	if string(inPlace) != "2\n" || len(copied) < 10 {
		t.Errorf("after number 1 and an import, the tenant gives %s and its copy %s", inPlace, copied)
	}

	homeport(t, c, "import", file(shop+`"max_bytes":null}`, `{"tenant":"shop","key":"newer","value":1}`))
	refused(application, "admin", "restore", backup, "--tenant", "shop", "--yes")
	homeport(t, c, "index", "delete", "shop", "b")
	c.Must(c.Cut())
	harness.Eventually(t, "East sees the cut", func() error {
		if status, err := c.Client().In(pb.East).Status(t.Context(), &pb.StatusRequest{}); err != nil || status.Link.Up {
			return errors.Join(errors.New("the link is up"), err)
		}
		return nil
	})
	refused(c.Token, "while the link is down", "restore", backup, "--tenant", "shop", "--yes")
}

// The cluster runs the previous release too, so it is at that one's level.
func TestWhatThePreviousReleaseSavedIsRestored(t *testing.T) {
	t.Parallel()
	old, dir := releases.Previous.Build(t), t.TempDir()
	c := harness.Start(t, local.Options{Binary: old, Shards: 1})
	homeport(t, c, "tenant", "create", "shop", "--home", "east")
	homeport(t, c, "put", "shop", "order-1", `{"no":1}`)
	follower := exec.Command(old, "backup", "--follow", dir, "--cluster", c.LayoutPath())
	c.Must(follower.Start())
	a := &archiver{t: t, dir: dir, process: follower}
	defer a.kill()
	a.awaitPast(time.Now())
	homeport(t, c, "index", "create", "shop", "by-no", "--field", "/no", "--unique")
	homeport(t, c, "put", "shop", "order-2", `{"no":2}`)
	want, at, backup := readWhole(t, c, "shop"), momentBetweenWrites(), filepath.Join(t.TempDir(), "backup")
	releases.RunIn(t, dir, old, "backup", backup, "--cluster", c.LayoutPath())
	a.awaitPast(at)
	homeport(t, c, "restore", dir, "--at", "end", "--dry-run")

	for _, source := range [][]string{{backup}, {dir, "--at", past.Spell(at.UnixMilli())}} {
		homeport(t, c, "put", "shop", "order-1", `{"no":3}`)
		homeport(t, c, "put", "shop", "order-2", `{"no":1}`)
		homeport(t, c, "index", "create", "shop", "deployed", "--field", "/no", "--expire")
		homeport(t, c, "tenant", "quota", "shop", "10")
		homeport(t, c, append([]string{"restore", "--yes"}, source...)...)
		if got := readWhole(t, c, "shop"); got != want {
			t.Errorf("from %v the tenant is\n%s, and not\n%s", source, got, want)
		}
	}
}

// The records are too many for one commit, and each has the value that another is to get.
func TestNoUniqueIndexStopsARestore(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, local.Options{Shards: 1, RTT: 2 * time.Millisecond})
	const records = 1500
	fill := func(valueOf func(i int) int) {
		var lines strings.Builder
		lines.WriteString(`{"tenant":"shop","home":"east","indexes":{"no":{"fields":["/no"],"unique":true}}}` + "\n")
		for i := range records {
			fmt.Fprintf(&lines, `{"tenant":"shop","key":"k%04d","value":{"no":%d}}`+"\n", i, valueOf(i))
		}
		_, err := toolsFor(c).Import(t.Context(), strings.NewReader(lines.String()))
		c.Must(err)
	}
	fill(func(i int) int { return i })
	want, backup := readWhole(t, c, "shop"), filepath.Join(t.TempDir(), "backup")
	homeport(t, c, "backup", backup)
	homeport(t, c, "index", "delete", "shop", "no")
	fill(func(i int) int { return records - 1 - i })
	homeport(t, c, "restore", backup, "--yes")
	if readWhole(t, c, "shop") != want {
		t.Error("the tenant is not as it was saved")
	}
}
