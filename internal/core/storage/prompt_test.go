package storage

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestAPromptReadIsRightOrElseWouldWait(t *testing.T) {
	const records = 3000 // which the table of hot values has no room for
	s, random := newShop(t, records), rand.New(rand.NewPCG(1, 1))
	var cachedReads, answered, deferred int
	s.disk.cached = func() bool {
		cached := random.IntN(3) > 0
		if cached {
			cachedReads++
		}
		return cached
	}
	var live Live
	live.Open(s.space, true)
	u := &unpacker{}
	check := func(key, value []byte) bool {
		if got, want := string(value), s.model[string(key)]; got != want && got != unpackedMark+want {
			t.Fatalf("%s is shown as %.20q, and is %.20q", key, got, want)
		}
		return true
	}
	for step := range 3000 {
		if step%100 == 0 {
			s.write(10)
		}
		n, before := random.IntN(records-5), s.disk.reads-cachedReads
		var value []byte
		var err error
		switch step % 3 {
		case 0:
			value, err = live.Get(record(n))
		case 1:
			value, err = u.Unpacking.Get(&live, record(n), u)
		default:
			shown := 0
			err = u.Unpacking.Scan(&live, Span{Start: record(n), End: record(n + 5)}, u, func(key, value []byte) bool {
				shown++
				return check(key, value)
			})
			if value = []byte(s.model[string(record(n))]); err == nil && shown != 5 {
				t.Fatalf("a scan of 5 records showed %d", shown)
			}
		}
		switch {
		case s.disk.reads-cachedReads != before:
			t.Fatalf("step %d waited for the disk", step)
		case errors.Is(err, ErrWouldWait):
			deferred++
		default:
			must(t, err)
			check(record(n), value)
			answered++
		}
	}
	if answered < 100 || deferred < 100 {
		t.Errorf("%d reads were answered, and %d would have waited", answered, deferred)
	}
}

func TestAHitThatIsCheckedGoesToTheDiskEvenIfItIsPrompt(t *testing.T) {
	s := newShop(t, 1)
	s.readOften(s.space, s.model, 1)
	var live Live
	live.Open(s.space, true)
	u := &unpacker{}
	s.space.Store().CheckSomeHits()
	before := s.disk.reads
	_, err := u.Unpacking.Get(&live, record(0), u)
	must(t, err)
	must(t, u.Unpacking.Scan(&live, Span{Start: record(0), End: record(1)}, u, func(_, _ []byte) bool { return true }))
	if reads := s.disk.reads - before; reads != 2 {
		t.Errorf("a get and a scan made %d reads of the disk", reads)
	}
}

func TestALookupThatACheckpointOvertakesFindsTheNewValue(t *testing.T) {
	s := newShop(t, 5)
	l := lookUp(s.space, record(0), LookupSteps)
	s.write(1)
	s.save()
	u := &unpacker{}
	value, err := u.Finish(&Live{Space: s.space}, l, u)
	must(t, err)
	if want := s.model[string(record(0))]; !strings.HasSuffix(string(value), want) {
		t.Errorf("it found %.30q, and not %.30q", value, want)
	}
}
