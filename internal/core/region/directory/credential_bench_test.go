package directory

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func credentialNumber(i int) *credential {
	name := fmt.Sprint("tenant-", i*7919%1_000_003)
	hash := sha256.Sum256([]byte(name))
	return &credential{Name: name, Role: "tenant", Tenant: name, SecretHash: hash[:]}
}

// BenchmarkPutCredential is the processor time of one more credential, on the three nodes of a region.
func BenchmarkPutCredential(b *testing.B) {
	for _, count := range []int{100, 12_000, 200_000} {
		b.Run(fmt.Sprint(count, " exist"), func(b *testing.B) {
			r := newRegion(b, newWorld(1), machine.East, "...", 6)
			r.settle()
			r.putMany(count)
			for i := count; b.Loop(); i++ {
				put := &pb.PutCredentialRequest{Credential: credentialNumber(i)}
				var answer *pb.Response
				r.leader().Do("admin", &pb.Request{Body: &pb.Request_PutCredential{PutCredential: put}}, func(r *pb.Response) { answer = r })
				for answer == nil {
					r.world.Run(tick)
				}
				if answer.GetError() != nil {
					b.Fatal(answer)
				}
			}
		})
	}
}
