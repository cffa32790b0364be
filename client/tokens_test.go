package client

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAReadWaitsForTheLastWriteOrChangeOfAnIndex(t *testing.T) {
	var kept tokens
	for _, step := range []struct {
		remember func(string, *pb.CommitResponse)
		made     *pb.CommitResponse
	}{
		{kept.remember, &pb.CommitResponse{Token: "write", Epoch: 1, Seq: 1, Span: 7}},
		{kept.rememberChange, &pb.CommitResponse{Token: "deletion", Epoch: 1, Seq: 2}},
		{kept.rememberChange, &pb.CommitResponse{Token: "definition", Epoch: 1, Seq: 2}},
		{kept.remember, &pb.CommitResponse{Token: "next write", Epoch: 1, Seq: 2, Span: 7}},
	} {
		step.remember("acme", step.made)
		if writes := kept.of("acme"); writes[len(writes)-1].token != step.made.Token {
			t.Errorf("after the %s, the tokens are %v", step.made.Token, writes)
		}
	}
	kept.rememberChange("acme", &pb.CommitResponse{Token: "late answer", Epoch: 1, Seq: 2})
	writes := kept.of("acme")
	if writes[len(writes)-1].token != "next write" {
		t.Errorf("after a change's late answer, the tokens are %v", writes)
	}
	if writes[0].losesOnlyAPlace(pb.Errorf(pb.Code_CODE_STRANDED, "")) {
		t.Error("a change that is stranded would not be reported")
	}
}
