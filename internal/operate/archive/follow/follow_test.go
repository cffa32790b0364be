package follow

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"

	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func story(t *testing.T, tell func(*model)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { tell(newModel(t)) })
}

var shops = []string{"acme", "acme.2", "brief", "brief-2", "zest"}

func (m *model) files() (names []folder.Name) {
	generations, err := folder.List(m.dir)
	if err != nil {
		m.Fatal(err)
	}
	return slices.Concat(generations...)
}

func (m *model) path(name folder.Name) string { return filepath.Join(m.dir, name.String()) }

func (m *model) text(name folder.Name) string {
	compressed, _ := os.ReadFile(m.path(name))
	text, err := zstd.DecodeTo(nil, compressed)
	if err != nil {
		m.Fatalf("%v: %v", name, err)
	}
	return string(text)
}

func (m *model) lastFile() folder.Name {
	files := m.files()
	return files[len(files)-1]
}

func (m *model) versions(tenant, key string) (told []string) {
	a, err := past.Open(m.dir)
	if err == nil {
		_, err = a.History(tenant, key, func(v past.Version) error {
			told = append(told, fmt.Sprintf("%d=%s by %s", v.Seq, v.Value, v.By))
			return nil
		}, func(error) { told = append(told, "gap") })
	}
	if err != nil {
		m.Fatal(err)
	}
	return told
}

func TestEveryMomentIsKeptThroughKillsMergesAndNewCopies(t *testing.T) {
	story(t, func(m *model) {
		m.keep = 7 * 6 * time.Minute
		m.work(5*time.Second, shops...)
		stop := m.follow()
		began := time.Now()
		for i := range 10 {
			m.work(time.Duration(1+i*i*5)*time.Second, shops...)
			stop()
			last := m.path(m.lastFile())
			info, _ := os.Stat(last)
			os.Truncate(last, m.random.Int64N(info.Size())) // as a kill may leave it
			m.work(3*time.Second, shops...)
			stop = m.follow()
		}
		ended := time.Now()
		stop()
		for at := range m.between(began, ended, 60) {
			m.has(at)
		}
		m.refuses(began.Add(-3*time.Second), "acme", "before its beginning")
		m.refuses(ended.Add(time.Minute), "acme", "beyond its end")
		if last := m.lastFile(); last.Generation < 4 {
			m.Errorf("the last file is %v", last)
		}
		var want []string
		for _, h := range m.log {
			if h.Tenant == "acme" && h.at > began.UnixMilli() && len(h.Ops) > 0 && h.Ops[0].Key == "k1" {
				want = append(want, fmt.Sprintf("%d=%s by shop", h.Seq, h.Ops[0].Value))
			}
		}
		if told := m.versions("acme", "k1"); len(told) > len(want)+1 || !slices.Equal(told[len(told)-len(want):], want) {
			m.Errorf("the history is\n%q, and not\n%q", told, want)
		}
	})
}

func TestMergesBoundTheFiles(t *testing.T) {
	story(t, func(m *model) {
		stop := m.follow()
		began := time.Now()
		m.work(25*time.Minute, shops...)
		stop()
		generations, _ := folder.List(m.dir)
		chain, err := folder.Load(m.dir, generations[0])
		if err != nil || len(chain) > 64 || chain[0].File.Name.Level != 2 || len(m.files()) > 400 {
			m.Errorf("a chain of %d among %d files: %v", len(chain), len(m.files()), err)
		}
		for at := range m.between(began, began.Add(25*time.Minute), 20) {
			m.has(at)
		}
	})
}

func TestABusyTenantIsReadFromDigests(t *testing.T) {
	story(t, func(m *model) {
		m.create("acme")
		m.create("acme-2")
		stop := m.follow()
		began := time.Now()
		for i := range 140 {
			m.put("acme", fmt.Sprint("k", i%3), fmt.Sprintf(`"%d%s"`, i, strings.Repeat(" ", 100<<10)))
			m.write("acme", &pb.Op{Key: fmt.Sprint("k", i%5)}, &pb.Op{Key: fmt.Sprint("once", i), Value: []byte("1")})
			m.put("acme-2", "k", fmt.Sprint(i))
			if i == 45 {
				quota := &pb.Tenant{Name: "acme", OwnQuota: true, MaxBytes: new(uint64(1000))}
				m.happen(&pb.Change{Kind: pb.ChangeQuota, Tenant: "acme", Tenants: []*pb.Tenant{quota}})
			}
			time.Sleep(time.Second)
		}
		stop()
		digests := 0
		for _, name := range m.files() {
			file, _ := folder.Describe(m.dir, name)
			r, _ := file.Open()
			if digest, _ := r.Digest("acme"); digest != nil {
				digests++
			}
			r.Close()
		}
		if digests < 2 {
			m.Errorf("%d files have a digest", digests)
		}
		for at := range m.between(began, began.Add(140*time.Second), 20) {
			m.has(at)
		}
		if told := m.versions("acme", "once70"); len(told) != 1 || told[0] != "142=1 by shop" {
			m.Errorf("the history is %q", told)
		}
	})
}

func TestAGapIsRefusedForEveryTenant(t *testing.T) {
	story(t, func(m *model) {
		m.create("quiet")
		m.create("gone")
		m.create("acme")
		stop := m.follow()
		m.put("acme", "k", "1")
		before := time.Now()
		stop()
		m.put("acme", "k", "2")
		m.put("gone", "k", "2")
		m.create("new")
		time.Sleep(time.Minute)
		within := time.Now()
		time.Sleep(time.Minute)
		m.put("acme", "k", "3")
		m.delete("gone")
		m.trim()
		stop = m.follow()
		m.put("acme", "k", "4")
		after := time.Now()
		stop()

		m.has(before)
		m.has(after)
		for _, name := range []string{"acme", "gone", "new", "quiet"} {
			m.refuses(within, name, "in a gap")
		}
		if told := strings.Join(m.versions("acme", "k"), ", "); told != "1=1 by shop, gap, 3=3 by , 4=4 by shop" {
			m.Errorf("the history is %s", told)
		}
	})
}

func TestAQuotaThatWasSetInAGapIsNotMissed(t *testing.T) {
	story(t, func(m *model) {
		setQuota := func(name string, bytes *uint64) {
			quota := &pb.Tenant{Name: name, OwnQuota: bytes != nil, MaxBytes: bytes}
			m.happen(&pb.Change{Kind: pb.ChangeQuota, Tenant: name, Tenants: []*pb.Tenant{quota}})
		}
		m.create("kept")
		m.create("reverted")
		m.follow()()
		setQuota("kept", new(uint64(1000)))
		setQuota("reverted", new(uint64(1000)))
		time.Sleep(time.Minute)
		within := time.Now()
		time.Sleep(time.Minute)
		setQuota("reverted", nil)
		m.trim()
		stop := m.follow()
		after := time.Now()
		stop()
		m.refuses(within, "kept", "in a gap")
		m.refuses(within, "reverted", "in a gap")
		m.has(after)
	})
}

func TestAHistoryTellsOfAGapInWhichItsTenantCameOrWent(t *testing.T) {
	story(t, func(m *model) {
		for _, name := range []string{"gone", "namesake", "quiet"} {
			m.create(name)
			m.put(name, "k", "1")
		}
		m.follow()()
		m.put("gone", "k", "2")
		m.delete("gone")
		m.delete("namesake")
		for _, name := range []string{"namesake", "new"} {
			m.create(name)
			m.put(name, "k", "2")
			m.put(name, "k", "3")
		}
		m.trim()
		m.follow()()
		for name, want := range map[string]string{
			"gone": "1=1 by , gap, 0= by ", "namesake": "1=1 by , gap, 2=3 by ", "new": "gap, 2=3 by ", "quiet": "1=1 by ",
		} {
			if told := strings.Join(m.versions(name, "k"), ", "); told != want {
				m.Errorf("the history of %s is %q, and not %q", name, told, want)
			}
		}
	})
}

func TestWritesThatADeletionErasedAreAGap(t *testing.T) {
	story(t, func(m *model) {
		m.create("acme")
		stop := m.follow()
		m.put("acme", "k", "1")
		stop()
		before := time.Now()
		time.Sleep(time.Second)
		m.put("acme", "k", "2")
		erased := m.log[len(m.log)-1].Change
		erased.Kind, erased.Ops = pb.ChangeErased, nil
		time.Sleep(time.Second)
		m.delete("acme")
		m.follow()()
		m.has(before)
		m.refuses(before.Add(time.Second), "acme", "deleted before the archive had its writes")
		m.has(before.Add(2 * time.Second))
	})
}

func TestATenantWithADamagedRecordHoldsUpNoOther(t *testing.T) {
	story(t, func(m *model) {
		m.create("acme")
		m.create("bad")
		m.put("bad", "k", "1")
		m.damaged["bad"] = true
		stop := m.follow()
		within := time.Now()
		stop()
		m.has(within, "acme")
		m.refuses(within, "bad", "damaged record")
		if _, err := m.restore(within); err == nil {
			m.Error("a restore of all does not name it")
		}
		clear(m.damaged)
		stop = m.follow()
		after := time.Now()
		stop()
		m.refuses(within, "bad", "in a gap")
		m.has(after)
	})
}

// spoil makes a file go missing, or damages its first block or its summary.
var spoil = map[string]func(path string){
	"missing": func(path string) { os.Remove(path) },
	"block":   func(path string) { flip(path, 20) },
	"summary": func(path string) { flip(path, -30) },
}

func flip(path string, offset int) {
	text, _ := os.ReadFile(path)
	text[(offset+len(text))%len(text)] ^= 4
	os.WriteFile(path, text, 0o600)
}

func TestASpoiledFileIsNamedAndThenMended(t *testing.T) {
	for how, spoil := range spoil {
		for _, logsReach := range []bool{true, false} {
			t.Run(fmt.Sprint(how, logsReach), func(t *testing.T) {
				story(t, func(m *model) { spoilAndMend(m, spoil, how == "block", logsReach) })
			})
		}
	}
}

// fileOfTheLastEvents waits for that file to be written, and then for so long that the next event goes to another.
func (m *model) fileOfTheLastEvents() folder.Name {
	time.Sleep(time.Second)
	defer time.Sleep(2 * time.Second)
	return m.lastFile()
}

func spoilAndMend(m *model, spoil func(string), hidesNoName, logsReach bool) {
	m.create("acme")
	m.create("acme.2")
	m.create("quiet-since")
	stop := m.follow()
	m.put("acme", "k", "1")
	before := time.Now()
	time.Sleep(2100 * time.Millisecond)
	m.put("acme", "k", "2")
	m.put("quiet-since", "k", "1")
	spoiled := m.fileOfTheLastEvents()
	m.put("acme", "other", "3")
	m.put("acme.2", "k", "1")
	after := time.Now()
	stop()
	spoil(m.path(spoiled))

	m.has(before)
	m.refuses(after, "acme", spoiled.String())
	m.refuses(after, "quiet-since", spoiled.String())
	m.has(after, "acme.2")
	if got, err := m.restore(after); len(got) != 1 || !strings.Contains(fmt.Sprint(err), "any tenant that began in it") && !hidesNoName {
		m.Errorf("a restore of all has %v: %v", got, err)
	}
	if !logsReach {
		m.trim()
	}
	stop = m.follow()
	mended := time.Now()
	stop()
	m.has(mended)
	m.has(before)
	m.has(after, "acme.2")
	if logsReach {
		m.has(after)
	} else {
		m.refuses(after, "acme", spoiled.String())
	}
	if !strings.Contains(strings.Join(m.warnings, "\n"), spoiled.String()) {
		m.Errorf("the follower said %q", m.warnings)
	}
}

func TestAMissingFileSparesATenantWhoseNextWriteOrCopyComesMuchLater(t *testing.T) {
	story(t, func(m *model) {
		m.keep = 7 * 40 * time.Second
		for _, name := range []string{"hit", "idle", "slow"} {
			m.create(name)
		}
		stop := m.follow()
		time.Sleep(100 * time.Millisecond)
		m.put("hit", "k", "1")
		missing := m.fileOfTheLastEvents()
		after := time.Now()
		time.Sleep(15 * time.Second)
		m.put("slow", "k", "1")
		time.Sleep(5 * time.Second)
		stop()
		time.Sleep(20 * time.Second)
		m.follow()()
		os.Remove(m.path(missing))
		m.has(after, "idle", "slow")
		m.refuses(after, "hit", missing.String())
	})
}

func TestAQuotaThatWasSetInASpoiledFileIsNotMissed(t *testing.T) {
	for how, spoil := range spoil {
		t.Run(how, func(t *testing.T) {
			story(t, func(m *model) {
				m.create("acme")
				stop := m.follow()
				before := time.Now()
				time.Sleep(2100 * time.Millisecond)
				quota := &pb.Tenant{Name: "acme", OwnQuota: true, MaxBytes: new(uint64(1000))}
				m.happen(&pb.Change{Kind: pb.ChangeQuota, Tenant: "acme", Tenants: []*pb.Tenant{quota}})
				spoiled := m.fileOfTheLastEvents()
				m.put("acme", "k", "1")
				after := time.Now()
				stop()
				spoil(m.path(spoiled))
				m.has(before)
				m.refuses(after, "acme", spoiled.String())
			})
		})
	}
}

func TestAFileThatIsSpoiledUnderARunningFollowerIsMended(t *testing.T) {
	for how, spoil := range spoil {
		t.Run(how, func(t *testing.T) {
			story(t, func(m *model) {
				stop := m.follow()
				began := time.Now()
				m.work(10*time.Second, shops...)
				spoil(m.path(m.files()[6]))
				m.work(50*time.Second, shops...)
				stop()
				for at := range m.between(began, began.Add(time.Minute), 20) {
					m.has(at)
				}
			})
		})
	}
}

func TestNoDamagedByteChangesWhatIsRestored(t *testing.T) {
	story(t, func(m *model) {
		stop := m.follow()
		m.work(3*time.Second, "acme")
		at := time.Now()
		stop()
		path := m.path(m.files()[3])
		info, _ := os.Stat(path)
		for i := range int(info.Size()) {
			flip(path, i)
			if _, err := m.restore(at, "acme"); !errors.Is(err, past.ErrNotKept) {
				m.has(at, "acme")
			}
			flip(path, i)
		}
	})
}

func TestADeletedTenantLeavesWithinKeep(t *testing.T) {
	story(t, func(m *model) {
		m.keep = 70 * time.Second
		m.create("secret")
		m.put("secret", "k", `"a secret"`)
		stop := m.follow()
		m.work(time.Minute, "acme")
		m.delete("secret")
		m.work(m.keep-2*time.Second, "acme")
		m.has(time.Now().Add(-m.keep*6/7+3*time.Second), "acme")
		stop()
		for _, name := range m.files() {
			if text := m.text(name); strings.Contains(text, "secret") {
				m.Errorf("%v has %s", name, text)
			}
		}
	})
}

func TestAWrongCalendarMovesNoWriteFar(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(skew.String(), func(t *testing.T) {
			story(t, func(m *model) {
				m.create("acme")
				stop := m.follow()
				var between []time.Time
				for i := range 4 {
					m.skew = skew * time.Duration(i%2)
					m.put("acme", "k", fmt.Sprint(i))
					time.Sleep(time.Second)
					between = append(between, time.Now())
					time.Sleep(time.Second)
				}
				stop()
				for _, at := range between {
					m.has(at)
				}
			})
		})
	}
}

func TestAFolderThatCannotBeWrittenCostsOnlyTime(t *testing.T) {
	story(t, func(m *model) {
		stop := m.follow()
		began := time.Now()
		m.work(5500*time.Millisecond, shops...)
		os.Rename(m.dir, m.dir+".away")
		m.work(20*time.Second, shops...)
		os.Rename(m.dir+".away", m.dir)
		m.work(5*time.Second, shops...)
		stop()
		for at := range m.between(began, began.Add(30*time.Second), 20) {
			m.has(at)
		}
		if !strings.Contains(strings.Join(m.warnings, "\n"), "cannot be written") {
			m.Errorf("the follower said %q", m.warnings)
		}
	})
}

func TestAFolderHasOneWriterAndOneCluster(t *testing.T) {
	story(t, func(m *model) {
		stop := m.follow()
		if err := m.follower().Run(m.Context()); !errors.Is(err, ErrTaken) {
			m.Errorf("a second writer on this machine: %v", err)
		}
		elsewhere := m.follower()
		elsewhere.host = "another machine"
		if err := elsewhere.watch(m.Context()); !errors.Is(err, ErrTaken) {
			m.Errorf("a second writer on another machine: %v", err)
		}
		stop()
		if err := elsewhere.watch(m.Context()); err != nil {
			m.Errorf("a successor on another machine: %v", err)
		}
		other := m.follower()
		other.Cluster = "theirs"
		if err := other.Run(m.Context()); !errors.Is(err, errOtherCluster) {
			m.Errorf("another cluster: %v", err)
		}
	})
}

func TestOfTwoWritersThatBothStartedOneStops(t *testing.T) {
	story(t, func(m *model) {
		m.follow()()
		began := time.Now()
		ended := make(chan error, 2)
		for range 2 {
			go func() { ended <- m.follower().record(m.Context()) }()
		}
		m.work(10*time.Second, shops...)
		if len(ended) != 1 || !errors.Is(<-ended, ErrTaken) {
			m.Fatal("not just one has stopped")
		}
		time.Sleep(2500 * time.Millisecond)
		for at := range m.between(began, began.Add(10*time.Second), 10) {
			m.has(at)
		}
		m.Cleanup(func() { <-ended })
	})
}
