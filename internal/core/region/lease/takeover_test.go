package lease_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// westTakesOver waits for that, and checks that West's shards may write at their old term meanwhile.
func (c *cluster) westTakesOver(limit time.Duration) {
	c.t.Helper()
	term := c.leader(pb.West).lease.Standing().Term
	holdsOn := c.every(pb.West, func(s *lease.Service) bool { return s.Holds(term) })
	c.within(limit, "west has outwaited the old lease", func() bool {
		if !holdsOn() {
			c.fail("west stopped writing")
		}
		return c.every(pb.West, oldLeaseExpired)()
	})
}

func (c *cluster) refused(err *pb.Error) {
	c.t.Helper()
	if err.GetCode() != pb.Code_CODE_CONFLICT {
		c.fail("want a conflict, got %v", err)
	}
}

func TestARegionThatIsGoneIsTakenOver(t *testing.T) {
	for name, fault := range map[string]func(*cluster){
		"dead":     func(c *cluster) { c.kill(c.region(pb.East)...) },
		"frozen":   func(c *cluster) { c.pause(c.region(pb.East)...) },
		"isolated": func(c *cluster) { c.isolate(pb.East) },
		"dead during a cut": func(c *cluster) {
			c.cut()
			c.wait(c.world.Between(10*time.Second, 20*time.Second))
			c.kill(c.region(pb.East)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, withWitness, func(c *cluster) {
				c.wait(c.world.Between(5*time.Second, 6*time.Second))
				fault(c)
				c.westTakesOver(7 * time.Second)
				c.heal()
				c.resume(c.region(pb.East)...)
				c.start(c.region(pb.East)...)
				c.throughout(10*time.Second, "east is fenced until it is reinstated", c.every(pb.East, fenced))
				c.recover()
			})
		})
	}
}

func TestADeafRegionIsTakenOver(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.blocked[[2]machine.Site{machine.West, machine.East}] = true
		c.blocked[[2]machine.Site{machine.Witness, machine.East}] = true
		c.westTakesOver(15 * time.Second)
	})
}

func TestATakeoverOutlivesItsLeaderAndTheWitness(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.isolate(pb.East)
		c.within(7*time.Second, "west decides", func() bool { return c.leader(pb.West).lease.Standing().Term == 2 })
		c.kill(c.leader(pb.West))
		c.startWitness()
		c.within(9*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
		c.heal()
		c.cut()
		c.throughout(20*time.Second, "west goes on", c.every(pb.West, oldLeaseExpired))
	})
}

func TestEastToWestToEast(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		for _, survivor := range []pb.Region{pb.West, pb.East, pb.West} {
			c.must(c.takeOver(survivor, lease.NoWord))
			c.within(6*time.Second, "the survivor has outwaited the old lease", c.every(survivor, oldLeaseExpired))
			c.recover()
		}
	})
}

func TestManualFailoverWaitsForAnOrder(t *testing.T) {
	scenario(t, lease.Config{Witness: witnessPeer.Address, ManualFailover: true}, func(c *cluster) {
		c.kill(c.region(pb.East)...)
		c.throughout(20*time.Second, "west writes in the first term", c.undisturbed)
		c.must(c.takeOver(pb.West, lease.NoWord))
		c.westTakesOver(time.Second)
	})
}

func TestWithoutTheWitnessATakeoverNeedsTheOperatorsWord(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.kill(c.region(pb.East)...)
		c.startWitness() // it cannot register with East, so it neither grants nor votes
		c.wait(10 * time.Second)
		c.throughout(time.Second, "west is fenced", c.every(pb.West, fenced))
		c.refused(c.takeOver(pb.West, lease.NoWord))
		c.refused(c.takeOver(pb.West, lease.RegionDown))
		c.must(c.takeOver(pb.West, lease.WitnessStoppedToo))
		c.within(6*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
		c.throughout(20*time.Second, "west goes on", c.every(pb.West, oldLeaseExpired))
		c.start(c.nodes...)
		c.recover()
	})
}

func TestBetweenTwoSitesAFrozenRegionComesBackFenced(t *testing.T) {
	scenario(t, twoSites, func(c *cluster) {
		c.cut()
		c.pause(c.region(pb.East)...)
		c.refused(c.takeOver(pb.West, lease.NoWord))
		c.must(c.takeOver(pb.West, lease.RegionDown))
		c.westTakesOver(6 * time.Second)
		c.resume(c.region(pb.East)...)
		c.throughout(10*time.Second, "east is fenced", c.every(pb.East, fenced))

		// So does a frozen survivor: the other region may have taken over in turn.
		c.pause(c.region(pb.West)...)
		c.wait(6 * time.Second)
		c.resume(c.region(pb.West)...)
		c.throughout(10*time.Second, "west is fenced", c.every(pb.West, fenced))
		c.heal()
		c.recover()
	})
}

func TestEastWinsARivalTakeover(t *testing.T) {
	scenario(t, twoSites, func(c *cluster) {
		c.cut()
		c.falseWord = true
		c.must(c.takeOver(pb.West, lease.RegionDown))
		c.must(c.takeOver(pb.East, lease.RegionDown))
		c.within(6*time.Second, "both have outwaited the old lease", func() bool { return c.every(pb.East, oldLeaseExpired)() && c.every(pb.West, oldLeaseExpired)() })
		c.heal()
		c.within(time.Second, "west yields", c.every(pb.West, func(s *lease.Service) bool {
			return fenced(s) && s.Standing().Deposed == pb.West && !s.Standing().OldLeaseExpired
		}))
		c.falseWord = false
		c.throughout(5*time.Second, "east goes on", c.every(pb.East, oldLeaseExpired))
		c.recover()
	})
}

func TestARegionThatRestartsDuringACutWaitsForAVouch(t *testing.T) {
	for name, config := range map[string]lease.Config{"witness": withWitness, "two sites": twoSites} {
		t.Run(name, func(t *testing.T) {
			scenario(t, config, func(c *cluster) {
				c.cut()
				c.kill(c.region(pb.East)...)
				c.start(c.region(pb.East)...)
				c.throughout(15*time.Second, "east is fenced", c.every(pb.East, fenced))
				c.refused(c.takeOver(pb.East, lease.RegionDown))
				c.vouch(pb.East)
				c.within(time.Second, "both regions write", c.undisturbed)
				c.throughout(15*time.Second, "both regions write", c.undisturbed)
				c.heal()
				c.within(2*time.Second, "the vouch ends", c.every(pb.East, func(s *lease.Service) bool { return !s.Standing().Vouched }))
			})
		})
	}
}

func TestAVouchEndsWhenTheWitnessIsBack(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.cut()
		c.witnessMachine.Kill()
		c.wait(10 * time.Second)
		c.vouch(pb.East)
		c.startWitness()
		c.within(2*time.Second, "both regions write", c.undisturbed)
		c.wait(2 * time.Second)
		c.isolate(pb.East)
		c.westTakesOver(7 * time.Second)
	})
}

func TestTheWitnessDoesNotConfirmASurvivor(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		restore := c.backUp(pb.West)
		c.kill(c.region(pb.East)...)
		c.westTakesOver(7 * time.Second)
		c.kill(c.region(pb.West)...)
		c.start(c.region(pb.West)...)
		c.throughout(20*time.Second, "west waits", c.every(pb.West, fenced))
		c.vouch(pb.West)
		c.within(12*time.Second, "west rules again", c.every(pb.West, oldLeaseExpired))

		restore()
		c.start(c.region(pb.West)...)
		c.throughout(20*time.Second, "west waits", c.every(pb.West, fenced))
		c.start(c.region(pb.East)...)
		c.throughout(10*time.Second, "east is still deposed", c.every(pb.East, fenced))
		c.recoverWith(c.answerWaits)
	})
}

func TestAWipedRegionLearnsItsStanding(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.wipe(pb.East)
		c.westTakesOver(7 * time.Second)
		c.start(c.nodes...)
		c.within(10*time.Second, "east knows that it is deposed", c.every(pb.East, func(s *lease.Service) bool {
			return s.Standing().Deposed == pb.East && !s.Standing().Waiting
		}))
		c.recover()
		c.kill(c.region(pb.West)...)
		c.within(7*time.Second, "east takes over in turn", c.every(pb.East, oldLeaseExpired))
	})
}

func TestANodeThatSleptThroughATakeoverNeverHoldsItsOldTerm(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		sleeper := c.leader(pb.East)
		c.pause(sleeper)
		c.must(c.takeOver(pb.West, lease.NoWord))
		c.westTakesOver(6 * time.Second)
		others := slices.DeleteFunc(c.region(pb.East), func(n *node) bool { return n == sleeper })
		c.reinstate()
		c.within(5*time.Second, "east is reinstated", func() bool { return others[0].lease.Holds(2) })
		c.resume(sleeper)
		c.recover() // the cluster's own check is the assertion
	})
}

func TestAVoteOnOldDisksIsNotTrusted(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.must(c.takeOver(pb.West, lease.NoWord))
		c.westTakesOver(6 * time.Second)
		restore := c.backUp(pb.West)

		// Only the witness hears of the reinstatement, and releases the vote.
		c.isolate(pb.East)
		c.leader(pb.West).lease.Reinstate(2, false)
		c.wait(time.Second)
		restore()
		c.heal()
		c.sever(machine.East, machine.Witness)
		c.sever(machine.West, machine.Witness)
		c.start(c.nodes...)
		c.vouch(pb.East) // That lets it confirm West without the witness. It is deposed, so it gets no lease.
		c.wait(time.Second)
		c.must(c.say(pb.West, &pb.VouchRequest{For: "replaced", FormerMachinesOff: true}))
		c.within(10*time.Second, "west, confirmed by east, takes itself for the survivor", c.every(pb.West, oldLeaseExpired))

		c.heal()
		c.isolate(pb.West)
		c.within(15*time.Second, "east takes over", c.every(pb.East, oldLeaseExpired))
	})
}

func TestATakeoverWaitsOutWhatEitherGrantorGave(t *testing.T) {
	for name, lost := range map[string]machine.Site{"the witness": machine.West, "the survivor": machine.Witness} {
		t.Run("granted by "+name, func(t *testing.T) {
			scenario(t, withWitness, func(c *cluster) {
				c.sever(machine.East, lost)
				c.wait(c.world.Between(10*time.Second, 11*time.Second))
				c.isolate(pb.East) // so that it does not hear that it is deposed
				c.must(c.takeOver(pb.West, lease.NoWord))
				c.westTakesOver(6 * time.Second)
			})
		})
	}
}

// In each story West cannot reach the witness, and takes over on a word that is true for as long as its wait lasts.
func TestARegionThatWasDownGetsNoLeaseFromAWitnessThatMissedTheTakeover(t *testing.T) {
	for name, story := range map[string]struct{ before, stop, back func(*cluster) }{
		"frozen": {
			before: func(*cluster) {},
			stop:   func(c *cluster) { c.pause(c.region(pb.East)...) },
			back:   func(c *cluster) { c.resume(c.region(pb.East)...) },
		},
		"a frozen survivor": {
			before: (*cluster).eastRules,
			stop:   func(c *cluster) { c.pause(c.region(pb.East)...) },
			back:   func(c *cluster) { c.resume(c.region(pb.East)...) },
		},
		"a dead survivor": {
			before: (*cluster).eastRules,
			stop:   func(c *cluster) { c.kill(c.region(pb.East)...) },
			back:   func(c *cluster) { c.start(c.region(pb.East)...) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, withWitness, func(c *cluster) {
				story.before(c)
				c.isolate(pb.West)
				story.stop(c)
				c.wait(3 * time.Second)
				c.refused(c.takeOver(pb.West, lease.RegionDown))
				c.witnessMachine.Kill()
				c.startWitness()
				c.must(c.takeOver(pb.West, lease.WitnessStoppedToo))
				c.within(6*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
				story.back(c)
				c.throughout(30*time.Second, "east is fenced", c.every(pb.East, fenced))
				c.heal()
				c.throughout(10*time.Second, "west goes on", c.every(pb.West, oldLeaseExpired))
				c.recover()
			})
		})
	}
}

// The witness holds a vote for each region, so neither may take its grant for continuous uptime, nor a vote for an election.
func TestAWordIsRecordedAgainstTheSurvivorsVote(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.eastRules()
		c.pause(c.region(pb.East)...)
		c.heal()
		c.cut()
		c.wait(time.Second)
		c.must(c.takeOver(pb.West, lease.RegionDown))
		c.sever(machine.West, machine.Witness) // before it has heard of the new failover term
		c.within(6*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
		if c.leader(pb.West).lease.Standing().Elected {
			c.fail("west takes itself for elected")
		}
		c.resume(c.region(pb.East)...)
		c.throughout(20*time.Second, "east is fenced", c.every(pb.East, fenced))
	})
}

func TestAVouchRevivesASurvivorThatTheWitnessCannotServe(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.eastRules()
		c.kill(c.region(pb.East)...)
		c.heal()
		c.wait(time.Second)
		c.must(c.takeOver(pb.West, lease.RegionDown))
		c.within(6*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
		c.pause(c.region(pb.West)...)
		c.wait(6 * time.Second)
		c.resume(c.region(pb.West)...)
		c.throughout(10*time.Second, "west is fenced", c.every(pb.West, fenced))
		c.vouch(pb.West)
		c.within(7*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
	})
}

func (c *cluster) eastRules() {
	c.isolate(pb.West)
	c.within(10*time.Second, "east has outwaited the old lease", c.every(pb.East, oldLeaseExpired))
}

func TestAVouchDoesNotStandInForAWitnessThatMayYetVote(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.isolate(pb.East)
		c.wait(3 * time.Second)
		c.vouch(pb.East) // true: West has not taken over yet
		c.westTakesOver(7 * time.Second)
		c.throughout(10*time.Second, "east is fenced", c.every(pb.East, fenced))
	})
}

// Both regions had been down, and both orders have one date. So both takeovers have one term, and East's wins,
// though West's came later.
func TestARivalThatWinsWaitsForTheLosersLeaseToRunOut(t *testing.T) {
	scenario(t, twoSites, func(c *cluster) {
		c.falseWord = true // both words are true, but the cluster's check cannot order two takeovers of one term
		c.cut()
		c.pause(c.nodes...)
		date := c.today()
		for _, survivor := range regions {
			c.wait(6 * time.Second)
			c.resume(c.region(survivor)...)
			c.wait(3 * time.Second)
			c.must(c.takeOverOn(date, survivor, lease.RegionDown))
			c.within(6*time.Second, "the survivor has outwaited the old lease", c.every(survivor, oldLeaseExpired))
			if survivor == pb.East {
				c.pause(c.region(pb.East)...)
			}
		}
		c.resume(c.region(pb.East)...)
		c.wait(3 * time.Second)
		sleeper := c.region(pb.West)[nodesPerRegion-1]
		c.pause(sleeper)
		c.heal()
		c.within(10*time.Second, "east writes", c.every(pb.East, writes))
		if writes(sleeper.lease) {
			c.fail("%s still holds its lease", sleeper.name)
		}
	})
}

// East's lease has lapsed when it takes over, and so has West's. But only West has been down.
func TestOfTwoTrueRivalsTheLaterWins(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.witnessMachine.Kill()
		c.cut()
		for _, survivor := range regions {
			c.pause(c.region(survivor.Other())...)
			c.resume(c.region(survivor)...)
			c.wait(10 * time.Second)
			c.must(c.takeOver(survivor, lease.WitnessStoppedToo))
			c.within(6*time.Second, "the survivor has outwaited the old lease", c.every(survivor, oldLeaseExpired))
		}
		c.resume(c.region(pb.East)...)
		c.heal()
		c.throughout(10*time.Second, "west goes on", c.every(pb.West, oldLeaseExpired))
	})
}

// An ordered takeover has the vote at once, so East begins its term while West's lease still runs.
func TestATrueWordOutranksAnOrderedTakeoverThatItNeverHeardOf(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.isolate(pb.West)
		c.must(c.takeOver(pb.East, lease.NoWord))
		c.pause(c.region(pb.East)...)
		c.witnessMachine.Kill()
		c.must(c.takeOver(pb.West, lease.WitnessStoppedToo))
		c.within(6*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
		c.resume(c.region(pb.East)...)
		c.startWitness()
		c.heal()
		c.throughout(10*time.Second, "west goes on", c.every(pb.West, oldLeaseExpired))
		c.recover()
	})
}

func TestTheWitnessShowsThatThereWasNoTakeover(t *testing.T) {
	scenario(t, lease.Config{Witness: witnessPeer.Address, ManualFailover: true}, func(c *cluster) {
		c.cut()
		c.pause(c.region(pb.East)...)
		c.wait(20 * time.Second)
		c.resume(c.region(pb.East)...)
		c.within(3*time.Second, "both regions write", c.undisturbed)

		// So it does to a survivor.
		c.must(c.takeOver(pb.West, lease.NoWord))
		c.westTakesOver(6 * time.Second)
		c.pause(c.region(pb.West)...)
		c.wait(20 * time.Second)
		c.resume(c.region(pb.West)...)
		c.within(12*time.Second, "west rules again", c.every(pb.West, oldLeaseExpired))
	})
}

func TestARegionThatWasOnlyCutOffTakesOverFromOneThatDiedMeanwhile(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.isolate(pb.West)
		c.kill(c.region(pb.East)...)
		c.wait(30 * time.Second)
		c.heal()
		c.within(5*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
	})
}

// West's shards may have their term from a takeover that East made while West was down.
func TestASurvivorThatWasDownDoesNotTakeOverAgain(t *testing.T) {
	scenario(t, lease.Config{}, func(c *cluster) {
		inTerm := func(term uint64) func() bool {
			return c.every(pb.West, func(s *lease.Service) bool { return s.Standing().Term == term })
		}
		c.cut()
		c.pause(c.region(pb.East)...)
		c.must(c.takeOver(pb.West, lease.RegionDown))
		c.within(6*time.Second, "west has outwaited the old lease", c.every(pb.West, oldLeaseExpired))
		c.pause(c.region(pb.West)...)
		c.wait(10 * time.Second)
		c.resume(c.region(pb.West)...)
		c.wait(3 * time.Second)
		c.leader(pb.West).lease.ShardAt(5)
		c.leader(pb.West).lease.Outranked(2)
		c.throughout(10*time.Second, "west keeps its term", inTerm(2))

		c.vouch(pb.West)
		c.within(time.Second, "west takes over again", inTerm(6))
		c.throughout(4*time.Second, "west waits out a lease", c.every(pb.West, func(s *lease.Service) bool { return !oldLeaseExpired(s) }))
		c.within(2*time.Second, "west has outwaited the old lease again", c.every(pb.West, oldLeaseExpired))
	})
}

// West stalls twice, and has been down for long enough only after the order was taken (bug 742).
func TestAnOrderThatComesToNeedADateIsRefused(t *testing.T) {
	scenario(t, twoSites, func(c *cluster) {
		c.kill(c.region(pb.East)...)
		leader := c.leader(pb.West)
		c.pause(c.region(pb.West)...)
		c.wait(4 * time.Second)
		var answers []pb.Code
		leader.lease.TakeOver("ordered", lease.RegionDown, time.Time{}, func(err *pb.Error) {
			answers = append(answers, err.GetCode())
		})
		c.throughout(1500*time.Millisecond, "the order waits", func() bool { return len(answers) == 0 })
		c.resume(c.region(pb.West)...)
		c.wait(10 * time.Second)
		if term := leader.lease.Standing().Term; term != 1 || len(answers) != 1 || answers[0] != pb.Code_CODE_INVALID {
			c.fail("the order was answered %v, and the term is %d", answers, term)
		}
	})
}
