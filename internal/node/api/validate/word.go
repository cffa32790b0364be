package validate

import (
	"cmp"
	"regexp"
	"slices"

	"tidewell.dev/homeport/internal/core/generation"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var historyName = regexp.MustCompile(`^[0-9a-f]{16}$`)

func validWord(word *pb.VouchRequest) *pb.Error {
	is := func(words ...string) bool { return slices.Contains(words, word.GetFor()) }
	malformed := func(history string) bool { return !historyName.MatchString(history) }
	return cmp.Or(
		That(is("region", "disks", "replaced", "damage", "recovery", "fork", "credentials", "gone"),
			`"for" must be "region", "disks", "replaced", "damage", "recovery", "fork", "credentials" or "gone"`),
		That(word.GetAcceptRisk(), "a false word can strand or lose acknowledged writes; if you are sure, set accept_risk"),
		That(!slices.ContainsFunc(word.GetHistories(), malformed), "a history is 16 hexadecimal digits, as in the status"),
		That(!word.GetFormerMachinesOff() || !is("damage", "fork", "credentials", "gone"),
			`former_machines_off does not go with "damage", "fork", "credentials" or "gone"`),
		That(word.GetUnixMs() > 0 || word.GetUnixMs() == 0 && !is("recovery"), "unix_ms must be the date of the word"),
		generation.CheckDate(word.GetUnixMs()),
	)
}
