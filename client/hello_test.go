package client

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAnOldReleaseIsSentNothingThatItMightIgnore(t *testing.T) {
	list := func(r *pb.ListRequest) *pb.Request { return &pb.Request{Body: &pb.Request_List{List: r}} }
	deleted := &pb.Request{Body: &pb.Request_ListTenants{ListTenants: &pb.ListTenantsRequest{Deleted: true}}}
	for _, c := range []struct {
		request         *pb.Request
		onlyIn          pb.Region
		direct, refused bool
	}{
		{request: list(&pb.ListRequest{Prefix: "a"})},
		{request: list(&pb.ListRequest{Start: new("a")}), refused: true},
		{request: list(&pb.ListRequest{End: new("a")}), refused: true},
		{request: list(&pb.ListRequest{Reverse: true}), refused: true},
		{request: deleted, refused: true},
		{request: list(&pb.ListRequest{}), onlyIn: pb.East, refused: true},
		{request: list(&pb.ListRequest{}), onlyIn: pb.East, direct: true},
	} {
		for _, level := range []uint32{0, 3} {
			n := newNode(newRegion(&cluster{}, pb.East, nil), "node")
			n.region.direct.Store(c.direct)
			n.noteHello(&pb.ResponseBatch{Level: level})
			k := &call{cluster: n.region.cluster, onlyIn: c.onlyIn}
			if err := k.encode(c.request); err != nil {
				t.Fatal(err)
			}
			if why := n.objection(k); (why != nil) != (c.refused && level == 0) {
				t.Errorf("%+v at level %d: %v", c, level, why)
			}
		}
	}
}
