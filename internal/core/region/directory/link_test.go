package directory

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func twoRegions(t *testing.T, zones string) (east, west *region) {
	t.Parallel()
	w := newWorld(1)
	east, west = newRegion(t, w, machine.East, zones, 12), newRegion(t, w, machine.West, zones, 12)
	east.settle()
	west.settle()
	return east, west
}

func (r *region) awaitTopologyOf(remote *region) {
	r.t.Helper()
	r.await(10*time.Second, "every node has the remote topology", func() error {
		for _, n := range r.running() {
			if !reflect.DeepEqual(n.Remote(), remote.leader().Near()) {
				return fmt.Errorf("%s has %v", n.name, n.Remote())
			}
		}
		return nil
	})
}

func put(name, secret string) *pb.Request {
	hash := sha256.Sum256([]byte(secret))
	c := &pb.Credential{Name: name, Role: "application", SecretHash: hash[:]}
	return &pb.Request{Body: &pb.Request_PutCredential{PutCredential: &pb.PutCredentialRequest{Credential: c}}}
}

func revoke(name string) *pb.Request {
	return &pb.Request{Body: &pb.Request_RevokeCredential{RevokeCredential: &pb.RevokeCredentialRequest{Name: name}}}
}

// expectCredential checks whose secret every node takes this to be; "" is nobody's.
func (r *region) expectCredential(secret, name string) {
	r.t.Helper()
	for _, n := range r.running() {
		if c, _ := n.Credential(sha256.Sum256([]byte(secret))); c.GetName() != name {
			r.t.Errorf("%s takes %q to belong to %q, not %q", n.name, secret, c.GetName(), name)
		}
	}
}

func TestRegionsKeepEachOthersTopology(t *testing.T) {
	east, west := twoRegions(t, "......")
	east.awaitTopologyOf(west)
	if n := east.nodes[5]; !reflect.DeepEqual(n.Near().Shards, n.Remote().Shards) {
		t.Errorf("equal regions differ:\n%v\n%v", n.Near().Shards, n.Remote().Shards)
	}
	// East's configuration names only nodes that are now gone, and East then restarts.
	west.retire(west.nodes[:3]...)
	east.awaitTopologyOf(west)
	east.world.Run(2 * keepGap)
	east.kill(east.nodes...)
	west.grow(".")
	west.settle()
	east.start(east.nodes...)
	east.settle()
	east.awaitTopologyOf(west)
	west.awaitTopologyOf(east)
}

func TestCredentialsChangeOnBothSidesOfACut(t *testing.T) {
	east, west := twoRegions(t, "....")
	east.must(put("shop", "first"))
	east.must(put("till", "till's first"))
	east.expectCredential("first", "shop")
	east.world.Run(time.Second)
	west.expectCredential("first", "shop")

	east.world.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site }
	east.must(revoke("shop"))
	west.must(put("shop", "rotated too late"))
	west.must(put("till", "till's second"))
	east.expectCredential("first", "")
	west.expectCredential("rotated too late", "shop")
	east.world.Run(time.Minute)

	east.world.Blocked = nil
	east.world.Run(3 * time.Second)
	for _, r := range []*region{east, west} {
		r.expectCredential("first", "")
		r.expectCredential("rotated too late", "")
		r.expectCredential("till's first", "")
		r.expectCredential("till's second", "till")
		r.must(put("till", "till's second"))
		for _, refused := range []*pb.Request{put("shop", "again"), put("other", "first")} {
			if r.do(refused).GetError().GetCode() != pb.Code_CODE_CONFLICT {
				t.Errorf("%v was not refused", refused)
			}
		}
		var listed []string
		for _, c := range r.must(&pb.Request{Body: &pb.Request_ListCredentials{}}).GetListCredentials().Items {
			listed = append(listed, fmt.Sprint(c.Name, " ", c.Revoked, " ", len(c.SecretHash)))
		}
		if !slices.Equal(listed, []string{"shop true 0", "till false 0"}) {
			t.Error(listed)
		}
	}
}

func TestDocumentsSwapByVersionAndOutliveTheLeader(t *testing.T) {
	r := settledRegion(t, "...", 3)
	swap := func(n *node, version uint64, value []byte) (err error) {
		finished := false
		n.Swap("op/1", version, value, func(e error) { err, finished = e, true })
		r.world.RunUntil(time.Minute, func() bool { return finished })
		return err
	}
	first := r.leader()
	if err := swap(first, 0, []byte("a")); err != nil {
		t.Fatal(err)
	}
	r.kill(first)
	second := r.leader()
	r.start(first)
	value, version := second.Document("op/1")
	if string(value) != "a" || !slices.Equal(second.Documents("op/"), []string{"op/1"}) {
		t.Fatalf("%q, %v", value, second.Documents("op/"))
	}
	for i, step := range []struct {
		at      *node
		version uint64
		value   []byte
		want    error
	}{
		{first, version, []byte("b"), ErrNotLeader},
		{second, 0, []byte("b"), ErrConflict},
		{second, version, nil, nil},
		{second, 0, []byte("c"), nil},
		{second, version, []byte("d"), ErrConflict},
	} {
		if err := swap(step.at, step.version, step.value); !errors.Is(err, step.want) {
			t.Errorf("step %d: %v, want %v", i, err, step.want)
		}
	}
}

func TestTheAuditTrailPagesNewestFirst(t *testing.T) {
	r := settledRegion(t, "...", 3)
	r.leader().Audit("ann", "failover", "from west")
	r.must(put("app", "secret"))
	r.do(revoke("nobody"))
	r.must(revoke("app"))
	r.kill(r.nodes...)
	r.start(r.nodes...)
	var got []string
	for request := (&pb.ListAuditRequest{Limit: 2}); len(got) == 0 || request.Cursor != ""; {
		page := r.must(&pb.Request{Body: &pb.Request_ListAudit{ListAudit: request}}).GetListAudit()
		for _, a := range page.Items {
			got = append(got, a.Actor+": "+a.Action+" "+a.Detail)
		}
		request.Cursor = page.Next
	}
	if want := []string{"tester: credential revoke app", "tester: credential put app application", "ann: failover from west"}; !slices.Equal(got, want) {
		t.Errorf("%q", got)
	}
}
