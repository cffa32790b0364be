package mirror

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A cut that catches a move leaves its tenants with no writer: the old owner has stopped, and the new one lacks the entry. The witness
// cannot decide who is to write, since it may forget what it has said. But it can finish the move. The old owner sends the rest of
// its log, up to the move and no further, in parcels that the witness passes on.
//
// No rule of ownership changes. A parcel's batch is one that the link might have delivered late, and the inbox judges it as it does
// any other. A receipt only moves the sender on to the next batch, and frees nothing. Parcels are sealed with a key that the receiver
// gave out over the link, so the witness can only lose, delay or repeat them.

// parcelsAfter is how long the peer shard must have been silent. A shorter cut is left to heal.
const parcelsAfter = 10 * time.Second

// The sizes of a key for AES-GCM, and of its nonces.
const parcelKeyBytes, nonceBytes = 16, 12

// parcels is a stream's part in that.
type parcels struct {
	// peerKey seals what is for the peer shard's node.
	peerKey []byte
	// receipted is how far a receipt has shown the peer shard's inbox to reach.
	receipted uint64
	posted    machine.Instant
	// unpacking says that a parcel's batch is being proposed.
	unpacking bool
}

// arrived returns how far the peer shard is known to have the outbox, by either way.
func (s *stream) arrived() uint64 { return max(s.delivered, s.receipted) }

// postMove sends the next batch on the way to a move that has not arrived, if the link is cut.
func (s *stream) postMove() {
	mr, now := s.mirror, s.m.Now()
	if s.heardWithin(parcelsAfter) {
		s.receipted = 0
		return
	}
	first, last := s.arrived()+1, s.shard.LastMove()
	if s.peer == nil || first > last || now.Sub(s.posted) < askAfter || mr.lease.WitnessAddress() == "" {
		return
	}
	s.posted = now
	var batch *shardpb.Batch
	mr.readers.read(func() { batch = s.shard.ReadBatch(first, fetchBytes) }, func() {
		if batch == nil || s.ended || batch.StrandedBy != 0 {
			return
		}
		batch.Entries, batch.InboxKey = batch.Entries[:min(uint64(len(batch.Entries)), last+1-first)], s.peerShardInboxKey
		contents := &mirrorpb.ParcelContents{Shard: s.shard.ID, Batch: batch, Founding: mr.lease.Founding(), ParcelKey: mr.parcelKey}
		mr.post(s.peer.address.Address, s.peerKey, contents)
		s.posted = now.Add(2 * limits.TimeForSize(batch.SizeVT())) // there are two hops, and repeats must not fill the way that the leases take
	})
}

func (mr *Mirror) receiveParcel(_ machine.Sender, p *leasepb.Parcel) {
	contents := openParcel(mr.parcelKey, p.GetSealed())
	switch s := mr.stream(contents.GetShard()); {
	case contents == nil || s == nil:
	case contents.Batch == nil:
		s.hearReceipt(contents)
	case !mr.lease.Disowns(contents.Founding) && s.shard.Space().Room.Inbox >= 0:
		s.takeParcel(p.GetAddress(), contents)
	}
}

// takeParcel proposes one batch at a time, and only the one that comes next. Otherwise a witness that repeated a parcel could fill the Raft log.
func (s *stream) takeParcel(from string, contents *mirrorpb.ParcelContents) {
	receipt := func() {
		if a := s.shard.ShardState(); !s.ended && a.Readable() {
			r := &mirrorpb.ParcelContents{Shard: s.shard.ID, Term: a.Term, InboxEnd: a.Inbox.End, InboxIncarnation: a.Inbox.Head().Incarnation}
			s.mirror.post(from, contents.ParcelKey, r)
		}
	}
	switch a, b := s.shard.ShardState(), contents.Batch; {
	case s.unpacking:
	case b.Term != a.Term || b.InboxKey != a.InboxKey || b.First != a.Inbox.End+1:
		receipt()
	default:
		s.unpacking = true
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Batch{Batch: b}}, func(shard.Result) {
			s.unpacking = false
			receipt()
		})
	}
}

func (s *stream) hearReceipt(r *mirrorpb.ParcelContents) {
	if a := s.shard.ShardState(); r.Term == a.Term && r.InboxEnd > s.arrived() && a.Outbox.Has(r.InboxIncarnation, r.InboxEnd) {
		s.receipted, s.posted = r.InboxEnd, 0
	}
}

func (mr *Mirror) post(address string, key []byte, contents *mirrorpb.ParcelContents) {
	if box, witness := newBox(key), mr.lease.WitnessAddress(); box != nil && witness != "" {
		nonce := randomBytes(mr.m, nonceBytes)
		p := &leasepb.Parcel{Address: address, Sealed: box.Seal(nonce, nonce, codec.Encode(contents), nil)}
		mr.m.Send(machine.Peer{Site: machine.Witness, Address: witness}, machine.TopicParcel, codec.Encode(p))
	}
}

// openParcel returns nil unless the parcel was sealed with the key, and is unchanged.
func openParcel(key, sealed []byte) *mirrorpb.ParcelContents {
	if len(sealed) < nonceBytes {
		return nil
	}
	plain, err := newBox(key).Open(nil, sealed[:nonceBytes], sealed[nonceBytes:], nil)
	if contents := new(mirrorpb.ParcelContents); err == nil && contents.UnmarshalVT(plain) == nil {
		return contents
	}
	return nil
}

// newBox returns nil if that is no key.
func newBox(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil
	}
	box, _ := cipher.NewGCM(block) // which fails only for another size of block
	return box
}

func randomBytes(m machine.Machine, n int) (b []byte) {
	for len(b) < n {
		b = binary.LittleEndian.AppendUint64(b, m.Random())
	}
	return b[:n]
}
