package ownership

import (
	"testing"

	"pgregory.net/rapid"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	regions   = rapid.SampledFrom([]pb.Region{pb.East, pb.West})
	positions = rapid.Custom(func(t *rapid.T) Position {
		return Position{
			Origin: regions.Draw(t, "origin"), Incarnation: rapid.Uint64().Draw(t, "incarnation"),
			Offset: rapid.Uint64Min(1).Draw(t, "offset"), Term: Term(rapid.Uint64().Draw(t, "term")),
		}
	})
)

func TestATokenNamesItsPositionForItsTenantAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := positions.Draw(t, "position")
		token := p.Token("acme")
		if got, ok := ParseToken("acme", token); !ok || got != p {
			t.Fatalf("%q came back as %v, %v", token, got, ok)
		}
		if _, ok := ParseToken("bolt", token); ok {
			t.Fatalf("another tenant may use %q", token)
		}
		damaged := []byte(token)
		damaged[rapid.IntRange(0, len(token)-1).Draw(t, "at")] ^= rapid.ByteMin(1).Draw(t, "bits")
		if _, ok := ParseToken("acme", string(damaged)); ok {
			t.Fatalf("%q passes for %q", damaged, token)
		}
	})
}

func TestETagsAreEqualOnlyForOneEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, other := positions.Draw(t, "p"), positions.Draw(t, "other")
		for _, q := range []Position{
			{other.Origin, p.Incarnation, p.Offset, p.Term},
			{p.Origin, other.Incarnation, p.Offset, p.Term},
			{p.Origin, p.Incarnation, other.Offset, p.Term},
		} {
			if (p.ETag() == q.ETag()) != (p == q) {
				t.Fatalf("%v has ETag %s, and %v has %s", p, p.ETag(), q, q.ETag())
			}
		}
	})
}

// FuzzToken also gives the bytes a good checksum, as any client could, to reach what lies behind it.
func FuzzToken(f *testing.F) {
	f.Add([]byte(Position{pb.East, 7, 300, FirstTerm}.Token("acme")))
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 7, 1, 2})
	f.Fuzz(func(t *testing.T, b []byte) {
		sum := checksum("acme", b)
		forged := spelling.EncodeToString(append(b[:len(b):len(b)], byte(sum>>24), byte(sum>>16), byte(sum>>8), byte(sum)))
		for _, token := range []string{string(b), forged} {
			if p, ok := ParseToken("acme", token); ok {
				if again, ok := ParseToken("acme", p.Token("acme")); !ok || again != p || !p.Origin.Valid() {
					t.Fatalf("%q is %v, which comes back as %v", token, p, again)
				}
			}
		}
	})
}
