package simulation

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"

	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// Operators revoke credentials while the faults go on. Each credential's secret is its name.

const (
	keptCredential   = "kept"
	revocationsOfRun = 4
)

// revocation is one that a region has acknowledged.
type revocation struct {
	name   string
	region pb.Region
}

func (p *process) judge(secret string) (honoured, trusted bool) {
	credential, trusted := p.core.Credential(sha256.Sum256([]byte(secret)))
	return credential != nil && trusted, trusted
}

// issueCredentials returns once every node honours them.
func (r *run) issueCredentials() {
	names := []string{keptCredential}
	for i := range revocationsOfRun {
		names = append(names, fmt.Sprint("stolen-", i))
	}
	for _, name := range names {
		hash := sha256.Sum256([]byte(name))
		put := &pb.PutCredentialRequest{Credential: &pb.Credential{Name: name, Role: "application", SecretHash: hash[:]}}
		r.await("the issue of a credential", func() error {
			if call := r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_PutCredential{PutCredential: put}}); !call.OK() {
				return fmt.Errorf("%v", call)
			}
			return nil
		})
	}
	r.await("the spread of credentials", func() error { return r.allJudge(names[len(names)-1], true) })
}

func (r *run) planRevocations(plan *rand.Rand) {
	for i := range revocationsOfRun {
		v := revocation{fmt.Sprint("stolen-", i), pick(plan, regions[:]...)}
		request := &pb.Request{Body: &pb.Request_RevokeCredential{RevokeCredential: &pb.RevokeCredentialRequest{Name: v.name}}}
		r.world.After(between(plan, 0, r.duration), func() {
			r.clients.send(v.region, request, func(call *history.Call) {
				if call.OK() {
					r.revocations = append(r.revocations, v)
					r.checkRevocations()
				}
			})
		})
	}
}

// checkRevocations demands that no node honours a secret whose revocation its region has acknowledged,
// not even a node that is frozen or cut off. A region may forget a revocation only with its disks.
func (r *run) checkRevocations() {
	for _, v := range r.revocations {
		for _, p := range r.machines(v.region) {
			if p.core == nil || r.mayHaveForgotten(v.region) || len(r.errs) > 0 {
				continue
			}
			if honoured, _ := p.judge(v.name); honoured {
				r.failf("%s honours %s, whose revocation its region has acknowledged", p.label, v.name)
			}
		}
	}
}

// checkCredentials demands that in the end every node judges callers again, and knows of every revocation.
func (r *run) checkCredentials() {
	r.await("every node's trust in its credentials", func() error { return r.allJudge(keptCredential, true) })
	for _, v := range r.revocations {
		if !r.mayHaveForgotten(v.region) {
			r.await("the spread of a revocation", func() error { return r.allJudge(v.name, false) })
		}
	}
}

func (r *run) allJudge(secret string, want bool) error {
	for _, region := range regions {
		for _, p := range r.running(region) {
			if honoured, trusted := p.judge(secret); !trusted || honoured != want {
				return fmt.Errorf("%s trusts its credentials: %t, and honours %s: %t", p.name, trusted, secret, honoured)
			}
		}
	}
	return nil
}

// mayHaveForgotten reports whether a region has lost its disks by now. The loss in orphanReseed does not count, since
// the cluster has settled before any credential is revoked.
func (r *run) mayHaveForgotten(region pb.Region) bool { return r.truth.forgot[region] }
