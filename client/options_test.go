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

func TestAnOptionDoesNotReplaceAnOperationsOwnGuard(t *testing.T) {
	east := stage(t, echo)
	ops := []*pb.Op{{Key: "k", Value: []byte("1"), IfMatch: "stale"}}
	if _, err := connect(t, east, nil).Commit(t.Context(), "t", ops, client.IfMatch("*")); !errors.Is(err, client.ErrInvalid) || len(seen(east...)) > 0 {
		t.Errorf("got %v", err)
	}
}
