package directory

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// The model goes through the whole list for each secret.
func TestSecretsFollowRandomChangesOfTheirList(t *testing.T) {
	hashOf := func(i int) [sha256.Size]byte { return [sha256.Size]byte{byte(i % 3), byte(i)} }
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		var list []*credential
		var s *secrets
		for step := range 150 {
			hash := hashOf(random.IntN(60))
			c := &credential{
				Name: fmt.Sprint(random.IntN(30)), SecretHash: hash[:], Revoked: random.IntN(8) == 0, CreatedUnixMs: random.Int64N(9),
			}
			switch random.IntN(30) {
			case 0:
				c.SecretHash, c.Revoked = nil, true
			case 1: // The directory has lost its state.
				list = slices.Clone(list[:len(list)/2])
			}
			list = overlay(list, newer(list, []*credential{c}), byNameAndHash)
			s = s.following(list)
			all := effective(list)
			for i := range 60 {
				want, wantListed := validIn(all, hashOf(i))
				if got, listed := s.find(hashOf(i)); got != want || listed != wantListed {
					t.Fatalf("seed %d, step %d: secret %d is %v, %v, want %v, %v", seed, step, i, got, listed, want, wantListed)
				}
			}
		}
	}
}

func validIn(entries []*credential, hash [sha256.Size]byte) (valid *credential, listed bool) {
	for _, c := range entries {
		if [sha256.Size]byte(c.SecretHash) != hash {
			continue
		}
		if c.Revoked {
			return nil, true
		}
		valid = c
	}
	return valid, valid != nil
}
