package auth

import (
	"encoding/base64"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The roles are tried route by route in test/contract. These are the cases that need a rare state.

func TestTenantResolvesOnlyItsOwnStrandedWrites(t *testing.T) {
	shop := &pb.Credential{Role: Tenant, Tenant: "acme"}
	for item, allowed := range map[string]bool{"acme\x00position": true, "acme2\x00position": false, "acme": false, "\x00acme": false} {
		resolve := &pb.ResolveRequest{Id: base64.RawURLEncoding.EncodeToString([]byte(item))}
		if refusal := Authorize(shop, &pb.Request{Body: &pb.Request_Resolve{Resolve: resolve}}); (refusal == nil) != allowed {
			t.Errorf("%q gave %v", item, refusal)
		}
	}
}

type emptyDirectory struct{ ready bool }

func (emptyDirectory) Credential(Hash) *pb.Credential { return nil }
func (d emptyDirectory) Ready() bool                  { return d.ready }

func TestOnlyANodeThatHasCaughtUpCallsATokenBad(t *testing.T) {
	for ready, want := range map[bool]pb.Code{true: pb.Code_CODE_UNAUTHENTICATED, false: pb.Code_CODE_UNAVAILABLE} {
		keyring := NewKeyring(emptyDirectory{ready}, "first")
		if _, refusal := keyring.Identify(HashOf("other")); refusal.GetCode() != want {
			t.Errorf("ready %t: an unknown token gave %v", ready, refusal)
		}
		if credential, _ := keyring.Identify(HashOf("first")); credential.GetRole() != Admin {
			t.Errorf("ready %t: the bootstrap token is %v", ready, credential)
		}
	}
}
