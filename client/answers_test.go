package client

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestOnlyWhatIsBorrowedSharesItsFrame(t *testing.T) {
	found := &pb.Response{Id: 300, Body: &pb.Response_Get{Get: &pb.GetResponse{Value: []byte("1"), Etag: "e", Seq: 7}}}
	plain := &pb.Response{Id: 2, Body: &pb.Response_Get{Get: &pb.GetResponse{Value: []byte("2")}}}
	refusal := &pb.Response{Id: 3, Body: &pb.Response_Error{Error: pb.Errorf(pb.Code_CODE_FENCED, "why")}}
	sent := &pb.ResponseBatch{Responses: []*pb.Response{found, plain, refusal}, Behind: []uint32{4, 5}, Clock: 6}
	for _, borrows := range []bool{false, true} {
		var lent record
		for i, want := range sent.Responses {
			frame, _ := sent.MarshalVT()
			batch, responses, err := splitBatch(frame, nil)
			if err != nil || !proto.Equal(batch, &pb.ResponseBatch{Behind: sent.Behind, Clock: 6}) {
				t.Fatalf("the batch is %v, %v", batch, err)
			}
			got, err := (&call{isGet: true, borrows: borrows}).decode(responses[i], &lent)
			if err != nil || !proto.Equal(got, want) || idOf(responses[i]) != want.Id {
				t.Fatalf("got %v, %v, want %v", got, err, want)
			}
			clear(frame)
			if shared := !proto.Equal(got, want); shared != (borrows && want != refusal) {
				t.Errorf("borrows is %v, and %v shares its frame: %v", borrows, want, shared)
			}
		}
	}
}
