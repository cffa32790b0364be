package validate

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/codec"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func usualGet() []byte {
	get := &pb.GetRequest{Tenant: "acme", Key: "order-1", After: new("token")}
	return codec.Encode(&pb.Request{
		Id: 1 << 40, TimeoutMs: 5000, Expiry: -7, RequestId: 9, Body: &pb.Request_Get{Get: get},
	})
}

func checkRoom(t *testing.T, encoded []byte) {
	var want *pb.Request
	o, refusal := Measure(encoded)
	if refusal == nil {
		want, refusal = o.Decode()
	}
	got := new(Room).Decode(encoded)
	if (got == nil) != (refusal != nil) || got != nil && !proto.Equal(got, want) {
		t.Fatalf("%x is %v in a room, and otherwise %v (%v)", encoded, got, want, refusal)
	}
}

func TestARoomDecodesWhatIsNearlyAUsualGetAsAnyRequestIs(t *testing.T) {
	usual := usualGet()
	if !new(Room).decodeUsualGet(usual) {
		t.Fatal("a usual get is left to the general decoder")
	}
	for at := range usual {
		checkRoom(t, usual[:at])
		checkRoom(t, slices.Concat(usual, usual[at:]))
		for b := range 256 {
			checkRoom(t, slices.Concat(usual[:at], []byte{byte(b)}, usual[at+1:]))
			checkRoom(t, slices.Concat(usual[:at], []byte{byte(b)}, usual[at:]))
		}
	}
	empty := &pb.GetRequest{Tenant: "acme", Key: "k", After: new("")}
	checkRoom(t, codec.Encode(&pb.Request{Body: &pb.Request_Get{Get: empty}}))
}

func FuzzRoom(f *testing.F) {
	f.Add(usualGet())
	f.Fuzz(checkRoom)
}
