package lease

import (
	"fmt"

	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// Whether there is a witness, and whether takeovers wait for an order, is for a region to say and not for the node that leads it:
//
//  1. One node of East lacks the witness setting, and comes to lead the directory.
//  2. The link is cut. The witness hears nothing from East, and votes for West.
//  3. That node grants East's lease itself, as is right between two sites. Both regions write.
//
// So the settings in force are in the lease record. A node's own are only its proposal, which is refused until every member makes
// the same one. The two regions must agree on the witness for the same reason. While they do not, neither uses the witness, and neither
// acts as if there were none. A region ends that state only on an answer to an ask made after its own change was
// committed, so of two changes that cross, at least one is seen by the other.

// proposals has the settings that each node of the region last said it has.
type proposals map[string]proposal

type proposal struct {
	settings *leasepb.Settings
	heard    machine.Instant
}

// settling is what a keeper knows of settings beyond the lease record.
type settling struct {
	// proposed has the settings of the members that were lately heard, and allProposed says that none is missing.
	proposed    []*leasepb.Settings
	allProposed bool
	// remoteSettings is from the other region's latest answer.
	remoteSettings *leasepb.Settings
	// settingsChanged is when the lease record's settings last changed, or else when this leadership began.
	settingsChanged machine.Instant
}

func (c Config) settings() *leasepb.Settings {
	return &leasepb.Settings{Witness: c.Witness, ManualFailover: c.ManualFailover}
}

// of returns the proposals of the members that were lately heard, and whether that is all of them.
func (p proposals) of(near *directory.Topology, now machine.Instant) (heard []*leasepb.Settings, all bool) {
	if near == nil {
		return nil, false
	}
	for _, m := range near.Members {
		if latest := p[m.Name]; latest.settings != nil && now.Sub(latest.heard) < contactTimeout {
			heard = append(heard, latest.settings)
		}
	}
	return heard, len(heard) == len(near.Members)
}

// twoSites reports whether it is agreed that no witness votes or grants.
func (k *keeper) twoSites() bool { return k.leaseRecord.GetSettings().TwoSites() }

// witnessAddress returns where the witness is, or "" if the region must not use one.
func (k *keeper) witnessAddress() string {
	return k.leaseRecord.GetSettings().WitnessFor(k.config.Witness)
}

// firstSettings fills a lease record that has none. If the members differ it takes what is safe for each of them.
func (k *keeper) firstSettings(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	if !k.allProposed && now.Sub(k.awake) < listen {
		return nil
	}
	c.Settings = k.config.settings()
	for _, p := range k.proposed {
		c.Settings.ManualFailover = c.Settings.ManualFailover || p.GetManualFailover()
		if !c.Settings.HasWitness() {
			c.Settings.Witness = p.GetWitness()
		}
	}
	if c.GetWitness() != 0 && !c.Settings.HasWitness() {
		k.disownWitness(now, c)
	}
	return &amendment{leaseRecord: c}
}

// amendSettings returns the next change that the lease record's settings need, or nil.
func (k *keeper) amendSettings(now machine.Instant, c *leasepb.LeaseRecord) *amendment {
	agreed, own, remote := c.GetSettings(), k.config.settings(), k.remoteSettings
	switch {
	case (!own.Matches(agreed) || own.GetWitness() != agreed.GetWitness()) && k.unanimous(own):
		c.Settings, own.Unsettled = own, agreed.GetUnsettled()
		if own.HasWitness() != agreed.HasWitness() {
			k.disownWitness(now, c)
		}
		return &amendment{leaseRecord: c, what: "took the settings that every node now has: " + own.Describe()}
	case remote == nil:
		return nil
	case remote.HasWitness() != agreed.HasWitness() && !agreed.GetUnsettled():
		k.disownWitness(now, c)
		return &amendment{leaseRecord: c, what: "the regions differ on whether there is a witness"}
	case remote.HasWitness() == agreed.HasWitness() && agreed.GetUnsettled() && k.remoteHeard > k.settingsChanged:
		c.Settings.Unsettled = false
		return &amendment{leaseRecord: c, what: "the regions agree on whether there is a witness"}
	default:
		return nil
	}
}

func (k *keeper) unanimous(s *leasepb.Settings) bool {
	for _, p := range k.proposed {
		if !p.Matches(s) {
			return false
		}
	}
	return k.allProposed
}

// disownWitness has the lease record name a boot that does not exist, since boot IDs are odd. A witness that has
// kept running must then take a new boot ID and register with both regions again before it counts.
func (k *keeper) disownWitness(now machine.Instant, c *leasepb.LeaseRecord) {
	c.Settings.Unsettled, c.Witness = true, (c.GetWitness()+uint64(now))<<2|2
}

// agreedSettings returns the region's settings as this node last heard them, or else its own.
func (s *Service) agreedSettings(v *view) *leasepb.Settings {
	if agreed := v.share.bulletin.GetSettings(); agreed != nil {
		return agreed
	}
	return s.config.settings()
}

// SettingsRefused says why this node's settings are not in force, or returns "". Safe from any goroutine.
func (s *Service) SettingsRefused() string {
	own, agreed := s.config.settings(), s.agreedSettings(s.published.Load())
	if own.Matches(agreed) {
		return ""
	}
	return fmt.Sprintf("the settings of %s are refused: it has %s, and its region has agreed on %s. "+
		"Correct them, or restart every other node of the region with the same", s.m.Self().Name, own.Describe(), agreed.Describe())
}

// logRefusal logs that once each time that it changes.
func (s *Service) logRefusal() {
	if refusal := s.SettingsRefused(); refusal != s.refusal {
		if s.refusal = refusal; refusal != "" {
			s.m.Log().Error(refusal)
		}
	}
}
