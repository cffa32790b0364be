package lease

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/region/lease/leasepb"
	"tidewell.dev/homeport/internal/machine"
)

// An operator's word is true when it is given, and says nothing of what happens afterwards:
//
//  1. East loses power during a cut, and is vouched for. West never hears that incarnation.
//  2. East is founded again on other machines, and West deals with those.
//  3. The first East reaches West, or the witness. If its word still counted, it would get a lease beside the second.
//
// So a directory tells how old its word is, and whoever hears of it counts it only if it is later than what it would overrule.
//
// An age tells less as it grows, and nothing after a restart of either side. So when the witness finds a word later than the other region's
// choice of a founding, it says so, and the lease record keeps that. The word then counts against that one choice for as long as it stands.

// unknownAge stands for the age of a word that no running node can date.
const unknownAge = 100 * 365 * 24 * time.Hour

// wordAge returns the age of the word that this directory goes on by, or nil if there is none.
func (k *keeper) wordAge(now machine.Instant) *int64 {
	switch given := max(k.wordGiven, k.share.dateOfVouch(k.incarnation)); {
	case k.waiting() || !k.leaseRecord.GetVouched() && !k.leaseRecord.GetEpochBumpOwed():
		return nil
	case given == 0:
		return new(int64(unknownAge))
	default:
		return new(int64(now.Sub(given)))
	}
}

// DateWord returns an instant no later than the word whose age a message tells, or zero if there is none or it is older than
// this clock. The message must not have been made before sent.
func DateWord(sent machine.Instant, age *int64) machine.Instant {
	if age == nil {
		return 0
	}
	return max(0, sent.Add(-stretch(max(time.Duration(*age), 0))))
}

// Overrules reports whether a founding goes on by a word that the witness has found to be later than the choice.
func Overrules(f *leasepb.Founding, choice *leasepb.Choice) bool {
	return f.GetWordOverrules() != nil && proto.Equal(f.GetWordOverrules(), choice)
}

// choice returns this directory's present choice among the other region's foundings.
func (k *keeper) choice() *leasepb.Choice {
	c := k.leaseRecord
	return &leasepb.Choice{Chooser: k.incarnation, Replacements: c.GetReplacements(), Chosen: c.GetRemoteFounding().GetIncarnation()}
}
