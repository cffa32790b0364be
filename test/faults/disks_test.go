package faults

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// staleDisks are the ways in which a node comes back with less than it had.
var staleDisks = map[string]func(r *run, node string) (restart func()){
	"empty": (*run).wipe,
	"old":   (*run).rollBack,
}

// By the end, no disk that took part in the first writes is left.
func TestEachNodeInTurnReturnsWithAStaleDisk(t *testing.T) {
	t.Parallel()
	for name, spoil := range staleDisks {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{})
			r.saveDisks("east")
			r.cut() // so that West cannot make up for anything
			for _, node := range r.nodes("east") {
				r.traffic(east)
				spoil(r, node)()
				r.ready(node)
			}
			r.finishUnharmed()
		})
	}
}

// Two nodes hold an acknowledged write. One loses it and returns while the other is down; with the
// node that never had it, it makes a majority that must not be used.
func TestTheOnlyOtherHolderIsDownWhenAStaleNodeReturns(t *testing.T) {
	t.Parallel()
	for name, spoil := range staleDisks {
		for how, behind := range map[string]func(*run, string) func(){"restarted": (*run).kill, "thawed": (*run).pause} {
			// One of the two leads every shard once the third is gone.
			for stale, holder := range map[string]string{"east-1": "east-2", "east-2": "east-1"} {
				t.Run(stale+" "+name+" and the third "+how, func(t *testing.T) {
					r := start(t, local.Options{ManualFailover: true})
					r.saveDisks(stale)
					heal := r.cut()
					returnBehind := behind(r, "east-0")
					r.traffic(east)
					precious := r.write(east, eastShop)
					returnHolder := r.kill(holder)
					together(spoil(r, stale), returnBehind, heal)()

					outlastLease()
					r.refusedByAll(east, r.newWrite(eastShop))
					if r.notReady(stale) == nil {
						t.Error("the stale node says that it can vote")
					}
					returnHolder()
					r.must(east, read(eastShop, "note", precious.Token))
					r.finishUnharmed()
				})
			}
		}
	}
}

func TestVouchingForTwoDisksOfThree(t *testing.T) {
	r := start(t, local.Options{ManualFailover: true})
	last := r.write(east, eastShop)
	r.powerOff("east")
	r.check(errors.Join(r.cluster.Start("east-0"), r.cluster.Start("east-1")))
	outlastLease()
	r.refusedByAll(east, r.newWrite(eastShop))
	r.must(east, vouch("disks"))
	r.must(east, read(eastShop, "note", last.Token))
	r.writesAll(east, allTenants(east)...)
	r.finishUnharmed()
}

func TestBothRegionsComeBackWithoutOneMachine(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stop     func(*run, string) func()
		settings []string
	}{
		"on proved disks":    {(*run).kill, nil},
		"on a standing word": {(*run).powerOff, []string{"vouch-after=3s"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, local.Options{ManualFailover: true, Settings: c.settings})
			last := r.write(east, eastShop)
			c.stop(r, "east")
			restartWest := c.stop(r, "west")
			restartWest()
			r.check(errors.Join(r.cluster.Start("east-1"), r.cluster.Start("east-2")))
			for _, region := range regions {
				r.writesAll(region, allTenants(region)...)
				r.must(region, read(eastShop, "note", last.Token))
			}
			r.finishUnharmed()
		})
	}
}

// East's two machines answer West's probes, but cannot confirm it. Nobody says anything of their disks.
func TestWestAloneIsVouchedForAfterBothRegionsLosePower(t *testing.T) {
	r := start(t, local.Options{})
	last := r.write(west, westShop)
	r.powerOff("east")
	r.powerOff("west")()
	r.check(errors.Join(r.cluster.Start("east-1"), r.cluster.Start("east-2")))
	outlastLease()
	r.refusedByAll(west, r.newWrite(westShop))
	r.must(west, vouch("region"))
	r.must(west, read(westShop, "note", last.Token))
	r.writesAll(west, slices.Concat(allTenants(west), allTenants(east))...)
	r.check(r.cluster.Start("east-0"))
	r.returnAndFailBack(east)
	r.finishAfter(1)
}

func TestADamagedFileIsHealed(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"segments": "*.seg", "log": "*.log", "manifest": "MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			const node = "east-0"
			r := start(t, local.Options{})
			dir := r.cluster.Node(node).Data
			r.eventually(node+" has written segments", func() error {
				if r.backlog(east, 4); len(files(dir, "*.seg")) == 0 {
					return errors.New("all is still in memory")
				}
				return nil
			})
			r.traffic(east, west)
			restart := r.kill(node)
			r.Alarms.Allow(cause.Damage)
			damaged := r.damage(files(dir, pattern))
			restart()

			// A node may stop when it meets the damage. Its supervisor starts it again.
			digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
			for range 3 {
				r.eventually(node+" heals", func() error {
					r.check(r.cluster.Start(node))
					for _, tenant := range allTenants(east) {
						if call := r.AskNode(node, read(tenant, "bulk", "")); !call.OK() {
							return errors.New(call.String())
						}
					}
					r.AskNode(node, digest)
					return r.notReady(node)
				})
				r.traffic(east)
			}
			// From here on the healed copy is needed for every majority, and is the source of another.
			restart = r.wipe("east-1")
			r.writesAll(east, allTenants(east)...)
			restart()
			r.finishUnharmed()
			if said, _ := os.ReadFile(r.cluster.LogPath(node)); !bytes.Contains(said, []byte("is damaged")) {
				t.Error("the node never said that a file is damaged")
			}
			for path, bad := range damaged {
				// A segment of the log stays until it is retired; it ends where the damage begins.
				if content, _ := os.ReadFile(path); bytes.HasPrefix(content, bad) && name != "log" {
					t.Errorf("%s is still damaged", path)
				}
			}
		})
	}
}

// files returns the files under dir whose names match.
func files(dir, pattern string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if matches, _ := filepath.Match(pattern, filepath.Base(path)); err == nil && matches && !entry.IsDir() {
			paths = append(paths, path)
		}
		return nil // a running node deletes files
	})
	return paths
}

// damage flips bits throughout the first half of each file, and returns what those halves now hold.
func (r *run) damage(paths []string) map[string][]byte {
	damaged := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		r.cluster.Must(err)
		for i := min(100, len(content)/4); i < len(content)/2; i += 2000 {
			content[i] ^= 0x10
			damaged[path] = content[:len(content)/2]
		}
		r.cluster.Must(os.WriteFile(path, content, 0o600))
	}
	if len(damaged) == 0 {
		r.t.Fatalf("there is nothing to damage in %v", paths)
	}
	return damaged
}
