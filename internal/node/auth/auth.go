// Package auth says who a bearer token belongs to, and what its holder may do.
//
// A token is hashed as soon as it arrives, and only the hash is kept or compared. Nothing is cached,
// so a revocation holds from the moment that this node learns of it.
package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Bootstrap names the admin whose token is in the node's configuration. It needs no directory, so it
// works in every state of the region, and only a change of configuration revokes it.
const Bootstrap = "bootstrap"

// Hash is the SHA-256 of a bearer token.
type Hash = [sha256.Size]byte

// HashOf hashes a token.
func HashOf(token string) Hash { return sha256.Sum256([]byte(token)) }

// Bearer returns the hash of the token in an Authorization header.
func Bearer(header string) (Hash, *pb.Error) {
	scheme, token, _ := strings.Cut(header, " ")
	token = strings.TrimSpace(token)
	if token == "" || !strings.EqualFold(scheme, "Bearer") {
		return Hash{}, pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, `send the header "Authorization: Bearer TOKEN"`)
	}
	return HashOf(token), nil
}

// Directory is where credentials are kept. It is safe from any goroutine.
type Directory interface {
	// Credential returns nil if the hash is unknown or revoked.
	Credential(Hash) *pb.Credential
	// Ready reports whether the node has caught up since it started.
	Ready() bool
}

// Keyring finds the credential behind a token.
type Keyring struct {
	directory Directory
	bootstrap *pb.Credential
}

// NewKeyring knows the directory's credentials, and the bootstrap token unless that is empty.
func NewKeyring(directory Directory, bootstrapToken string) *Keyring {
	k := &Keyring{directory: directory, bootstrap: &pb.Credential{Name: Bootstrap, Role: Admin}}
	if bootstrapToken != "" {
		hash := HashOf(bootstrapToken)
		k.bootstrap.SecretHash = hash[:]
	}
	return k
}

// Identify returns the credential with that hash.
func (k *Keyring) Identify(hash Hash) (*pb.Credential, *pb.Error) {
	if subtle.ConstantTimeCompare(hash[:], k.bootstrap.SecretHash) == 1 {
		return k.bootstrap, nil
	}
	if credential := k.directory.Credential(hash); credential != nil {
		return credential, nil
	}
	// A node that has just started may not know a good token yet, and must not call it a bad one.
	if !k.directory.Ready() {
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node is catching up and does not know the token; try another node")
	}
	return nil, pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "the token is unknown or revoked; ask an admin for a new one")
}
