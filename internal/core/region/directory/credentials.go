package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/release"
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
	prevails := func(a, b *credential) bool { return precedence(a, b) >= 0 }
	if len(theirs) > len(ours)/32 {
		changed, _ := compare(ours, theirs, byNameAndHash, prevails)
		return changed
	}
	return slices.DeleteFunc(slices.Clone(theirs), func(c *credential) bool {
		at, known := slices.BinarySearchFunc(ours, c, byNameAndHash)
		return known && prevails(ours[at], c)
	})
}

// mergeCredentials takes in what the other region has put and revoked. The list of one controller only grows, so an entry
// that it has once had needs no second look.
func (st *controller) mergeCredentials() *clusterMap {
	l, ours, theirs := &st.link, st.clusterMap().Credentials, st.remote.clusterMap.Credentials
	unseen, _ := replaced(l.merged, theirs)
	change := &clusterMap{Credentials: newer(ours, unseen)}
	if isEmpty(change) {
		l.merged = theirs
	}
	return change
}

// mergeSomeCredentials keeps each amendment short.
func (st *controller) mergeSomeCredentials() *clusterMap {
	return &clusterMap{Credentials: firstPiece(st.mergeCredentials().Credentials)}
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

func firstOfName(list []*credential, name string) int {
	at, _ := slices.BinarySearchFunc(list, name, func(c *credential, name string) int { return cmp.Compare(c.Name, name) })
	return at
}

// entriesOf returns the part of a list that has one name.
func entriesOf(list []*credential, name string) []*credential {
	first := firstOfName(list, name)
	end := first
	for end < len(list) && list[end].Name == name {
		end++
	}
	return list[first:end:end]
}

// putCredential adds a credential. If its name is in use this is a rotation: the old secret is revoked.
func (st *controller) putCredential(c *credential) (*clusterMap, error) {
	list := st.clusterMap().Credentials
	if c.GetName() == "" || strings.Contains(c.Name, "\x00") || len(c.SecretHash) != sha256.Size {
		return nil, pb.Errorf(pb.Code_CODE_INVALID, "a credential needs a name and the SHA-256 of its secret")
	}
	st.secrets = cmp.Or(st.secrets, st.view.Load().secrets).following(list)
	if err := st.refusesMoreCredentials(); err != nil {
		return nil, err
	}
	put := &credential{
		Name: c.Name, Role: c.Role, Tenant: c.Tenant, SecretHash: c.SecretHash, CreatedUnixMs: st.m.Wall().UnixMilli(),
	}
	put.TenantFirstHome, put.TenantCreation = c.TenantFirstHome, c.TenantCreation
	put.TenantFirstEpoch = c.TenantFirstEpoch
	change := &clusterMap{Credentials: []*credential{put}}
	named := entriesOf(list, c.Name)
	valid := newestSecrets(named)[c.Name]
	if c.Tenant != "" && valid.GetTenant() == c.Tenant &&
		(valid.TenantCreation != c.TenantCreation ||
			valid.TenantFirstEpoch != 0 && valid.TenantFirstEpoch != c.TenantFirstEpoch ||
			valid.TenantFirstHome.Valid() && valid.TenantFirstHome != c.TenantFirstHome) {
		return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "%s was made for an earlier tenant named %q, and this one may be somebody else's: "+
			"if it is the same client's, make a credential of another name", c.Name, c.Tenant)
	}
	usedBefore := pb.Errorf(pb.Code_CODE_CONFLICT, "that secret has been used before: make a new one")
	if slices.ContainsFunc(st.secrets.withHash([sha256.Size]byte(c.SecretHash)), func(o *credential) bool { return o.Name != c.Name }) {
		return nil, usedBefore
	}
	for _, old := range named {
		// A new secret must outrank every one known here, even if the other region's calendar is ahead.
		put.CreatedUnixMs = max(put.CreatedUnixMs, old.CreatedUnixMs+1)
		switch sameSecret := bytes.Equal(old.SecretHash, c.SecretHash); {
		case len(old.SecretHash) == 0:
			return nil, pb.Errorf(pb.Code_CODE_CONFLICT, "the name %s was revoked for good: choose another", c.Name)
		case sameSecret && old == valid && old.Role == c.Role && old.Tenant == c.Tenant:
			change.Credentials = change.Credentials[1:] // A repeat.
		case sameSecret:
			return nil, usedBefore
		case !old.Revoked:
			old = old.CloneVT()
			old.Revoked = true
			change.Credentials = append(change.Credentials, old)
		}
	}
	return change, nil
}

// refusesMoreCredentials keeps the list within one entry of the log, in which a directory that has lost it recalls it.
// The previous release also sends both regions' lists in one message.
func (st *controller) refusesMoreCredentials() error {
	switch count := len(st.secrets.list); {
	case count >= limits.Credentials || st.secrets.bytes >= limits.CredentialBytes:
		return pb.Errorf(pb.Code_CODE_CONFLICT, "the cluster has issued its limit of %d credentials, or of %d MiB of them",
			limits.Credentials, limits.CredentialBytes>>20)
	case count >= limits.CredentialsBeforeUpgrade && st.Level() < release.Rolling:
		return pb.Errorf(pb.Code_CODE_CONFLICT, "the cluster has issued its limit of %d credentials; `homeport upgrade finish` raises that",
			limits.CredentialsBeforeUpgrade)
	}
	return nil
}

func (st *controller) revokeCredential(name string) (*clusterMap, error) {
	if len(entriesOf(st.clusterMap().Credentials, name)) == 0 {
		return nil, pb.Errorf(pb.Code_CODE_NOT_FOUND, "this region knows no credential named %s", name)
	}
	return &clusterMap{Credentials: []*credential{{Name: name, Revoked: true}}}, nil
}

// pageOfCredentials lists the names that a request asks for.
func pageOfCredentials(all []*credential, q *pb.ListCredentialsRequest) *pb.ListCredentialsResponse {
	if q.GetName() != "" {
		all = entriesOf(all, q.Name)
	}
	all = all[firstOfName(all, q.From()):]
	end := len(all)
	if q.GetLimit() > 0 { // One name more than the page has shows where the next begins.
		end = 0
		for names := uint32(0); names <= q.Limit && end < len(all); names++ {
			end += len(entriesOf(all[end:], all[end].Name))
		}
	}
	return q.Page(listCredentials(all[:end]))
}

// listCredentials leaves out the hashes, and the secrets that a rotation replaced.
func listCredentials(all []*credential) *pb.ListCredentialsResponse {
	list := &pb.ListCredentialsResponse{}
	entries := effective(all)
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
