package lab

import (
	"strings"

	"github.com/spf13/pflag"

	"tidewell.dev/homeport/internal/alarm/cause"
)

// addOtherFaults adds the flag that names the faults which a command cannot know of. It is empty by default, since
// each would hide false alarms. Gain not measured. See journal/decisions/alarms-need-a-cause.md.
func addOtherFaults(flags *pflag.FlagSet, faults *cause.Faults) {
	flags.Var(faults, "other-faults", "further faults that you will make, whose alarms then do not fail the run: "+
		strings.Join((^cause.Faults(0)).Names(), ", "))
}
