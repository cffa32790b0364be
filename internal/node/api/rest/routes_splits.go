package rest

import (
	"net/http"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func splitRoutes() []*route {
	return []*route{{
		method: "POST", path: "/v1/splits", id: "split",
		summary: "Halve a shard, or leave a tenant alone in its shard. Send it to either region.",
		takes:   split{},
		gives:   map[int]shape{http.StatusAccepted: message(&pb.Operation{})},
		request: postSplit,
	}}
}

type split struct {
	Shard      *uint32 `json:"shard,omitempty" doc:"The shard to halve. Give this or a tenant."`
	Tenant     string  `json:"tenant,omitempty" doc:"The tenant to isolate."`
	ShardCount uint32  `json:"shard_count,omitempty" doc:"Split only if the cluster has just so many shards, which makes a repeat safe."`
}

func postSplit(in *input) *pb.Request {
	var body split
	in.decode(smallBody, &body)
	request := &pb.SplitRequest{Shard: body.Shard, Tenant: body.Tenant, ShardCount: body.ShardCount}
	return &pb.Request{Body: &pb.Request_Split{Split: request}}
}
