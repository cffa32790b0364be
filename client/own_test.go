package client_test

import (
	"errors"
	"testing"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestReadsWaitForTheClientsOwnCreationAndATenantForItsOwnWrite(t *testing.T) {
	east := stage(t, func(r *pb.Request) *pb.Response {
		switch {
		case r.GetCreateTenant() != nil:
			made := saved("creation", 1, 0).GetCommit()
			return &pb.Response{Body: &pb.Response_CreateTenant{CreateTenant: &pb.CreateTenantResponse{Made: made}}}
		case r.GetCommit() != nil:
			return saved("write", 1, 1)
		case r.GetGetTenant() != nil:
			return &pb.Response{Body: &pb.Response_Tenant{Tenant: &pb.Tenant{Name: r.Token()}}}
		case r.Token() != "creation":
			return refusing(pb.Code_CODE_TENANT_NOT_FOUND)(r)
		}
		return refusing(pb.Code_CODE_NOT_FOUND)(r)
	})
	c := connect(t, east, nil)
	if _, err := c.CreateTenant(t.Context(), "acme", pb.West); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Get(t.Context(), "acme", "k"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the read after the creation gave %v", err)
	}
	if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); err != nil {
		t.Fatal(err)
	}
	if shown, err := c.Tenant(t.Context(), "acme"); shown.GetName() != "write" {
		t.Errorf("the tenant was read after the token %q: %v", shown.GetName(), err)
	}
}

// West takes over between two pages. East, which has not heard of that, still honours the token of the first. Only West knows the
// client's next write, and it has stranded what the first page showed.
func TestRecordsJoinsNoPagesOfTwoHistories(t *testing.T) {
	page := func(token string, epoch, seq uint64, next string) *pb.Response {
		list := &pb.ListResponse{Token: token, Epoch: epoch, Seq: seq, Next: next, Items: []*pb.Record{{Key: token}}}
		return &pb.Response{Body: &pb.Response_List{List: list}}
	}
	east := stage(t, func(r *pb.Request) *pb.Response {
		switch {
		case r.Token() == "new":
			return refusing(pb.Code_CODE_NOT_CAUGHT_UP)(r)
		case r.GetList().GetCursor() == "":
			return page("old", 1, 5, "second")
		}
		return page("old", 1, 5, "")
	})
	west := stage(t, func(r *pb.Request) *pb.Response {
		switch {
		case r.GetCommit() != nil:
			return saved("new", 2, 3)
		case r.Token() == "old":
			return refusing(pb.Code_CODE_STRANDED)(r)
		}
		return page("new", 2, 3, "")
	})
	c := connect(t, east, west)
	var last error
	for record, err := range c.Records(t.Context(), "acme", "") {
		if last = err; record.GetKey() == "old" {
			if _, err := c.In(pb.West).Put(t.Context(), "acme", "k", []byte("1")); err != nil {
				t.Fatal(err)
			}
		}
	}
	if !errors.Is(last, client.ErrTrimmed) { // The client's own write is in force.
		t.Fatalf("the walk ended with %v", last)
	}
}
