package quota

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

const mib = 1 << 20

// flood has some tenants of a credential take turns to reserve memory until none can, and returns what they got.
func flood(m *Memory, credential string, tenants int) (held []Holding) {
	for before := -1; before < len(held); {
		before = len(held)
		for i := range tenants {
			if h := (Holding{AccountOf(credential, fmt.Sprint("hog-", i)), 1 << 10}); m.Reserve(h) {
				held = append(held, h)
			}
		}
	}
	return held
}

func TestFloodsLeaveMemoryForTheRest(t *testing.T) {
	for _, c := range []struct{ tenants, leastMiB, mostMiB int }{{1, 31, 32}, {10, 44, 46}, {1000, 47, 48}} {
		m := NewMemory(64 * mib)
		held := flood(m, "shop", c.tenants)
		if m.Held() < c.leastMiB*mib || m.Held() > c.mostMiB*mib {
			t.Errorf("%d tenants hold %d bytes", c.tenants, m.Held())
		}
		if !m.Fits(Holding{AccountOf("shop", "neighbour"), 8 << 10}) || !m.Fits(Holding{AccountOf("other", "hog-0"), 4 * mib}) {
			t.Errorf("%d tenants left no room for the rest", c.tenants)
		}
		if m.Release(held...); m.Held() != 0 || len(flood(m, "shop", c.tenants)) != len(held) {
			t.Errorf("%d tenants were not given their memory back", c.tenants)
		}
	}
}

func TestMemoryIsBoundedHoweverManyCredentialsCome(t *testing.T) {
	m := NewMemory(64 * mib)
	for i := range 1000 {
		flood(m, fmt.Sprint(i), 3)
	}
	if m.Held() > 64*mib {
		t.Errorf("they hold %d bytes", m.Held())
	}
}

func TestNoTenantIsTakenForAHog(t *testing.T) {
	m, spent := NewMemory(64*mib), &Usage{}
	flood(m, "shop", 1)
	spent.Charge(AccountOf("shop", "hog-0"), time.Second)
	for i := range 40_000 {
		if p := AccountOf("shop", fmt.Sprint("tenant-", i)); !m.Fits(Holding{p, mib}) || !spent.Less(p, AccountOf("shop", "hog-0")) {
			t.Errorf("tenant %d pays for the hog", i)
		}
	}
}

// Each quota account always has work waiting. The hog's takes a hundred times as long, and the shop names a hundred tenants.
func TestQuotaAccountsThatWaitGetEqualTimeAndNotEqualTurns(t *testing.T) {
	q := Queue[string]{Usage: &Usage{}}
	q.Push(AccountOf("hog", ""), "hog")
	q.Push(AccountOf("modest", ""), "modest")
	for i := range 100 {
		q.Push(AccountOf("shop", fmt.Sprint(i)), "shop")
	}
	got := map[string]time.Duration{}
	for range 100_000 {
		account := q.Next()
		name, _ := q.Pop(account)
		took := map[string]time.Duration{"hog": 5 * time.Millisecond, "modest": 50 * time.Microsecond, "shop": 200 * time.Microsecond}[name]
		q.Push(account, name)
		q.Usage.Charge(account, took)
		got[name] += took
	}
	if shares := slices.Sorted(maps.Values(got)); len(shares) != 3 || shares[2] > shares[0]*11/10 {
		t.Errorf("they got %v", got)
	}
}

func TestUseIsForgottenAsOthersWork(t *testing.T) {
	var u Usage
	hog, idle := AccountOf("hog", ""), AccountOf("idle", "")
	if u.Charge(hog, time.Minute); !u.Less(idle, hog) {
		t.Error("the hog does not pay")
	}
	for range 2000 {
		u.Charge(AccountOf("shop", ""), time.Millisecond)
	}
	if u.Less(idle, hog) {
		t.Error("the hog still pays after two seconds of others' work")
	}
}

func TestCredentialsTakeTurnsAndSoDoTheirTenants(t *testing.T) {
	var q Queue[string]
	drain := func() (order []string) {
		for !q.Empty() {
			item, _ := q.Pop(q.Next())
			order = append(order, item)
		}
		return order
	}
	for _, item := range []string{"Aa1", "Aa2", "Aa3", "Ab1", "Ac1", "Bd1", "Bd2", "Ce1"} {
		q.Push(AccountOf(item[:1], item[1:2]), item)
	}
	q.PushFront(AccountOf("B", "d"), "Bd0")
	if got := drain(); !slices.Equal(got, []string{"Aa1", "Bd0", "Ce1", "Ab1", "Bd1", "Ac1", "Bd2", "Aa2", "Aa3"}) || len(q.accounts)+len(q.credentials) > 0 {
		t.Errorf("the order is %v, and %d quota accounts are remembered", got, len(q.accounts))
	}
}

func TestABacklogIsAnOverloadOnlyIfItKeepsGrowing(t *testing.T) {
	for name, c := range map[string]struct {
		lengthAt   func(ms int) int
		overloaded bool
	}{
		"a burst":          {func(ms int) int { return min(10*ms, 20_000-3*ms) }, false},
		"a flood":          {func(ms int) int { return ms }, true},
		"a node at a halt": {func(int) int { return 100 }, true},
	} {
		var b Backlog
		for ms := range 6000 {
			b.Observe(c.lengthAt(ms), machine.Instant(ms)*machine.Instant(time.Millisecond))
		}
		if b.Overloaded() != c.overloaded {
			t.Errorf("%s: overloaded is %v", name, b.Overloaded())
		}
		if b.Observe(0, machine.Instant(6100*time.Millisecond)); b.Overloaded() != c.overloaded {
			t.Errorf("%s: a moment's calm changed the verdict", name)
		}
		if b.Observe(0, machine.Instant(time.Minute)); b.Overloaded() {
			t.Errorf("%s: an empty queue is overloaded", name)
		}
	}
}

// Quota accounts share the account's cells. So when there are very many, each charge raises the ranks of others that wait.
func TestFindingWhoseTurnItIsDoesNotLookAtEveryQuotaAccount(t *testing.T) {
	var waiting turns
	for i := range 10_000 {
		waiting.Push(ranked{turn: &turn{}, arrival: uint64(i)})
	}
	looks := 0
	waiting.first(func(Account) float64 {
		looks++
		return 1
	})
	if looks > 100 {
		t.Errorf("it looked at %d", looks)
	}
}

func TestAnItemThatIsRemovedLeavesNothingBehind(t *testing.T) {
	var q Queue[int]
	a, b := AccountOf("hog", "a"), AccountOf("hog", "b")
	first, second, _, other := q.Push(a, 1), q.Push(a, 2), q.Push(a, 3), q.Push(b, 4)
	q.Remove(second)
	q.Remove(other)
	for _, want := range []int{1, 3} {
		if got, _ := q.Pop(q.Next()); got != want {
			t.Fatalf("the queue gave %d, want %d", got, want)
		}
		q.Remove(first) // which has left already
	}
	if !q.Empty() || len(q.accounts)+len(q.credentials) > 0 {
		t.Errorf("an empty queue remembers %d quota accounts", len(q.accounts))
	}
}

func TestAQuietTenantHasRoomThoughAnotherCredentialTookHalfOfWhatItsOwnHadLeft(t *testing.T) {
	m := NewMemory(64 * mib)
	flood(m, "shop", 2)
	flood(m, "other", 1)
	flood(m, "shop", 2)
	if !m.Fits(Holding{AccountOf("shop", "neighbour"), 8 << 10}) {
		t.Errorf("a small request is refused with %d MiB free", 64-m.Held()/mib)
	}
}

func TestQuietTenantsLeaveAnEighthHoweverManyTheyAre(t *testing.T) {
	m := NewMemory(64 * mib)
	flood(m, "shop", 10)
	if flood(m, "shop", 100_000); m.Held() > 56*mib {
		t.Errorf("they hold %d bytes", m.Held())
	}
}

func TestModestTenantsLeaveRoomForAQuietOne(t *testing.T) {
	m := NewMemory(64 * mib)
	flood(m, "shop", 3000)
	if !m.Fits(Holding{AccountOf("shop", "neighbour"), requestBytes}) {
		t.Errorf("they hold %d bytes", m.Held())
	}
}
