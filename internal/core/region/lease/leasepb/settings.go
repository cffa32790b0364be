package leasepb

import (
	"cmp"
	"fmt"
)

// HasWitness reports whether the settings name a witness.
func (s *Settings) HasWitness() bool { return s.GetWitness() != "" }

// TwoSites reports whether both regions are known to do without a witness.
func (s *Settings) TwoSites() bool { return s != nil && !s.HasWitness() && !s.GetUnsettled() }

// WitnessFor returns where a node with its own setting reaches the witness, or "" if it must not use one.
func (s *Settings) WitnessFor(own string) string {
	if !s.HasWitness() || s.GetUnsettled() {
		return ""
	}
	return cmp.Or(own, s.GetWitness())
}

// Matches reports whether two settings give the same rules. The witness's address may differ, as it does while the witness is moved.
func (s *Settings) Matches(other *Settings) bool {
	return s.HasWitness() == other.HasWitness() && s.GetManualFailover() == other.GetManualFailover()
}

// Describe spells the settings as a node's file does.
func (s *Settings) Describe() string {
	return fmt.Sprintf("witness %q and manual-failover %t", s.GetWitness(), s.GetManualFailover())
}
