package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Rule is one checkable consequence of a promise. Its name starts with the promise.
type Rule string

// The rules. docs/development/testing.md says which promise each one comes from.
const (
	ruleSaved       Rule = "P1 an acknowledged write survives or is in the ledger"
	ruleBoth        Rule = "P1 a write that both regions had is never stranded"
	ruleSafe        Rule = "P1 no automatic failover undoes what was acknowledged as safe"
	ruleLedger      Rule = "P1 the ledger is exact"
	ruleResolution  Rule = "P1 nothing is merged or dropped without being asked"
	ruleConflict    Rule = "P1 the ledger says truly what a replay would undo"
	ruleTenantKept  Rule = "P1 a created tenant survives or is in the ledger"
	ruleOneWriter   Rule = "P2 an epoch has one writer"
	ruleFence       Rule = "P2 nothing is acknowledged under an old epoch"
	ruleEpochHeader Rule = "P2 a write is judged by the epoch it names"
	ruleOutcome     Rule = "P2 an operation does what it says, once"
	ruleOrder       Rule = "P3 the order has no gaps and no duplicates"
	ruleAsked       Rule = "P3 only what a client asked for is applied"
	ruleOnce        Rule = "P3 a repeat returns the first answer and writes nothing"
	ruleCondition   Rule = "P3 a write's conditions held"
	ruleWorkedOut   Rule = "P3 an add or a merge is worked out on the record just before it"
	ruleLinear      Rule = "P3 writes are linearizable"
	rulePrefix      Rule = "P3 a read shows a prefix of the order"
	ruleToken       Rule = "P3 a token gives read-your-writes, or says truly why not"
	ruleLatest      Rule = "P3 a read with latest shows every write that was acknowledged before it"
	ruleSnapshot    Rule = "P3 the pages of a snapshot are as of one write"
	ruleNumbers     Rule = "P3 a sequence gives no number twice, and a replay keeps its own"
	ruleExpiry      Rule = "P3 a record expires only once its time has come, and no ledger gets that"
	ruleUnique      Rule = "P3 tokens and ETags are unique"
	ruleLogStable   Rule = "P3 a log's entries never change"
	ruleFeed        Rule = "P3 whoever applies the change feed ends with the store's records"
	ruleFeedEvents  Rule = "P3 the change feed is true to its lag and its start, and gives only the resets that are due"
	ruleFeedFinal   Rule = "P3 the change feed shows nothing that a failover can strand"
	ruleDeleted     Rule = "P3 nothing shows a tenant whose deletion is done"
	ruleNameReused  Rule = "P3 the tenants of one name share nothing"
	ruleNotQueued   Rule = "P4 a refused write is never applied"
	ruleCutServes   Rule = "P4 both regions serve through a cut"
	ruleCutReported Rule = "P4 a cut is reported"
	ruleConverged   Rule = "P5 the regions converge"
	ruleNeverLess   Rule = "P6 a restarted node never shows less"
	ruleLoss        Rule = "P6 only lost disks lose writes, and the loss is reported"
)

// Violation is a broken rule, with the few calls and observations that show it.
type Violation struct {
	Rule     Rule
	Summary  string
	Evidence []string
}

func (v Violation) String() string {
	return strings.Join(append([]string{fmt.Sprintf("%s: %s", v.Rule, v.Summary)}, v.Evidence...), "\n    ")
}

// Report is the verdict on a history, and how much there was to judge.
type Report struct {
	// Violations holds the first few of each rule, and Broken counts them all.
	Violations []Violation
	Broken     map[Rule]int

	Calls, Faults, Tenants int
	// WorkedOut counts the writes with stock, and WorkedOutAgain the stock records in their replays without force.
	WorkedOut, WorkedOutAgain int
	// These count the reads with latest, the later pages of snapshots, and the numbers that were judged.
	LatestReads, SnapshotPages, Numbers int
	// IndexPages counts those that were compared with a scan.
	IndexPages int
	// Expiries counts those writes, and ExpiriesStranded some of them.
	Expiries, ExpiriesStranded int
	// Acknowledged and Unknown count attempts at writes; Reads counts those that were served.
	Acknowledged, Unknown, Reads int
	// Survived, Stranded and Lost count writes by their fate. Lost are acknowledged ones only.
	Survived, Stranded, Lost int
	// Unlogged counts surviving writes that had left the logs, and were judged by other evidence.
	Unlogged int
	// Deleted counts the tenants whose deletions were done.
	Deleted int
	// Excused counts breaches of P2 that an operator's false word accounts for.
	Excused   int
	Takeovers int
}

const violationsKeptPerRule = 3

// Err returns nil if every promise held, and otherwise the violations.
func (r *Report) Err() error {
	var errs []error
	for i, v := range r.Violations {
		errs = append(errs, errors.New(v.String()))
		lastOfRule := i+1 == len(r.Violations) || r.Violations[i+1].Rule != v.Rule
		if more := r.Broken[v.Rule] - violationsKeptPerRule; lastOfRule && more > 0 {
			errs = append(errs, fmt.Errorf("%s: and %d more", v.Rule, more))
		}
	}
	return errors.Join(errs...)
}

// Holds reports whether no rule of a promise, such as "P1", was broken.
func (r *Report) Holds(promise string) bool {
	return !slices.ContainsFunc(r.Violations, func(v Violation) bool { return strings.HasPrefix(string(v.Rule), promise) })
}

// String says how much was judged.
func (r *Report) String() string {
	return fmt.Sprintf("%d calls on %d tenants, %d faults, %d takeovers; %d reads, %d writes acknowledged, %d unknown; "+
		"%d survived (%d trimmed from the logs), %d stranded, %d lost, %d excused by a false word",
		r.Calls, r.Tenants, r.Faults, r.Takeovers, r.Reads, r.Acknowledged, r.Unknown,
		r.Survived, r.Unlogged, r.Stranded, r.Lost, r.Excused)
}

func (r *Report) violate(rule Rule, summary string, evidence ...any) {
	r.Broken[rule]++
	if r.Broken[rule] > violationsKeptPerRule {
		return
	}
	v := Violation{Rule: rule, Summary: summary}
	for _, item := range evidence {
		v.Evidence = append(v.Evidence, fmt.Sprint(item))
	}
	r.Violations = append(r.Violations, v)
}
