package client_test

import (
	"errors"
	"testing"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAnEmptyOptionIsNeverTakenForNone(t *testing.T) {
	ctx, homeport := exampleClient("careless")
	defer homeport.Close()
	if _, err := homeport.Put(ctx, "careless", "k", []byte("1")); err != nil {
		t.Fatal(err)
	}
	put := func(option client.WriteOption) error {
		_, err := homeport.Put(ctx, "careless", "k", []byte("2"), option)
		return err
	}
	_, deleting := homeport.Delete(ctx, "careless", "k", client.IfMatch(""))
	_, reading := homeport.Get(ctx, "careless", "k", client.After(""))
	for option, outcome := range map[string]struct{ got, want error }{
		"IfMatch":             {put(client.IfMatch("")), client.ErrInvalid},
		"IfMatch in a Delete": {deleting, client.ErrInvalid},
		"IdempotencyKey":      {put(client.IdempotencyKey("")), client.ErrInvalid},
		"Epoch":               {put(client.Epoch(0)), client.ErrStaleEpoch},
		"After":               {reading, client.ErrInvalid},
		"a short secret":      {homeport.PutCredential(ctx, "careless", "admin", "", "password"), client.ErrInvalid},
		"a secret":            {homeport.PutCredential(ctx, "careless", "admin", "", ""), client.ErrInvalid},
	} {
		if !errors.Is(outcome.got, outcome.want) {
			t.Errorf("%s: got %v, want %v", option, outcome.got, outcome.want)
		}
	}
	if read, err := homeport.Get(ctx, "careless", "k"); err != nil || read.Seq != 1 {
		t.Errorf("the record was written again: %v, %v", read, err)
	}
}

func TestAnEmptyGuardInAStructFailsTheCall(t *testing.T) {
	ctx, homeport := exampleClient("blank")
	defer homeport.Close()
	if _, err := homeport.Put(ctx, "blank", "k", []byte("1")); err != nil {
		t.Fatal(err)
	}
	failed, _ := homeport.Get(ctx, "blank", "misspelt")
	nothing := new(failed.GetEtag())
	commit := func(op *pb.Op) error {
		_, err := homeport.Commit(ctx, "blank", []*pb.Op{op})
		return err
	}
	list := func(request *pb.ListRequest) error {
		_, err := homeport.List(ctx, request)
		return err
	}
	keyed := &pb.CommitRequest{Tenant: "blank", Ops: []*pb.Op{{Key: "k"}}, IdempotencyKey: nothing}
	_, sending := homeport.Do(ctx, &pb.Request{Body: &pb.Request_Commit{Commit: keyed}})
	_, following := homeport.Changes(ctx, &pb.ChangesRequest{Tenant: nothing})
	for field, err := range map[string]error{
		"IfMatch":        commit(&pb.Op{Key: "k", IfMatch: nothing}),
		"If":             commit(&pb.Op{Key: "k", If: []byte(*nothing)}),
		"IdempotencyKey": sending,
		"After":          list(&pb.ListRequest{Tenant: "blank", After: nothing}),
		"End":            list(&pb.ListRequest{Tenant: "blank", End: nothing}),
		"Tenant":         following,
	} {
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: got %v", field, err)
		}
	}
	if read, err := homeport.Get(ctx, "blank", "k"); err != nil || read.Seq != 1 {
		t.Errorf("the record was written again: %v, %v", read, err)
	}
}

func TestAnOptionDoesNotReplaceAnOperationsOwnGuard(t *testing.T) {
	east := stage(t, echo)
	ops := []*pb.Op{{Key: "k", Value: []byte("1"), IfMatch: new("stale")}}
	if _, err := connect(t, east, nil).Commit(t.Context(), "t", ops, client.IfMatch("*")); !errors.Is(err, client.ErrInvalid) || len(seen(east...)) > 0 {
		t.Errorf("got %v", err)
	}
}

func TestNoOptionIsDroppedForAnother(t *testing.T) {
	east := stage(t, echo)
	c, ctx := connect(t, east, nil), t.Context()
	put := func(options ...client.WriteOption) error {
		_, err := c.Put(ctx, "acme", "k", []byte("1"), options...)
		return err
	}
	_, reading := c.Get(ctx, "acme", "k", client.After(""), client.After("token"))
	_, creating := c.CreateTenant(ctx, "acme", pb.East, client.IfAbsent())
	_, pinning := c.In(0).Get(ctx, "acme", "k")
	for what, err := range map[string]error{
		"two keys":              put(client.IdempotencyKey("a"), client.IdempotencyKey("b")),
		"two epochs":            put(client.Epoch(2), client.Epoch(1), client.Epoch(1)),
		"nothing to resolve":    put(client.Resolves()),
		"two tokens":            reading,
		"a guard on a creation": creating,
		"no region":             pinning,
	} {
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%s: got %v", what, err)
		}
	}
	if err := put(client.Epoch(1), client.Epoch(1)); err != nil || len(seen(east...)) != 1 {
		t.Errorf("only the write with the same option twice should have been sent: %v", err)
	}
}

func TestOnlyItsKeyMakesACreationARepeat(t *testing.T) {
	east := stage(t, echo)
	c := connect(t, east, nil)
	keyOf := func(options ...client.WriteOption) string {
		if _, err := c.CreateTenant(t.Context(), "acme", pb.East, options...); err != nil {
			t.Fatal(err)
		}
		sent := seen(east...)[0].GetCreateTenant()
		if sent.ByName != (len(options) == 0) {
			t.Errorf("with %d options, it sent %v", len(options), sent)
		}
		return sent.GetIdempotencyKey()
	}
	if key := keyOf(client.IdempotencyKey("sign-up")); key != "sign-up" {
		t.Errorf("the creation had the key %q", key)
	}
	if alice, bob := keyOf(), keyOf(); alice == bob {
		t.Error("two creations with no key would be one tenant")
	}
}
