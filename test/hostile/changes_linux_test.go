package hostile

import (
	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func changes(q *pb.ChangesRequest) *pb.Request {
	return &pb.Request{Body: &pb.Request_Changes{Changes: q}}
}

// feedsBegunAgain asks over and over for the first page, which is the largest and has a snapshot held.
func feedsBegunAgain(a *assault) {
	a.flood(2, a.tokens[hog], pause, batch(256, changes(&pb.ChangesRequest{Tenant: new(hog), Limit: limits.PageItems})))
	a.flood(1, a.tokens["shop"], pause, batch(256, changes(&pb.ChangesRequest{Limit: limits.PageItems})))
}

// feedsLeftUnread opens streams that it never reads, beside long polls of a part that has no tenant.
func feedsLeftUnread(a *assault) {
	a.floodUnread(32, a.tokens[hog], pb.Homeport_Changes_FullMethodName, codec.Encode(&pb.ChangesRequest{
		Tenant: new(hog),
	}))
	idle := &pb.ChangesRequest{Tenant: new(hog), Partitions: 1 << 31, WaitMs: 3000}
	a.flood(1, a.tokens[hog], pause, batch(limits.BatchRequests, changes(idle)))
}
