package market

import (
	"fmt"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// leastQuota is more than any tenant comes to hold.
const leastQuota = 1 << 40

// nextQuota returns a change of quota to a value that no other has, or repeats a recent one, whatever its answer was.
// A few repeats misuse their key.
func (m *Market) nextQuota() *pb.Request {
	m.serial++
	maxBytes := new(uint64(leastQuota + m.serial))
	var quota *pb.SetQuotaRequest
	if len(m.quotas) > 0 && m.chance(0.5) {
		quota = m.quotas[len(m.quotas)-1-m.skewed(len(m.quotas))].CloneVT()
		if m.chance(0.2) {
			quota.MaxBytes = maxBytes
		}
	} else {
		name, key := m.tenants[m.skewed(len(m.tenants))].name, fmt.Sprintf("%s-q%d", m.prefix, m.serial)
		quota = &pb.SetQuotaRequest{Tenant: name, MaxBytes: maxBytes, IdempotencyKey: &key}
		m.quotas = append(m.quotas[max(len(m.quotas)-remembered, 0):], quota.CloneVT())
	}
	return &pb.Request{Body: &pb.Request_SetQuota{SetQuota: quota}}
}
