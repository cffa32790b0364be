package mirror

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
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
//
// Either shard may change its leader in the cut, so all that the sender needs is in its shard's state. The seal's key derives from the
// receiver's token key and possible losses, which came over the link. The inbox key was recorded with the move, and again with each confirmation.
// A receipt tells the present one. That was drawn to shut out other histories of the sender (shard/apply/takeover.go), so
// only the one that it was drawn for may use it.
//
// A receiver that restarts in the cut on disks that may be old has a new seal, so that no held parcel opens. Searches
// carry no entries, and have a seal that outlasts that. Their receipts tell the new one.

// parcelsAfter is how long the peer shard must have been silent. A shorter cut is left to heal.
const parcelsAfter = 10 * time.Second

// The sizes of a key for AES-GCM, of its nonces, and of the shard's number. A sealed parcel begins with the last two.
const parcelKeyBytes, nonceBytes, shardBytes = 16, 12, 4

// parcels is a stream's part in that.
type parcels struct {
	// addressee is the address of the peer shard's leader, if that has answered since the last parcel. Otherwise it is sought.
	addressee string
	// searches counts the times that it was, and sought says that the last parcel was such a search.
	searches int
	sought   bool
	// receipted is how far a receipt has shown the peer shard's inbox to reach.
	receipted uint64
	posted    machine.Instant
	// seal is the peer shard's key, if a receipt has told it in this cut.
	seal []byte
	// toldInboxKey is its inbox key, if a receipt has told one that this history may use.
	toldInboxKey uint64
	// unpacking says that a parcel's batch is being proposed.
	unpacking bool
}

// arrived returns how far the peer shard is known to have the outbox, by either way.
func (s *stream) arrived() uint64 { return max(s.delivered, s.receipted) }

// InboxKey returns what a shard's batches must carry, if this node leads it and has heard its peer shard.
func (mr *Mirror) InboxKey(id uint32) uint64 {
	if s := mr.stream(id); s != nil {
		return s.peerShardInboxKey
	}
	return 0
}

// postMove sends the next batch on the way to a move that has not arrived, if the link is cut.
func (s *stream) postMove() {
	mr, now := s.mirror, s.m.Now()
	if s.heardWithin(parcelsAfter) {
		s.receipted, s.addressee = 0, s.peer.address.Address
		s.seal, s.toldInboxKey = nil, 0
		return
	}
	move := s.shard.LastMove()
	first, last := s.arrived()+1, move.GetOffset()
	if first > last || now.Sub(s.began) < parcelsAfter || now.Sub(s.posted) < askAfter || mr.lease.WitnessAddress() == "" {
		return
	}
	to, inboxKey := s.addressee, move.InboxKey
	if s.posted, s.addressee, s.sought = now, "", to == ""; s.sought {
		s.seekAddressee()
		return
	}
	if s.peer != nil {
		inboxKey = s.peerShardInboxKey
	}
	inboxKey = cmp.Or(s.toldInboxKey, inboxKey)
	var batch *shardpb.Batch
	mr.readers.read(func() { batch = s.shard.ReadBatch(first, fetchBytes) }, func() {
		if batch == nil || s.ended || batch.StrandedBy != 0 {
			return
		}
		batch.Entries, batch.InboxKey = batch.Entries[:min(uint64(len(batch.Entries)), last+1-first)], inboxKey
		s.postBatch(to, batch)
		s.posted = now.Add(2 * limits.TimeForSize(batch.SizeVT())) // there are two hops, and repeats must not fill the way that the leases take
	})
}

// seekAddressee asks the peer shard's replicas for a receipt, and one more node each time, since replicas may have been moved in the cut.
func (s *stream) seekAddressee() {
	remote := s.mirror.geography.Remote()
	if remote == nil {
		return
	}
	s.searches++
	for _, member := range append([]int{s.searches % len(remote.Members)}, replicasOf(remote, replica.GroupID(s.shard.ID))...) {
		s.postBatch(remote.Members[member].Peer.Address, &shardpb.Batch{})
	}
}

func (s *stream) postBatch(to string, batch *shardpb.Batch) {
	contents := &mirrorpb.ParcelContents{Batch: batch, Founding: s.mirror.lease.Founding(), ParcelKey: s.ownParcelKey()}
	a := s.shard.ShardState()
	switch tokenKey := a.Inbox.Head().TokenKey; {
	case len(batch.Entries) == 0:
		s.post(to, searchKey(tokenKey), contents)
	case s.seal != nil:
		s.post(to, s.seal, contents)
	default:
		s.post(to, parcelKey(tokenKey, s.shard.LossyRestarts(a.Region.Other())), contents)
	}
}

// open returns nil unless a parcel has the present seal, or is a search.
func (s *stream) open(sealed []byte) *mirrorpb.ParcelContents {
	if search := openParcel(searchKey(s.shard.State().TokenKey), sealed); search != nil {
		return search
	}
	return openParcel(s.ownParcelKey(), sealed)
}

func (mr *Mirror) receiveParcel(_ machine.Sender, p *leasepb.Parcel) {
	sealed := p.GetSealed()
	if len(sealed) < shardBytes {
		return
	}
	s := mr.stream(binary.LittleEndian.Uint32(sealed))
	if s == nil || !s.granted() {
		return
	}
	switch contents := s.open(sealed[shardBytes:]); {
	case contents == nil:
	case contents.Batch == nil:
		s.hearReceipt(p.GetAddress(), contents)
	case !mr.lease.Disowns(contents.Founding) && s.shard.Space().Room.Inbox >= 0:
		s.takeParcel(p.GetAddress(), contents)
	}
}

// takeParcel proposes one batch at a time, and only the one that comes next. Otherwise a witness that repeated a parcel could fill the Raft log.
func (s *stream) takeParcel(from string, contents *mirrorpb.ParcelContents) {
	receipt := func() {
		if a := s.shard.ShardState(); !s.ended && a.Readable() && s.granted() {
			r := &mirrorpb.ParcelContents{Term: a.Term, InboxEnd: a.Inbox.End, InboxIncarnation: a.Inbox.Head().Incarnation}
			r.ParcelKey = s.ownParcelKey()
			r.InboxKey, r.InboxKeyFor = a.InboxKey, a.InboxKeyFor
			s.post(from, contents.ParcelKey, r)
		}
	}
	switch a, b := s.shard.ShardState(), contents.Batch; {
	case s.unpacking:
	case b.Term != a.Term || b.InboxKey != a.InboxKey || b.First != a.Inbox.End+1:
		receipt()
	default:
		// Nothing says how long the witness kept it. But its entries were made after this shard last had all of that log.
		s.unpacking, b.LateSeconds = true, uint64(s.lagProbes.lag(s.m.Now())/time.Second)
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Batch{Batch: b}}, func(shard.Result) {
			s.unpacking = false
			receipt()
		})
	}
}

// hearReceipt has the next batch sent at once, unless the receipt is only a repeat.
func (s *stream) hearReceipt(from string, r *mirrorpb.ParcelContents) {
	if a := s.shard.ShardState(); r.Term == a.Term && (s.sought || r.InboxEnd > s.arrived()) && a.Outbox.Has(r.InboxIncarnation, r.InboxEnd) {
		s.receipted, s.addressee, s.sought, s.posted = max(s.receipted, r.InboxEnd), from, false, 0
		s.seal = slices.Clone(r.ParcelKey)
		if r.InboxKeyFor == s.shard.History() {
			s.toldInboxKey = r.InboxKey
		}
	}
}

func (s *stream) post(address string, key []byte, contents *mirrorpb.ParcelContents) {
	if box, witness := newBox(key), s.mirror.lease.WitnessAddress(); box != nil && witness != "" {
		head := append(binary.LittleEndian.AppendUint32(nil, s.shard.ID), randomBytes(s.m, nonceBytes)...)
		p := &leasepb.Parcel{Address: address, Sealed: box.Seal(head, head[shardBytes:], codec.Encode(contents), nil)}
		s.m.Send(machine.Peer{Site: machine.Witness, Address: witness}, machine.TopicParcel, codec.Encode(p))
	}
}

func (s *stream) ownParcelKey() []byte {
	return parcelKey(s.shard.State().TokenKey, s.shard.LossyRestarts(s.shard.ShardState().Region))
}

// parcelKey returns what seals the parcels for the shard that has this token key, or nil if that is none. It changes whenever that
// shard may be on old disks. Those have an old inbox key, which would let in a parcel of a run that the shard had since shut out.
func parcelKey(tokenKey []byte, lossyRestarts []string) []byte {
	if ownership.KeyOf(tokenKey) == (ownership.TokenKey{}) {
		return nil
	}
	sum := sha256.Sum256(slices.Concat([]byte("parcel"), tokenKey, []byte(strings.Join(lossyRestarts, " "))))
	return sum[:parcelKeyBytes]
}

func searchKey(tokenKey []byte) []byte { return parcelKey(tokenKey, []string{"search"}) }

// openParcel returns nil unless the parcel was sealed with the key, and is unchanged.
func openParcel(key, sealed []byte) *mirrorpb.ParcelContents {
	box := newBox(key)
	if box == nil || len(sealed) < nonceBytes {
		return nil
	}
	plain, err := box.Open(nil, sealed[:nonceBytes], sealed[nonceBytes:], nil)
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
