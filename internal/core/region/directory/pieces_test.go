package directory

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// putMany adds so many credentials in a few amendments.
func (r *region) putMany(count int) {
	var all []*credential
	for i := range count {
		all = append(all, credentialNumber(i))
	}
	for len(all) > 0 {
		change, done := &clusterMap{Credentials: firstPiece(all)}, false
		all = all[len(change.Credentials):]
		leader := r.leader()
		leader.controller.order(leader.auditRecord("admin", "credential put", "many"), func(error) { done = true },
			func() (*clusterMap, error) { return change, nil })
		for !done {
			r.world.Run(tick)
		}
	}
}

// awaitCredentials fails at once if a node trusts a list that lacks a secret which has been acknowledged.
func (r *region) awaitCredentials(count int, secret string) {
	r.t.Helper()
	r.await(time.Minute, "every node has every credential", func() (waiting error) {
		for _, n := range r.running() {
			c, trusted := n.Credential(sha256.Sum256([]byte(secret)))
			if trusted && c == nil {
				r.t.Fatalf("%s trusts a list that lacks %q", n.name, secret)
			}
			if near, remote := len(n.near.clusterMap.Credentials), len(n.remote.clusterMap.Credentials); !trusted || min(near, remote) < count {
				waiting = fmt.Errorf("%s has %d and %d", n.name, near, remote)
			}
		}
		return waiting
	})
}

func TestALongListOfCredentialsTravelsInPieces(t *testing.T) {
	const many = 40_000
	east, west := twoRegions(t, "....")
	east.world.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		isMap := topic == machine.TopicDirectory || topic == machine.TopicTopology || topic == machine.TopicPieces
		if isMap && len(body) > 5*pieceBytes/2 {
			t.Errorf("a message of topic %d has %d bytes", topic, len(body))
		}
	}
	east.world.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site }
	east.putMany(many)
	east.must(put("zebra", "last"))
	east.world.Blocked = nil
	east.awaitCredentials(many+1, "last")
	west.awaitCredentials(many+1, "last")

	// A node that is not a seat loses its disk.
	late := slices.IndexFunc(east.nodes, func(n *node) bool { return n.state == nil })
	east.kill(east.nodes[late])
	east.wipe(east.nodes[late])
	east.start(east.nodes[late])
	east.awaitCredentials(many+1, "last")

	// The directory loses every disk, and recalls the list from the node that is left.
	seats := slices.Delete(slices.Clone(east.nodes), late, late+1)
	east.world.Run(2 * keepGap)
	east.world.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site }
	east.kill(seats...)
	east.wipe(seats...)
	east.start(seats...)
	east.await(time.Minute, "the directory has the list", func() error {
		leader := east.findLeader()
		return unless(leader != nil && len(leader.controller.clusterMap().Credentials) > many, "it has not")
	})
}

func TestAReaderGoesOnFromAnEditionThatItWasLongInFetching(t *testing.T) {
	f := &feed{clusterMap: &clusterMap{}}
	grow := func(i int) {
		f.publish(amended(f.clusterMap, &clusterMap{Version: uint64(i), Credentials: []*credential{credentialNumber(i)}}), uint64(i))
	}
	grow(1)
	f.pin(1)
	for i := 2; i < 2*keptDeltas; i++ {
		grow(i)
	}
	if deltas := f.since(1); len(deltas) != 1 || deltas[0].From != 1 || len(deltas[0].Change.Credentials) != 2*keptDeltas-2 {
		t.Errorf("it is sent %v", deltas)
	}
}

func TestPagesOfCredentialsAddUpToTheList(t *testing.T) {
	var entries []*credential
	for i := range 25 {
		c := credentialNumber(i)
		entries = append(entries, c)
		if rotated := credentialNumber(i + 100); i%3 == 0 {
			rotated.Name, rotated.CreatedUnixMs = c.Name, 1
			entries = append(entries, rotated)
		}
		if i%5 == 0 {
			entries = append(entries, &credential{Name: c.Name, Revoked: true})
		}
	}
	all := overlay(nil, entries, byNameAndHash)
	want := pageOfCredentials(all, &pb.ListCredentialsRequest{}).Items
	same := func(a, b *credential) bool { return a.Name == b.Name && sameCredential(a, b) }
	for _, limit := range []uint32{1, 5, 24, 25, limits.PageItems} {
		var got []*credential
		for q := (&pb.ListCredentialsRequest{Limit: limit}); len(got) == 0 || q.Cursor != ""; {
			page := pageOfCredentials(all, q)
			if len(page.Items) == 0 || len(page.Items) > int(limit) {
				t.Fatalf("a page of %d has %d", limit, len(page.Items))
			}
			got, q.Cursor = append(got, page.Items...), page.Next
		}
		if len(got) != 25 || !slices.EqualFunc(got, want, same) {
			t.Errorf("pages of %d have %v", limit, got)
		}
	}
	if got := pageOfCredentials(all, &pb.ListCredentialsRequest{Name: want[7].Name}).Items; !slices.EqualFunc(got, want[7:8], same) {
		t.Errorf("%s is listed as %v", want[7].Name, got)
	}
}
