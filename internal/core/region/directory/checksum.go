package directory

import (
	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/storage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The directory's replicas compare checksums, as a shard's do (replica/checksum.go).

var _ replica.Checksummer = (*state)(nil)

func (s *state) set(b storage.Batch, key, value []byte) {
	s.effects.Checksum += s.ChecksumOf(key, value)
	b.Set(key, value)
}

func (s *state) delete(b storage.Batch, key []byte) {
	s.effects.Checksum += s.ChecksumOf(key, nil)
	b.Delete(key)
}

// TakeEffects implements replica.Checksummer, as do ChecksumOf, ChecksumOfMemory and ChecksumOfLogs.
func (s *state) TakeEffects() replica.Effects {
	taken := s.effects
	taken.Checksum += s.ChecksumOfMemory()
	s.effects = replica.Effects{}
	return taken
}

func (*state) ChecksumOfLogs() func(key, value []byte) (uint64, bool) { return nil }

func (s *state) ChecksumOf(key, value []byte) uint64 {
	switch key[len(replica.DirectoryGroup.Prefix())] {
	case keyCredential, keyDocument, keyGroup, keyMember, keyAudit:
		return replica.PairChecksum(key, value)
	default:
		return 0
	}
}

func (s *state) ChecksumOfMemory() uint64 { return xxh3.Hash(codec.Encode(s.counters)) }

func (s *state) compareReplicas(reply func(*pb.Response)) {
	s.group.Compare(func(found replica.Compared, err error) {
		if err != nil {
			reply(refusal(ErrNotLeader))
			return
		}
		digest := &pb.DigestResponse{DifferingReplicas: found.Differing, UnreadReplicas: found.Unread}
		reply(&pb.Response{Body: &pb.Response_Digest{Digest: digest}})
	})
}

// Doubted is replica.Group.Doubted, for this node's replica of the directory.
func (s *Service) Doubted() bool { return s.state != nil && s.state.group.Doubted() }
