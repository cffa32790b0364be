package lease

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These tests ask a keeper directly, since in a whole cluster some other rule usually covers for the one in question.

// loneKeeper returns a keeper of East that is confirmed, and an instant by which all earlier leases are over.
func loneKeeper() (k *keeper, later machine.Instant) {
	const began, incarnation = machine.Instant(1), 7
	k = newKeeper(Config{Length: Longest}, &view{share: share{region: pb.East}}, began)
	record := firstLeaseRecord()
	record.Incarnation = incarnation
	record.RemoteFounding = &leasepb.Founding{}
	k.observe(began, record, incarnation)
	return k, began.Add(time.Minute)
}

func TestEachReasonAloneKeepsARestartedDirectoryWaiting(t *testing.T) {
	for name, reason := range map[string]func(*keeper, machine.Instant){
		"it has proposed no epoch bump": func(k *keeper, _ machine.Instant) { k.proposedEpochBumps = 0 },
		"its epoch bump is not agreed":  func(k *keeper, _ machine.Instant) { k.remoteReservation.Agreed = 0 },
		"another founding has a lease":  func(k *keeper, now machine.Instant) { k.secondDirectoryUntil = now + 1 },
		"a forgotten lease may run": func(k *keeper, now machine.Instant) {
			k.remoteUnsure = true
			k.began = now.Add(-Longest.WaitOut()) + 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			k, now := loneKeeper()
			k.incarnation++
			k.disksVouched = true
			k.clearedAt, k.namedClaim = now, claimOfService
			k.remoteHeard = now
			k.remoteInForce, k.remoteEstablished = true, true
			k.proposedEpochBumps = 1
			k.remoteReservation = &leasepb.Reservation{Proposed: 1, Shared: 1, Agreed: 1}
			if k.endWait(now, k.leaseRecord.CloneVT()) == nil {
				t.Fatal("it waits with no reason")
			}
			reason(k, now)
			if k.endWait(now, k.leaseRecord.CloneVT()) != nil {
				t.Fatal("it is confirmed")
			}
		})
	}
}

func TestAnAbsentRegionTakesOverWithTheEpochBumpsThatAreShared(t *testing.T) {
	k, now := loneKeeper()
	k.leaseRecord.Reservation = &leasepb.Reservation{Proposed: 3, Shared: 2, Agreed: 1}
	if got := k.takeoverEpochBumps(now); got != 2 {
		t.Fatalf("it takes over with %d epoch bumps, want 2", got)
	}
}

func TestAPresentRegionTakesOverWithTheEpochBumpsThatAreAgreed(t *testing.T) {
	k, now := loneKeeper()
	k.share.extendUptime(now, time.Second)
	k.leaseRecord.Reservation = &leasepb.Reservation{Proposed: 3, Shared: 2, Agreed: 1}
	decided := k.leaseRecord.CloneVT()
	k.decide(now, decided)
	if got := decided.FailoverTerm.EpochBumps; got != 1 {
		t.Fatalf("it takes over with %d epoch bumps, want 1", got)
	}
}

// An earlier recovery has raised the term to this date already, so the date cannot pass a rival's.
func TestAnAbsentRegionLeavesOutManyTermsIfTheDateLeavesOutNone(t *testing.T) {
	k, now := loneKeeper()
	k.order = &order{word: RegionDown, date: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}
	record := k.leaseRecord.CloneVT()
	k.supposeDeposed(now, record)
	dated := record.FailoverTerm.Term
	k.supposeDeposed(now, record)
	if got := record.FailoverTerm.Term - dated; got != skippedIfAbsent {
		t.Fatalf("it leaves out %d terms, want %d", got, skippedIfAbsent)
	}
}

func TestARestartedDirectoryWaitsOutTheLeasesOfAWitnessThatHasJustStarted(t *testing.T) {
	for upFor, want := range map[time.Duration]bool{Longest.WaitOut() - 1: true, Longest.WaitOut(): false} {
		k, now := loneKeeper()
		k.incarnation++
		k.leaseRecord.Settings = &leasepb.Settings{Witness: "witness"}
		k.witness, k.witnessSince = &leasepb.WitnessAnswer{}, now.Add(-upFor)
		if waits := k.witnessMayServeAnother(now); waits != want {
			t.Errorf("the witness has been up for %v, and that it waits is %v", upFor, waits)
		}
	}
}

func TestALeaseThatRestsOnAVouchRulesOutNoTakeover(t *testing.T) {
	for _, vouched := range []bool{false, true} {
		k, now := loneKeeper()
		k.share.expires = now.Add(time.Second)
		k.leaseRecord.Vouched = vouched
		if a := k.answer(now, &leasepb.Ask{}); a.Unsure != vouched || !a.Established {
			t.Errorf("that it is vouched for is %v, and it answers %v", vouched, a)
		}
	}
}

func TestNothingIsConcededWhileATakeoverIsBeingCommitted(t *testing.T) {
	k, now := loneKeeper()
	ask := &leasepb.Ask{LeaseRecord: firstLeaseRecord()}
	if a := k.answer(now, ask); !a.Granted {
		t.Fatalf("before the takeover it answers %v", a)
	}
	k.wordProposed = now
	if a := k.answer(now, ask); a.Granted || a.Concedes {
		t.Fatalf("with the takeover in its log it answers %v", a)
	}
}

func TestTheWitnessesLeaseIsTakenOnlyAtSeatsThatTheOtherRegionKnows(t *testing.T) {
	for known, want := range map[string]bool{"here": true, "elsewhere": false} {
		k, now := loneKeeper()
		k.seats, k.leaseRecord.KnownSeats = []string{"here"}, []string{known}
		k.hearWitness(now, &leasepb.WitnessAnswer{Asked: &leasepb.Stamp{Instant: int64(now)}, Granted: true})
		if leased := now < k.share.expires; leased != want {
			t.Errorf("it is known to be %s, and that it has a lease is %v", known, leased)
		}
	}
}

func TestARegionThatWasDownGivesTheWitnessTimeToSayThatItIsRetired(t *testing.T) {
	for heardFor, want := range map[time.Duration]bool{500 * time.Millisecond: false, 5 * time.Second: true} {
		k, now := loneKeeper()
		k.config.Witness = "witness"
		k.leaseRecord.Settings = &leasepb.Settings{Witness: k.config.Witness}
		k.remoteSince, k.remoteHeard = now.Add(-heardFor), now
		if grants := k.mayGrantShards(now); grants != want {
			t.Errorf("only the other region has answered, for %v, and that it grants is %v", heardFor, grants)
		}
	}
}
