// Package verdict says what the regions' statuses come to: the gravest thing that is true, and what to do about it.
//
// It is the only place that judges a cluster for an operator. `homeport status` calls it, and the console sends the
// statuses that it has gathered to POST /v1/verdict. To report a new kind of trouble in both, add a row to findings.go.
package verdict

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Report is what came of asking one region for its status.
type Report struct {
	Region pb.Region
	// Status is nil if the region gave none, and then Failure says why.
	Status  *pb.StatusResponse
	Failure string
}

// Tone is how grave a verdict is.
type Tone string

const (
	Good Tone = "good" // nothing needs attention
	Warn Tone = "warn" // the trouble passes with time, or can wait for an operator
	Bad  Tone = "bad"  // requests fail, or data is in danger
)

// Verdict is the state of a cluster, in words for an operator.
type Verdict struct {
	Headline  string    `json:"headline" doc:"The gravest thing that is true."`
	Tone      Tone      `json:"tone" enum:"good,warn,bad"`
	Well      bool      `json:"well" doc:"The regions serve, are linked and have caught up."`
	TakenOver string    `json:"taken_over" enum:"east,west," doc:"The region that owns no tenant, though it may not know yet."`
	Runbook   string    `json:"runbook" doc:"The name of a page in docs/runbooks, or empty."`
	Advice    []string  `json:"advice" doc:"What to do next."`
	Concerns  []Concern `json:"concerns" doc:"Everything that needs attention."`
}

// Concern is one thing that is wrong.
type Concern struct {
	Region string `json:"region" enum:"east,west,both"`
	Text   string `json:"text"`
}

// Of judges the reports of one region or of both. Their order does not matter.
func Of(given ...Report) Verdict {
	regions := reports(slices.Clone(given))
	slices.SortFunc(regions, func(a, b Report) int { return cmp.Compare(a.Region, b.Region) })

	v := Verdict{Tone: Good, TakenOver: regions.takenOver().Name(), Advice: []string{}, Concerns: regions.concerns()}
	found, words := regions.first(findings)
	if found != nil {
		v.Headline = words + regions.timeLeft()
	} else {
		found, words = regions.first(risks)
		v.Headline = strings.TrimSpace(regions.serving() + " " + words)
		v.Well = true
	}
	if found != nil {
		v.Runbook = found.runbook
		v.Advice = append(v.Advice, "What to do: docs/runbooks/"+found.runbook+".md")
	}
	if v.Well {
		v.Advice = append(v.Advice, regions.failbackAdvice()...)
	}
	if found != nil {
		v.Tone = found.tone
	} else if len(v.Advice)+len(v.Concerns) > 0 {
		v.Tone = Warn
	}
	return v
}

// reports has East's first.
type reports []Report

// first returns the first of these findings that applies to either region, and its words for that region.
func (regions reports) first(of []finding) (_ *finding, words string) {
	for n := range of {
		for i, r := range regions {
			var other *status
			if len(regions) == 2 {
				other = regions[1-i].known()
			}
			if of[n].applies(r.known(), other) {
				return &of[n], fmt.Sprintf(of[n].words, r.Region.Name(), r.Region.Other().Name())
			}
		}
	}
	return nil, ""
}

// known is the region's status, as findings see it. A region that refused the token must not pass for a dead one.
func (r Report) known() *status {
	if r.Status == nil && strings.Contains(r.Failure, auth.CannotJudge) {
		return &status{Region: r.Region, State: cannotJudge}
	}
	return r.Status
}

// takenOver goes by the status with the later term, or by East's if both have the same.
func (regions reports) takenOver() pb.Region {
	latest := slices.MaxFunc(regions, func(a, b Report) int { return cmp.Compare(a.Status.GetTerm(), b.Status.GetTerm()) })
	return latest.Status.GetDeposed()
}

func (regions reports) serving() string {
	if len(regions) == 1 {
		return regions[0].Region.Name() + " serves, and has caught up."
	}
	return "Both regions serve, and have caught up."
}

// timeLeft is a further sentence, if every backlog is seen to shrink.
func (regions reports) timeLeft() string {
	var seconds float64
	for _, r := range regions {
		seconds = max(seconds, r.Status.GetLink().GetCatchUpSeconds())
	}
	if seconds == 0 || !pb.LagKnown(seconds) {
		return ""
	}
	return fmt.Sprintf(" Lag should be normal in %v.", time.Duration(math.Ceil(seconds))*time.Second)
}

func (regions reports) failbackAdvice() (lines []string) {
	for _, r := range regions {
		if away := r.Status.GetTenantsAway(); away > 0 {
			lines = append(lines, fmt.Sprintf("%s owns %s %s of %s. When you trust %[4]s again: homeport failback --to %[4]s",
				r.Region.Name(), humanize.Comma(int64(away)), english.PluralWord(int(away), "tenant", ""),
				r.Region.Other().Name()))
		}
	}
	return lines
}

// concerns lists what is wrong in each region. What both say is listed once.
func (regions reports) concerns() []Concern {
	all, ofEast := []Concern{}, map[string]int{}
	for _, r := range regions {
		for _, text := range r.concerns() {
			if i, said := ofEast[text]; said && r.Region == pb.West {
				all[i].Region = "both"
				continue
			}
			if r.Region == pb.East {
				ofEast[text] = len(all)
			}
			all = append(all, Concern{r.Region.Name(), text})
		}
	}
	return all
}

func (r Report) concerns() (texts []string) {
	if r.Status == nil {
		return []string{r.Failure}
	}
	if silent := r.Status.NodesSilent; len(silent) > 0 {
		texts = append(texts, "no answer from "+strings.Join(silent, ", "))
	}
	if unused := r.Status.NodesUnused; len(unused) > 0 {
		texts = append(texts, "these nodes hold nothing: "+strings.Join(unused, ", "))
	}
	if r.Status.WitnessKeepsNoFile {
		texts = append(texts, "the witness forgets retired histories when it restarts; give it --data")
	}
	return append(texts, r.Status.Alarms...)
}
