package failover

import (
	"testing"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A circumstance changes the facts of a healthy shard in West, which has a lease and hears its peer shard.
type circumstance func(*Facts)

func peerSilent(f *Facts)  { f.PeerSilent = true }
func cut(f *Facts)         { f.PeerSilent, f.Standing.LinkUp = true, false }
func noLease(f *Facts)     { f.HoldsLease = false }
func noWitness(f *Facts)   { f.Standing.Witness = "none" }
func deposed(f *Facts)     { f.Standing.Deposed = pb.West }
func restarted(f *Facts)   { f.Shard.Waiting = true }
func proved(f *Facts)      { f.Shard.Proved = true }
func empty(f *Facts)       { f.Shard.Hollow = true }
func undoing(f *Facts)     { f.Shard.Phase = ownership.Phase_PHASE_UNDOING }
func undoLost(f *Facts)    { f.UndoLost = true }
func surrendered(f *Facts) { f.Shard.Phase = ownership.Phase_PHASE_SURRENDERED }
func seeding(f *Facts)     { f.Shard.Phase = ownership.Phase_PHASE_SEEDING }
func vouched(f *Facts)     { f.Standing.Vouched, f.Vouched = true, true }
func reopened(f *Facts)    { f.Vouched = false }
func disksVouched(f *Facts) {
	f.DisksVouchedIn, f.Standing.DisksVouchedAt = f.Standing.Term, f.Opened+1
}
func openedSince(f *Facts)   { f.Opened = f.Standing.DisksVouchedAt + 1 }
func nextTerm(f *Facts)      { f.Standing.Term++ }
func oldLeaseOn(f *Facts)    { f.Standing.OldLeaseExpired = false }
func onAnOrder(f *Facts)     { f.Standing.Elected = false }
func followed(f *Facts)      { f.Shard.Term = uint64(ownership.TermOf(f.Standing.Term, pb.West)) }
func miscounted(f *Facts)    { f.Standing.Skip = lease.Skip{ID: 7, From: 1} }
func behind(f *Facts)        { f.Shard.MayHaveShown = f.Shard.Inbox.End + 1 }
func forgotNothing(f *Facts) { f.Shard.ForgotNothing = true }

// wasRejoining leaves the shard in the term of East's takeover, which its inbox has yet to bring.
func wasRejoining(f *Facts) { f.Shard.Term = uint64(ownership.TermOf(2, pb.East)) }

// westWon has West's directory take over with the witness's vote.
func westWon(f *Facts) {
	f.Standing.Term, f.Standing.Survivor, f.Standing.Deposed = 3, pb.West, pb.East
	f.Standing.OldLeaseExpired, f.Standing.Elected = true, true
}

func TestDecide(t *testing.T) {
	type given = []circumstance
	for _, c := range []struct {
		name  string
		given given
		want  Decision
	}{
		{"all is well", nil, CarryOn},
		{"a cut alone changes no owner", given{cut}, CarryOn},

		{"the region has taken over", given{cut, westWon}, TakeOver},
		{"a takeover needs no cut", given{westWon}, TakeOver},
		{"the other region's lease may still be running", given{cut, westWon, oldLeaseOn}, CarryOn},
		{"the survivor's own lease has lapsed", given{cut, westWon, noLease}, Wait},
		{"the shard has taken over already", given{cut, westWon, followed}, CarryOn},
		{"the takeover was counted from an earlier term than the shard's", given{cut, wasRejoining, westWon, miscounted}, CarryOn},

		{"a shard that may have forgotten entries does not take over without them", given{cut, behind, westWon}, CarryOn},
		{"not even on an order", given{cut, behind, westWon, onAnOrder}, CarryOn},
		{"it does if its disks are all that is left", given{cut, behind, westWon, disksVouched}, TakeOverWithWhatIsLeft},
		{"one on proved disks only lags, and takes over", given{cut, behind, forgotNothing, westWon}, TakeOver},

		{"a deposed shard has writes to undo", given{deposed, undoing}, Rejoin},
		{"it undoes them before it takes over in turn", given{cut, undoing, westWon}, Rejoin},
		{"it has lost what would undo them", given{deposed, undoing, undoLost}, Wait},

		{"a restarted shard waits for its peer shard", given{cut, restarted}, CarryOn},
		{"its region's takeover does not end the wait", given{cut, restarted, westWon, onAnOrder}, CarryOn},
		{"a vouch does", given{cut, restarted, vouched}, Resume},
		{"a vouch holds though the link is up", given{peerSilent, restarted, vouched}, Resume},
		{"a vouch is not used while the peer shard answers", given{restarted, vouched}, CarryOn},
		{"a vouch does not cover a replica that opened after it", given{cut, restarted, vouched, reopened}, CarryOn},
		{"an order to take over does not end the wait of a shard that was rejoining", given{cut, restarted, wasRejoining, westWon, onAnOrder}, CarryOn},
		{"nor does the witness's vote", given{cut, restarted, wasRejoining, westWon}, CarryOn},
		{"it takes over if its disks are all that is left", given{cut, restarted, westWon, disksVouched}, TakeOverWithWhatIsLeft},
		{"not if it opened after the first such word of the term", given{cut, restarted, westWon, disksVouched, openedSince}, CarryOn},
		{"that word is not used while the peer shard answers", given{restarted, westWon, disksVouched}, CarryOn},
		{"that word does not cover empty disks", given{cut, restarted, empty, westWon, disksVouched}, CarryOn},

		{"proved disks and a lease need no word", given{cut, restarted, proved}, Resume},
		{"proved disks listen for the peer shard first", given{restarted, proved}, CarryOn},
		{"proved disks without a lease may have been taken over", given{cut, restarted, proved, noLease}, CarryOn},
		{"between two sites they need no lease", given{cut, restarted, proved, noLease, noWitness}, Resume},
		{"unless the region knows that it is deposed", given{cut, restarted, proved, noLease, noWitness, deposed}, CarryOn},

		{"a shard that has surrendered does not take over on an order", given{cut, surrendered, wasRejoining, westWon, onAnOrder}, CarryOn},
		{"it does on a vouch", given{cut, restarted, surrendered, westWon, vouched}, TakeOver},
		{"a shard that is being re-seeded does not", given{cut, seeding, westWon, vouched}, CarryOn},
		{"it gives up the re-seed if its disks are all that is left", given{cut, seeding, westWon, disksVouched}, TakeOverUnseeded},
		{"that word is void once the link is up", given{peerSilent, seeding, westWon, disksVouched}, CarryOn},
		{"that word is void in a later term", given{cut, seeding, westWon, disksVouched, nextTerm}, CarryOn},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := Facts{
				Shard:      &ownership.ShardState{Region: pb.West, Term: uint64(ownership.FirstTerm), Outbox: &ownership.Log{}, Inbox: &ownership.Log{}},
				Standing:   lease.Standing{Term: 1, LinkUp: true, Witness: "up"},
				HoldsLease: true,
			}
			for _, change := range c.given {
				change(&f)
			}
			if got := Decide(f); got != c.want {
				t.Errorf("the decision is %d, want %d", got, c.want)
			}
		})
	}
}
