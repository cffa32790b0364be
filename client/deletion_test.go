package client_test

import (
	"errors"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAClientThatWroteToADeletedTenantReadsTheNextOfItsName(t *testing.T) {
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, writer := exampleClient("leaver")
	defer writer.Close()
	must(writer.Put(ctx, "leaver", "k", []byte("1")))

	_, admin := exampleClient("leaver")
	defer admin.Close()
	o, err := admin.DeleteTenant(ctx, "leaver")
	for err == nil && o.State == "running" {
		time.Sleep(50 * time.Millisecond)
		o, err = admin.Operation(ctx, o.Id)
	}
	must(o, err)
	_, err = admin.Get(ctx, "leaver", "k")
	if !errors.Is(err, client.ErrTenantNotFound) {
		t.Fatalf("a read of the deleted tenant gave %v", err)
	}

	must(admin.CreateTenant(ctx, "leaver", pb.East))
	must(admin.Put(ctx, "leaver", "k", []byte("2")))
	// Without a token, a replica that lags may answer.
	record, err := writer.Get(ctx, "leaver", "k")
	for deadline := time.Now().Add(10 * time.Second); err != nil && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
		record, err = writer.Get(ctx, "leaver", "k")
	}
	if string(record.GetValue()) != "2" {
		t.Fatalf("the first client reads %v, %v", record, err)
	}
}

func TestADeletionLeavesARegionThatIsCutOff(t *testing.T) {
	for _, code := range []pb.Code{pb.Code_CODE_FENCED, pb.Code_CODE_OWNER_UNREACHABLE} {
		east, west := stage(t, refusing(code)), stage(t, echo)
		_, err := connect(t, east, west).DeleteTenant(t.Context(), "acme")
		if err != nil || len(seen(west...)) != 1 {
			t.Errorf("after %v it gave %v", code, err)
		}
	}
}

func TestADeletionStaysInARegionThatMayHaveTakenIt(t *testing.T) {
	unknown := func(*pb.Request) *pb.Response { return pb.Unknownf(pb.Code_CODE_FENCED, "too late").Response() }
	east, west := stage(t, unknown), stage(t, echo)
	_, err := connect(t, east, west).DeleteTenant(t.Context(), "acme")
	if !errors.Is(err, client.ErrFenced) || len(seen(west...)) > 0 {
		t.Fatalf("it gave %v, and West saw %v", err, seen(west...))
	}
}
