// Package auth says who a bearer token belongs to, and what its holder may do.
//
// A token is hashed as soon as it arrives, and only the hash is kept or compared. Nothing is cached,
// so a revocation holds from the moment that this node learns of it. A node that may have missed one
// judges no token but the bootstrap admin's.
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

// CannotJudge begins the refusal of a node that may have missed a revocation.
const CannotJudge = "this node cannot judge the token until it hears from its directory"

// Hash is the SHA-256 of a bearer token.
type Hash = [sha256.Size]byte

// HashOf hashes a token.
func HashOf(token string) Hash { return sha256.Sum256([]byte(token)) }

// Bearer returns the token in an Authorization header.
func Bearer(header string) (string, *pb.Error) {
	scheme, token, _ := strings.Cut(header, " ")
	token = strings.TrimSpace(token)
	if token == "" || !strings.EqualFold(scheme, "Bearer") {
		return "", pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, `send the header "Authorization: Bearer TOKEN"`)
	}
	return token, nil
}

// Directory is where credentials are kept. It is safe from any goroutine.
type Directory interface {
	// Credential returns nil if the hash is unknown or revoked. Unless trusted, the node's list may be stale.
	Credential(Hash) (_ *pb.Credential, trusted bool)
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
	switch credential, trusted := k.directory.Credential(hash); {
	case !trusted:
		// A token that is on the list may have been revoked since, and one that is not may be new.
		return nil, pb.Errorf(pb.Code_CODE_UNAVAILABLE, CannotJudge+", or its region regains its lease; "+
			"try another node or the other region. The bootstrap admin's token works meanwhile")
	case credential == nil:
		return nil, pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "the token is unknown or revoked; ask an admin for a new one")
	default:
		return credential, nil
	}
}

// Recheck refuses a credential that Identify returned earlier, if it would not return it now.
func (k *Keyring) Recheck(credential *pb.Credential) *pb.Error {
	if credential == k.bootstrap {
		return nil
	}
	_, refusal := k.Identify(Hash(credential.SecretHash))
	return refusal
}
