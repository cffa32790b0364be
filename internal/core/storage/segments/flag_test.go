package segments

import (
	"testing"

	"tidewell.dev/homeport/internal/vfs/memfs"
)

func TestEveryPageHasTheFlagUntilItIsCleared(t *testing.T) {
	fs := memfs.NewCrashable()
	s := newSubject(t, 1, fs)
	s.store.flags = func(key, value []byte) (flagged, decides bool) { return string(value) == "on", string(key) == "kea" }
	wantEveryPage := func(flagged bool) {
		t.Helper()
		restarted := s.reopened(fs.CrashClone(memfs.Crash{}))
		restarted.holds(restarted.space, s.model)
		v := restarted.space.current.Load()
		if len(v.pages) < 5 || restarted.space.MayBeFlagged() != flagged {
			t.Fatalf("that a space of %d pages is flagged is not %v", len(v.pages), flagged)
		}
		for i, p := range v.pages {
			if base, _ := v.fetch(p.base, nil); base.flagged() != flagged {
				t.Fatalf("that page %d is flagged is not %v", i, flagged)
			}
		}
	}
	s.churn(1000, 1000)
	for _, setting := range []string{"on", "off"} {
		s.save(Edit{Pairs: map[string][]byte{"kea": []byte(setting)}})
		wantEveryPage(setting == "on")
		for range 10 {
			s.churn(300, 2000)
			s.compact()
		}
		wantEveryPage(setting == "on")
	}
}
