package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Either region may change credentials during a cut, and they must agree afterwards. So the list
// only grows: it has an entry for each name and secret, which can be revoked and not restored; and
// revoking a name adds an entry with no secret, which bars every secret of that name, even one that
// the other region put meanwhile. Merging is then a union, in any order.
type credential = pb.Credential

// precedence orders two entries for one name and secret. The greater prevails.
func precedence(a, b *credential) int {
	if a.Revoked != b.Revoked {
		if a.Revoked {
			return 1
		}
		return -1
	}
	return cmp.Or(cmp.Compare(a.CreatedUnixMs, b.CreatedUnixMs), cmp.Compare(a.Role, b.Role), cmp.Compare(a.Tenant, b.Tenant))
}

// newer returns the entries of theirs that ours lacks, or that prevail.
func newer(ours, theirs []*credential) []*credential {
	changed, _ := compare(ours, theirs, byNameAndHash, func(a, b *credential) bool { return precedence(a, b) >= 0 })
	return changed
}

// mergeCredentials takes in what the other region has put and revoked.
func (st *controller) mergeCredentials() *clusterMap {
	l, ours, theirs := &st.link, st.clusterMap().Credentials, st.remote.clusterMap.Credentials
	if identical(l.into, ours) && identical(l.merged, theirs) {
		return nil
	}
	change := &clusterMap{Credentials: newer(ours, theirs)}
	if isEmpty(change) {
		l.into, l.merged = ours, theirs
	}
	return change
}

// newestSecrets returns, for each name, the secret that was put last among those not revoked.
func newestSecrets(list []*credential) map[string]*credential {
	newest := map[string]*credential{}
	for _, c := range list {
		if other := newest[c.Name]; !c.Revoked && (other == nil || c.CreatedUnixMs >= other.CreatedUnixMs) {
			newest[c.Name] = c
		}
	}
	return newest
}

// effective returns the entries that have a secret, revoked if they or their names are. A name that was
// rotated on both sides of a cut has two secrets that neither side revoked, and only the later is valid.
func effective(list []*credential) (entries []*credential) {
	barred, newest := "", newestSecrets(list)
	for _, c := range list {
		if len(c.SecretHash) != sha256.Size {
			barred = c.Name // It sorts before the name's other entries.
			continue
		}
		if !c.Revoked && (c.Name == barred || c != newest[c.Name]) {
			c = c.CloneVT()
			c.Revoked = true
		}
		entries = append(entries, c)
	}
	return entries
}

// validCredentials has nil for each secret that is revoked.
func validCredentials(list []*credential) map[[sha256.Size]byte]*credential {
	valid, entries := map[[sha256.Size]byte]*credential{}, effective(list)
	for _, c := range entries {
		valid[[sha256.Size]byte(c.SecretHash)] = c
	}
	for _, c := range entries {
		if c.Revoked {
			valid[[sha256.Size]byte(c.SecretHash)] = nil
		}
	}
	return valid
}

// putCredential adds a credential. If its name is in use this is a rotation: the old secret is revoked.
func (st *controller) putCredential(c *credential) (*clusterMap, error) {
	list := st.clusterMap().Credentials
	if c.GetName() == "" || strings.Contains(c.Name, "\x00") || len(c.SecretHash) != sha256.Size {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "a credential needs a name and the SHA-256 of its secret")
	}
	if len(list) >= limits.Credentials {
		return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "the cluster has issued its limit of %d credentials", limits.Credentials)
	}
	put := &credential{
		Name: c.Name, Role: c.Role, Tenant: c.Tenant, SecretHash: c.SecretHash, CreatedUnixMs: st.m.Wall().UnixMilli(),
	}
	put.TenantFirstHome, put.TenantCreation = c.TenantFirstHome, c.TenantCreation
	put.TenantFirstEpoch = c.TenantFirstEpoch
	change := &clusterMap{Credentials: []*credential{put}}
	valid := newestSecrets(list)[c.Name]
	if c.Tenant != "" && valid.GetTenant() == c.Tenant &&
		(valid.TenantCreation != c.TenantCreation ||
			valid.TenantFirstEpoch != 0 && valid.TenantFirstEpoch != c.TenantFirstEpoch ||
			valid.TenantFirstHome.Valid() && valid.TenantFirstHome != c.TenantFirstHome) {
		return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "%s was made for an earlier tenant named %q, and this one may be somebody else's: "+
			"if it is the same client's, make a credential of another name", c.Name, c.Tenant)
	}
	for _, old := range list {
		sameName, sameSecret := old.Name == c.Name, bytes.Equal(old.SecretHash, c.SecretHash)
		if sameName {
			// A new secret must outrank every one known here, even if the other region's calendar is ahead.
			put.CreatedUnixMs = max(put.CreatedUnixMs, old.CreatedUnixMs+1)
		}
		switch {
		case sameName && len(old.SecretHash) == 0:
			return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "the name %s was revoked for good: choose another", c.Name)
		case sameSecret && old == valid && old.Role == c.Role && old.Tenant == c.Tenant:
			change.Credentials = change.Credentials[1:] // A repeat.
		case sameSecret:
			return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "that secret has been used before: make a new one")
		case sameName && !old.Revoked:
			old = old.CloneVT()
			old.Revoked = true
			change.Credentials = append(change.Credentials, old)
		}
	}
	return change, nil
}

func (st *controller) revokeCredential(name string) (*clusterMap, error) {
	if !slices.ContainsFunc(st.clusterMap().Credentials, func(c *credential) bool { return c.Name == name }) {
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "this region knows no credential named %s", name)
	}
	return &clusterMap{Credentials: []*credential{{Name: name, Revoked: true}}}, nil
}

// listCredentials leaves out the hashes, and the secrets that a rotation replaced.
func (st *controller) listCredentials() *pb.ListCredentialsResponse {
	list := &pb.ListCredentialsResponse{}
	entries := effective(st.clusterMap().Credentials)
	slices.SortStableFunc(entries, func(a, b *credential) int { return cmp.Or(cmp.Compare(a.Name, b.Name), liveFirst(a, b)) })
	for i, c := range entries {
		if !c.Revoked || i == 0 || entries[i-1].Name != c.Name {
			c = c.CloneVT()
			c.SecretHash = nil
			list.Items = append(list.Items, c)
		}
	}
	return list
}

func liveFirst(a, b *credential) int {
	if a.Revoked != b.Revoked {
		return precedence(a, b)
	}
	return precedence(b, a)
}
