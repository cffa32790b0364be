package homeportv1

import (
	"errors"
	"fmt"
	"strings"
)

// The kinds of item in the ledger. A listing may also ask for KindAny.
const (
	KindWrite    = "write"
	KindCreation = "creation"
	KindAny      = "any"
)

// Name returns the state as HTTP spells it, such as "open".
func (s StrandedState) Name() string {
	return strings.ToLower(strings.TrimPrefix(s.String(), "STRANDED_STATE_"))
}

// ParseStrandedState is the inverse of Name.
func ParseStrandedState(name string) (StrandedState, error) {
	for number := range StrandedState_name {
		if s := StrandedState(number); s != 0 && s.Name() == name {
			return s, nil
		}
	}
	return 0, errors.New("state must be open, replayed, discarded or superseded")
}

// Name returns the conflict as HTTP spells it, such as "written", or nothing if there is none.
func (c StrandedConflict) Name() string {
	if c == StrandedConflict_STRANDED_CONFLICT_UNSPECIFIED {
		return ""
	}
	return strings.ToLower(strings.TrimPrefix(c.String(), "STRANDED_CONFLICT_"))
}

// adviceToForce ends the explanation of each conflict that force overrides.
const adviceToForce = "; look at its records, then discard it or force the replay"

// AdvisesForce reports whether a conflict leaves an operator to choose between force and a discard.
func (c StrandedConflict) AdvisesForce() bool {
	return c == StrandedConflict_STRANDED_CONFLICT_WRITTEN || c == StrandedConflict_STRANDED_CONFLICT_KEY ||
		c == StrandedConflict_STRANDED_CONFLICT_UNKNOWN
}

// Explain says what the conflict is, and what an operator can do about it. The record is the item's ConflictKey.
func (c StrandedConflict) Explain(record string) string {
	switch {
	case c == StrandedConflict_STRANDED_CONFLICT_WRITTEN:
		return fmt.Sprintf("record %q has been written since, so it is no longer what this write found", record) +
			adviceToForce
	case c == StrandedConflict_STRANDED_CONFLICT_TENANT:
		return "it may be of another tenant than the one that has the name now; look at it, then discard it, " +
			"or force its tenant's creation if the ledger has that, and else this write"
	case c == StrandedConflict_STRANDED_CONFLICT_EARLIER && record == "":
		return "it needs an earlier item, such as its tenant's creation, which GET /v1/stranded?kind=creation lists; " +
			"replay that first"
	case c == StrandedConflict_STRANDED_CONFLICT_EARLIER:
		return fmt.Sprintf("it builds on an earlier stranded write to record %q; decide on that first", record)
	case c == StrandedConflict_STRANDED_CONFLICT_KEY:
		return "its idempotency key has since been used for a different write, or for a retry that a restore " +
			"may have undone" + adviceToForce
	case c == StrandedConflict_STRANDED_CONFLICT_QUOTA:
		return "it would take its tenant past its quota, even by force; delete some records, or ask an admin to raise the quota"
	case c == StrandedConflict_STRANDED_CONFLICT_GUARD && record == "":
		return "even force cannot make it, as when it resolves a write that is closed, or a commit has resolved it; " +
			"discard it"
	case c == StrandedConflict_STRANDED_CONFLICT_GUARD:
		return fmt.Sprintf("record %q will not allow what it asked, even by force and after the earlier items; "+
			"change the record, or discard this", record)
	case record != "":
		return fmt.Sprintf("record %q may have been changed or deleted since, and a replay would undo that", record) +
			adviceToForce
	default:
		return "what this write overwrote was lost with a region's disks" + adviceToForce
	}
}

// IsCreation reports whether the item is a tenant's creation, and so has no ops.
func (w *StrandedWrite) IsCreation() bool { return w.GetKind() == KindCreation }

// ItemsOpen counts the writes and the creations that await a decision.
func (s *StatusResponse) ItemsOpen() uint64 { return s.GetStrandedOpen() + s.GetCreationsOpen() }
