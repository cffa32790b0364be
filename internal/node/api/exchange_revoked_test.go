package api

import (
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAnAdminWhoEndsItsOwnTokenIsToldThatAndNothingElse(t *testing.T) {
	backend, held := holding()
	s, _ := start(t, backend)
	c := dialFrames(t, s, opsToken)
	c.send(get(1, "acme"))
	answerRead := <-held
	revoke := &pb.RevokeCredentialRequest{Name: "ops"}
	c.send(&pb.Request{Id: 2, Body: &pb.Request_RevokeCredential{RevokeCredential: revoke}})
	answerRevocation := <-held
	backend.revoked.Store(true)
	expect := func(id uint64, code pb.Code) {
		t.Helper()
		batch, end := c.receive()
		if got := batch.GetResponses(); len(got) != 1 || got[0].Id != id || got[0].GetError().GetCode() != code {
			t.Fatalf("request %d got %v, and the stream's end %v", id, got, end)
		}
	}

	c.send()
	if _, end := c.receive(); end != nil {
		t.Fatalf("a ping ended the stream: %v", end)
	}
	answerRead(record([]byte(`"written since"`)))
	expect(1, pb.Code_CODE_UNAUTHENTICATED)
	c.send(&pb.Request{Id: 3, Body: &pb.Request_RevokeCredential{RevokeCredential: revoke}})
	expect(3, pb.Code_CODE_UNAUTHENTICATED)
	answerRevocation(&pb.Response{Body: &pb.Response_Done{Done: &pb.Done{}}})
	expect(2, pb.Code_CODE_UNSPECIFIED)
	c.expectEnd(t, pb.Code_CODE_UNAUTHENTICATED)
}
