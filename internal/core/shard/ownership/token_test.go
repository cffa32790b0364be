package ownership

import (
	"encoding/binary"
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

func TestOnlyAKeyOfTheLogMakesATokenGenuine(t *testing.T) {
	old, current, stranger := TokenKey{1}, TokenKey{2}, TokenKey{3}
	log := &Log{Spans: []*Span{{Incarnation: 1, TokenKey: old[:]}, {Incarnation: 2, TokenKey: current[:]}, {Incarnation: 3, TokenKey: current[:]}}}
	for _, c := range []struct {
		incarnation uint64
		key         TokenKey
		want        Authenticity
	}{
		{1, old, Genuine}, {2, current, Genuine}, {9, current, Genuine}, {9, old, Genuine},
		{1, stranger, Forged}, {3, TokenKey{}, Forged}, {9, stranger, UnknownKey},
	} {
		token := Position{pb.East, c.incarnation, 300, FirstTerm, c.key}.Token("acme")
		if p, _ := ParseToken("acme", token); log.Authenticate("acme", token, p) != c.want {
			t.Errorf("%+v is %v", c, log.Authenticate("acme", token, p))
		}
	}
}

// A client can put a good checksum on any bytes, and has genuine MACs of its own to reuse.
func TestAMACIsGoodForOneTenantAndPosition(t *testing.T) {
	key := TokenKey{1}
	log := &Log{Spans: []*Span{{Incarnation: 7, TokenKey: key[:]}}}
	for tenant, offset := range map[string]byte{"bolt": 5, "acme": 6} {
		b, _ := spelling.DecodeString(Position{pb.East, 7, 5, FirstTerm, key}.Token("acme"))
		b, b[9] = b[:len(b)-checksumBytes], offset
		token := spelling.EncodeToString(binary.BigEndian.AppendUint32(b, checksum(tenant, b)))
		if p, ok := ParseToken(tenant, token); !ok || log.Authenticate(tenant, token, p) != Forged {
			t.Errorf("acme's MAC for entry 5 passes for %s's entry %d", tenant, offset)
		}
	}
}

func TestETagsAreEqualOnlyForOneEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, other := positions.Draw(t, "p"), positions.Draw(t, "other")
		for _, q := range []Position{
			{other.Origin, p.Incarnation, p.Offset, p.Term, p.Key},
			{p.Origin, other.Incarnation, p.Offset, p.Term, p.Key},
			{p.Origin, p.Incarnation, other.Offset, p.Term, p.Key},
		} {
			if (p.ETag() == q.ETag()) != (p == q) {
				t.Fatalf("%v has ETag %s, and %v has %s", p, p.ETag(), q, q.ETag())
			}
		}
	})
}

// FuzzToken also gives the bytes a good checksum, as any client could, to reach what lies behind it.
func FuzzToken(f *testing.F) {
	f.Add([]byte(Position{pb.East, 7, 300, FirstTerm, TokenKey{}}.Token("acme")))
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 7, 1, 2, 0, 0, 0, 0, 0, 0, 0, 0})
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

func BenchmarkToken(b *testing.B) {
	const tenant = "merchant-12345"
	p := Position{pb.East, 7, 30_000_000, FirstTerm, TokenKey{1}}
	log, token := &Log{Spans: []*Span{{Incarnation: 7, TokenKey: p.Key[:]}}}, p.Token(tenant)
	b.Run("make", func(b *testing.B) {
		for b.Loop() {
			p.Token(tenant)
		}
	})
	b.Run("check", func(b *testing.B) {
		for b.Loop() {
			claimed, _ := ParseToken(tenant, token)
			log.Authenticate(tenant, token, claimed)
		}
	})
}

func TestBytesAreSpelledAsBase64(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b := rapid.SliceOfN(rapid.Byte(), 0, tokenBytes).Draw(t, "bytes")
		if got, want := string(appendSpelled([]byte("a"), b)), "a"+spelling.EncodeToString(b); got != want {
			t.Fatalf("%x is spelled %q, and not %q", b, got, want)
		}
	})
}
