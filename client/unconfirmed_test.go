package client_test

import (
	"errors"
	"iter"
	"testing"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// blankAnswers answers any read with an empty body of its kind.
func blankAnswers(unconfirmed bool) func(*pb.Request) *pb.Response {
	return func(r *pb.Request) *pb.Response {
		response := &pb.Response{}
		switch {
		case r.GetGet().GetKey() == "absent":
			response = refusing(pb.Code_CODE_NOT_FOUND)(r)
		case r.GetGetTenant() != nil:
			response.Body = &pb.Response_Tenant{Tenant: &pb.Tenant{}}
		case r.GetChanges() != nil:
			response.Body = &pb.Response_Changes{Changes: &pb.ChangesResponse{CaughtUp: true}}
		default:
			q, a := r.ProtoReflect(), response.ProtoReflect()
			a.Mutable(a.Descriptor().Fields().ByName(q.WhichOneof(q.Descriptor().Oneofs().ByName("body")).Name()))
		}
		response.Unconfirmed = unconfirmed
		return response
	}
}

func marked[T interface{ GetUnconfirmed() bool }](answer T, err error) error {
	refusal, _ := errors.AsType[*pb.Error](err)
	if answer.GetUnconfirmed() || refusal.GetUnconfirmed() {
		return client.ErrUnconfirmed
	}
	if errors.Is(err, client.ErrNotFound) {
		return nil
	}
	return err
}

func ending[T any](items iter.Seq2[T, error]) (last error) {
	for _, err := range items {
		last = err
	}
	return last
}

// expectOfEveryRead wants ErrUnconfirmed if each method should say so in its own way, and otherwise nil.
func expectOfEveryRead(t *testing.T, c *client.Client, want error) {
	t.Helper()
	ctx := t.Context()
	_, takeovers := c.Takeovers(ctx)
	_, losses := c.Losses(ctx)
	got := map[string]error{
		"Get":             marked(c.Get(ctx, "acme", "k")),
		"Get of nothing":  marked(c.Get(ctx, "acme", "absent")),
		"GetMany":         marked(c.GetMany(ctx, "acme", []string{"k"})),
		"List":            marked(c.List(ctx, &pb.ListRequest{Tenant: "acme"})),
		"Tenant":          marked(c.Tenant(ctx, "acme")),
		"Changes":         marked(c.Changes(ctx, &pb.ChangesRequest{})),
		"Records":         ending(c.Records(ctx, "acme", "")),
		"Tenants":         ending(c.Tenants(ctx, 0)),
		"Takeovers":       takeovers,
		"Losses":          losses,
		"StrandedSummary": ending(c.StrandedSummary(ctx, "")),
		"ReadLog":         marked(c.ReadLog(ctx, &pb.ReadLogRequest{Origin: pb.East})),
		"DeletedTenants":  ending(c.DeletedTenants(ctx)),
		"Stranded":        ending(c.Stranded(ctx, "", 0)),
		"Ledger":          ending(c.Ledger(ctx, "", 0)),
		"Do":              marked(c.Do(ctx, read("k"))),
	}
	for page, err := range c.Follow(ctx, nil) {
		got["Follow"] = marked(page, err)
		if page.GetCaughtUp() != (want == nil) {
			t.Errorf("Follow gave %v", page)
		}
		break
	}
	for method, err := range got {
		if !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", method, err, want)
		}
	}
}

func TestEveryReadPrefersAConfirmedAnswerOrSaysThatItHasNone(t *testing.T) {
	east, west := stage(t, blankAnswers(true)), stage(t, blankAnswers(false))
	c := open(t, client.Config{East: []string{east[0].address}, West: []string{west[0].address}, Token: adminToken})
	expectOfEveryRead(t, c, nil)
	expectOfEveryRead(t, c.In(pb.East), client.ErrUnconfirmed)
	if err := marked(c.Digest(t.Context(), &pb.DigestRequest{})); !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("Digest, which is of one region: %v", err)
	}
	for _, script := range []func(*pb.Request) *pb.Response{blankAnswers(true), refusing(pb.Code_CODE_UNAVAILABLE)} {
		for _, a := range west {
			a.play(script)
		}
		expectOfEveryRead(t, c, client.ErrUnconfirmed)
	}
	for _, a := range west {
		a.stop()
	}
	expectOfEveryRead(t, c, client.ErrUnconfirmed)
}
