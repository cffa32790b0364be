package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Few tenants and few keys, so that writes collide.
const firstTenants = 40

var keys = []string{"a", "b", "c", "d"}

// Buyers know only what they were told, and are often out of date, as real clients are.
type buyers struct {
	*client
	name    string
	counter atomic.Int64
	logs    []answer

	mu      sync.Mutex
	tenants []*belief
	places  map[string]bookmark // of the logs' readers, by region and log
}

type belief struct {
	name   string
	epoch  int
	etags  map[string]string
	tokens []string
	writes []*write
	slips  []string // keys that are each put once, and then deleted by a write of that name
}

func load(stop context.Context, c *client, rate int) (err error) {
	b := &buyers{client: c, name: fmt.Sprintf("audit-%04x", rand.IntN(1<<16)), places: map[string]bookmark{}}
	for i := range firstTenants {
		name, home := b.fresh(), regions[i%2]
		if _, err := insist(func() *call { return c.create(home, name, home) }); err != nil {
			return err
		}
		b.adopt(name, 1+i%2)
	}
	if b.logs, err = c.pages(call{Region: "east", Kind: "logs"}, "/v1/logs"); err != nil {
		return err
	}
	if err := probeLimits(c); err != nil {
		return err
	}
	fmt.Println("sending load")

	var underWay sync.WaitGroup
	defer underWay.Wait()
	for next := time.Now(); stop.Err() == nil; time.Sleep(time.Until(next)) {
		underWay.Go(b.act)
		next = next.Add(time.Second / time.Duration(rate))
	}
	return nil
}

func (b *buyers) fresh() string { return fmt.Sprintf("%s-%d", b.name, b.counter.Add(1)) }

func (b *buyers) adopt(name string, epoch int) {
	b.locked(func() {
		b.tenants = append(b.tenants, &belief{name: name, epoch: epoch, etags: map[string]string{}, tokens: []string{""}})
	})
}

func (b *buyers) locked(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

// recent picks one of the last n.
func recent[T any](from []T, n int) T { return pick(from[max(0, len(from)-n):]) }

func (b *buyers) act() {
	var t *belief
	b.locked(func() {
		if t = pick(b.tenants[:firstTenants]); chance(0.1) {
			t = recent(b.tenants, 8)
		} else if chance(0.15) {
			t = pick(b.tenants) // most of these have been left alone for long enough to be on disk only
		}
	})
	switch region, dice := pick(regions), rand.IntN(1000); {
	case dice < 450:
		b.save(t)
	case dice < 490:
		b.repeat(region, t)
	case dice < 920:
		b.look(region, t)
	case dice < 940:
		b.walk(region, t)
	case dice < 960:
		b.send(call{Region: region, Kind: "status"}, "GET", "/v1/status", "")
	case dice < 980:
		b.follow(region, pick(b.logs).Name)
	case dice < 997:
		b.reconcile(region, t)
	case dice < 999:
		body := fmt.Sprintf(`{"to": %q, "tenants": [%q]}`, other(region), t.name)
		b.send(call{Region: region, Kind: "move", Tenant: t.name}, "POST", "/v1/moves", body)
	default:
		b.found(region)
	}
}

// save makes a new write, mostly at the owner, and usually retries it if it fails.
func (b *buyers) save(t *belief) {
	w := &write{ID: b.fresh(), Both: chance(0.1)}
	for i, k := range rand.Perm(len(keys))[:pick([]int{1, 1, 2, 3})] {
		if w.Ops = append(w.Ops, op{Key: keys[k]}); i == 0 || chance(0.5) {
			w.Ops[i].Doc = document(w.ID, keys[k])
		}
	}
	var region string
	b.locked(func() {
		if len(t.slips) > 0 && chance(0.1) {
			w.ID, w.Ops, t.slips = t.slips[0], []op{{Key: t.slips[0]}}, t.slips[1:]
		} else if slip := b.fresh(); len(t.slips) < 2 && chance(0.1) {
			w.Ops, t.slips = append(w.Ops, op{slip, document(w.ID, slip)}), append(t.slips, slip)
		}
		if region = writer(t.epoch); chance(0.35) {
			region = other(region)
		}
		if chance(0.15) {
			w.Epoch = max(1, t.epoch-pick([]int{0, 0, 0, 1}))
		}
		if len(w.Ops) == 1 && chance(0.5) {
			w.Cond = t.etags[w.Ops[0].Key]
		}
		t.writes = append(t.writes, w)
	})
	for range 3 {
		if k := b.try(region, t, w); k.served() || chance(0.5) {
			return
		}
		time.Sleep(rand.N(time.Second))
		region = pick(regions)
	}
}

// repeat sends an earlier write again: one that is still under way, one from before a takeover, or any.
func (b *buyers) repeat(region string, t *belief) {
	var w *write
	b.locked(func() {
		if len(t.writes) > 0 {
			w = recent(t.writes, pick([]int{1, 1, 300, len(t.writes)}))
		}
	})
	if w != nil {
		b.try(region, t, w)
	}
}

func (b *buyers) try(region string, t *belief, w *write) *call {
	k := b.write(region, t.name, w)
	if a := k.answer(); k.ok() {
		b.locked(func() {
			t.epoch, t.tokens = max(t.epoch, a.Epoch), append(t.tokens, a.Token)
			t.etags[w.Ops[0].Key], t.etags[w.Ops[len(w.Ops)-1].Key] = a.ETag, a.ETag
		})
		if chance(0.15) {
			b.read(call{Region: pick(regions), Tenant: t.name, Subject: w.Ops[0].Key, After: a.Token})
		}
	}
	return k
}

func (b *buyers) look(region string, t *belief) {
	k := call{Region: region, Tenant: t.name}
	if chance(0.5) {
		k.Subject = pick(keys)
	}
	if chance(0.3) {
		b.locked(func() { k.After = recent(t.tokens, pick([]int{1, 1, 200, len(t.tokens)})) })
	}
	got := b.read(k)
	b.locked(func() {
		switch {
		case got.ok() && got.Kind == "list":
			t.tokens = append(t.tokens, got.Token)
		case got.ok():
			t.etags[k.Subject] = got.ETag
		case got.Status == 404 && got.Kind == "get":
			t.etags[k.Subject] = "*"
		}
	})
}

// A bookmark is the last offset that a log's reader was given, and the mark that came with it.
type bookmark struct {
	offset int
	mark   string
}

// follow reads on in a log, by its mark or by its offset alone. A log that has had a possible loss refuses
// the offset. If it refuses the mark too, the reader starts again.
func (b *buyers) follow(region, log string) {
	var at bookmark
	b.locked(func() { at = b.places[region+log] })
	k, path := call{Region: region, Kind: "log", Subject: log, Offset: at.offset}, "/v1/logs/"+log
	if at.offset > 0 && chance(0.75) {
		k.Mark, path = at.mark, path+"?mark="+url.QueryEscape(at.mark)
	} else if at.offset > 0 {
		path += fmt.Sprint("?after=", at.offset)
	}
	switch a := b.send(k, "GET", path, "").answer(); {
	case len(a.Items) > 0:
		b.locked(func() { b.places[region+log] = bookmark{a.Items[len(a.Items)-1].Offset, a.Mark} })
	case k.Mark != "" && (a.Code == "lost" || a.Code == "stranded" && !a.Provisional):
		b.locked(func() { delete(b.places, region+log) })
	}
}

// reconcile decides on one of the tenant's stranded writes, in both regions at once.
func (b *buyers) reconcile(region string, t *belief) {
	open := b.send(call{Region: region, Kind: "ledger"}, "GET", "/v1/stranded?kind=any&limit=5&state=open&tenant="+t.name, "").answer().Items
	if open = slices.DeleteFunc(open, func(item answer) bool { return item.OutcomeUnknown }); len(open) == 0 {
		return
	}
	id := pick(open).ID
	var both sync.WaitGroup
	for _, region := range regions {
		k, body := call{Region: region, Kind: pick([]string{"replay", "replay", "replay", "discard"}), Tenant: t.name, Subject: id}, ""
		if k.Force = k.Kind == "replay" && chance(0.4); k.Force {
			body = `{"force": true}`
		}
		both.Go(func() { b.send(k, "POST", "/v1/stranded/"+id+"/"+k.Kind, body) })
	}
	both.Wait()
}

// found has the two regions race to create one tenant, with different homes.
func (b *buyers) found(first string) {
	name, homes := b.fresh(), slices.Clone(regions)
	if chance(0.5) {
		slices.Reverse(homes)
	}
	var both sync.WaitGroup
	for i, region := range []string{first, other(first)} {
		both.Go(func() {
			if k := b.create(region, name, homes[i]); k.ok() {
				b.adopt(name, k.answer().Epoch)
			}
		})
	}
	both.Wait()
}
