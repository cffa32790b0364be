package follow

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/operate/archive/past"
)

func TestWhatWasCaughtUpOnAfterAStopIsKept(t *testing.T) {
	story(t, func(m *model) {
		m.keep = 70 * time.Second
		m.create("acme")
		m.follow()()
		m.work(65*time.Second, "acme")
		stop := m.follow()
		for range 20 {
			m.work(5*time.Second, "acme")
			m.has(time.Now().Add(-m.keep * 6 / 7))
		}
		stop()
		if first := m.files()[0]; first.Generation == 1 {
			m.Errorf("%v is still there", first)
		}
	})
}

func TestMendingKeepsWhatTheLogsNoLongerGive(t *testing.T) {
	story(t, func(m *model) {
		m.erases = true
		m.create("acme")
		stop := m.follow()
		idle := m.fileOfTheLastEvents()
		m.put("acme", "k", "1")
		time.Sleep(2 * time.Second)
		before := time.Now()
		time.Sleep(2 * time.Second)
		m.delete("acme")
		stop()
		os.Remove(m.path(idle))
		stop = m.follow()
		time.Sleep(spareFor + 4*reviewPeriod)
		stop()
		m.has(before)
		if told := strings.Join(m.versions("acme", "k"), ", "); told != "1=1 by shop, 0= by " || len(m.erased) == 0 {
			m.Errorf("the history is %s, and the feed erased %v", told, m.erased)
		}
	})
}

func TestACopyGoesOnAfterAChangeOfSettings(t *testing.T) {
	story(t, func(m *model) {
		m.interrupts = true
		m.create("acme")
		m.put("acme", "k", "1")
		stop := m.follow()
		at := time.Now()
		stop()
		m.has(at)
		if told := m.versions("acme", "k"); len(told) != 1 {
			m.Errorf("the history is %q", told)
		}
	})
}

func TestAHistoryTellsNothingTwiceWhereCopiesOverlap(t *testing.T) {
	story(t, func(m *model) {
		m.keep, m.interrupts = 7*10*time.Second, true
		stop := m.follow()
		var want []string
		for range 70 {
			m.create("acme")
			m.put("acme", "k", "1")
			time.Sleep(400 * time.Millisecond)
			m.delete("acme")
			time.Sleep(10 * time.Millisecond)
			want = append(want, "1=1 by shop", "0= by ")
		}
		stop()
		if told := m.versions("acme", "k"); fmt.Sprint(told) != fmt.Sprint(want) || m.lastFile().Generation < 3 {
			m.Errorf("the history has %d versions, and not %d: %q", len(told), len(want), told)
		}
	})
}

func TestAnArchiveSaysOnlyWhatItsFolderHas(t *testing.T) {
	story(t, func(m *model) {
		m.create("acme")
		f := m.follower()
		ctx, cancel := context.WithCancel(m.Context())
		ended := make(chan error)
		go func() { ended <- f.Run(ctx) }()
		time.Sleep(3500 * time.Millisecond)
		os.Rename(m.dir, m.dir+".lost")
		time.Sleep(8 * time.Second)
		os.Mkdir(m.dir, 0o700)
		time.Sleep(5 * time.Second)
		if through := f.Progress().Through; time.Since(through) > 3*time.Second {
			m.Errorf("it has come only to %v", through)
		}
		m.has(f.Progress().Through)
		if err := past.Verify(ctx, m.dir); err != nil {
			m.Error(err)
		}
		cancel()
		<-ended
	})
}

func TestAVerificationFindsAnySpoiledFileOfAnEarlierCopy(t *testing.T) {
	for how, spoil := range spoil {
		t.Run(how, func(t *testing.T) {
			story(t, func(m *model) {
				m.keep = 7 * 10 * time.Second
				m.create("acme")
				stop := m.follow()
				m.work(25*time.Second, "acme")
				stop()
				if err := past.Verify(m.Context(), m.dir); err != nil {
					m.Fatal(err)
				}
				spoiled := m.files()[4]
				spoil(m.path(spoiled))
				if err := past.Verify(m.Context(), m.dir); !strings.Contains(fmt.Sprint(err), spoiled.String()) {
					m.Errorf("%v is spoiled, and it says: %v", spoiled, err)
				}
			})
		})
	}
}

func TestATimeAtWhichATenantWasLeftOutStaysRefused(t *testing.T) {
	story(t, func(m *model) {
		m.create("bad")
		m.put("bad", "k", "1")
		m.follow()()
		m.damaged["bad"] = true
		m.put("bad", "k", "2")
		m.trim()
		stop := m.follow()
		within := time.Now()
		time.Sleep(20 * time.Second)
		stop()
		clear(m.damaged)
		m.follow()()
		m.refuses(within, "bad", "in a gap")
	})
}

func TestTheLastCopyOfADamagedTenantIsKept(t *testing.T) {
	story(t, func(m *model) {
		m.keep = 70 * time.Second
		m.create("bad")
		m.put("bad", "k", "1")
		stop := m.follow()
		sound := time.Now()
		stop()
		m.damaged["bad"] = true
		stop = m.follow()
		time.Sleep(3 * m.keep)
		stop()
		m.has(sound)
		clear(m.damaged)
		stop = m.follow()
		time.Sleep(m.keep / 2)
		stop()
		m.refuses(sound, "bad", "before its beginning")
	})
}

func TestAnOverstatedLagTakesBackNoTime(t *testing.T) {
	story(t, func(m *model) {
		m.create("acme")
		stop := m.follow()
		m.work(5*time.Second, "acme")
		at := time.Now()
		stop()
		m.overstated = time.Hour
		m.follow()()
		m.has(at)
	})
}

// The second generation copies the tenant, which is then written while the first still goes on.
func TestAnEarlierCopyIsNoWitnessOfAMissingFile(t *testing.T) {
	story(t, func(m *model) {
		m.keep = 7 * 10 * time.Second
		m.create("acme")
		m.slowCopies = 5 * time.Second
		stop := m.follow()
		for m.lastFile().Generation < 2 {
			time.Sleep(100 * time.Millisecond)
		}
		m.put("acme", "k", "1")
		time.Sleep(time.Millisecond)
		at := time.Now()
		time.Sleep(10 * time.Second)
		stop()
		m.has(at)
		for _, name := range m.files() {
			if name.Generation == 1 && strings.Contains(m.text(name), `"event":"write"`) {
				os.Remove(m.path(name))
			}
		}
		m.refuses(at, "acme", "is missing")
	})
}

// This is the peak at a hundredth of its size, with pages that take as long as a busy cluster's.
func TestALargeClusterIsKeptUpWith(t *testing.T) {
	story(t, func(m *model) {
		m.shards, m.pageItems = 48, 10
		for i := range 250 {
			m.create(fmt.Sprint("shop-", i))
		}
		stop := m.follow()
		for i := range 250 * 20 {
			m.put(fmt.Sprint("shop-", i%250), "k", fmt.Sprint(i))
			time.Sleep(4 * time.Millisecond)
		}
		at := time.Now()
		stop()
		m.has(at)
	})
}

func TestAFullFolderGivesUpItsSpareFilesAtOnce(t *testing.T) {
	story(t, func(m *model) {
		stop := m.follow()
		m.work(45*time.Second, "acme")
		at := time.Now()
		stop()
		running, _, err := m.follower().resume(m.Context())
		if err != nil {
			m.Fatal(err)
		}
		before := folder.Size(m.dir)
		running[0].lacksRoom.Store(true)
		err = running[0].review(map[folder.Name]time.Time{})
		if err != nil || folder.Size(m.dir) >= before || len(m.files()) != len(running[0].chain) {
			m.Errorf("the folder still has %v: %v", m.files(), err)
		}
		m.has(at)
	})
}

func TestDamagedLastFilesAreNotTakenForTheEnd(t *testing.T) {
	story(t, func(m *model) {
		m.create("acme")
		m.follow()()
		files := m.files()
		for i, name := range []folder.Name{files[len(files)-1], files[len(files)-2]} {
			spoil["summary"](m.path(name))
			warned := slices.Contains(m.versions("acme", "k"), "gap")
			if err := past.Verify(m.Context(), m.dir); (err != nil) != (i == 1) || warned != (i == 1) {
				m.Errorf("with %d damaged files, the history warned (%v), and a verification says %v", i+1, warned, err)
			}
		}
	})
}
