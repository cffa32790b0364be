package recovery

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

var today = Options{Date: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}

// waiting returns two regions in contact, whose directories list these waits in that history.
func waiting(history uint64, codes ...string) Statuses {
	statuses := Statuses{}
	for _, region := range regions {
		name := pb.HistoryName(history + uint64(region)<<32)
		statuses[region] = &pb.StatusResponse{
			Region: region, Term: 1, History: name, Witness: "up", Link: &pb.Link{Up: true}, ShardCount: 1,
			Shards: []*pb.ShardStatus{{Term: 1, Tenants: 2, TenantsOwned: 1, Writable: len(codes) == 0}},
		}
		for _, code := range codes {
			statuses[region].Waits = append(statuses[region].Waits, &pb.Wait{Code: code, History: name})
		}
	}
	return statuses
}

// operator agrees to whatever is asked.
type operator struct {
	*Run
	asked   int
	elapsed time.Duration
}

func newOperator() *operator {
	o := &operator{}
	o.Run = Begin(today, func(Plan) error {
		o.asked++
		return nil
	})
	return o
}

// follow shows the same statuses for up to a minute, until something comes of it.
func (o *operator) follow(statuses Statuses) (step *Step, done bool, err error) {
	for end := o.elapsed + time.Minute; step == nil && !done && err == nil && o.elapsed < end; {
		o.elapsed += time.Second
		step, done, err = o.Next(statuses, o.elapsed)
	}
	return step, done, err
}

func TestAWordIsDatedAndNamesTheHistoriesThatWereSeen(t *testing.T) {
	o, statuses := newOperator(), waiting(1, pb.WaitBothForgot)
	step, _, _ := o.follow(statuses)
	word := step.Orders[0].Request.GetVouch()
	seen := []string{statuses[pb.East].History, statuses[pb.West].History}
	if word.For != "recovery" || word.FormerMachinesOff || !slices.Equal(word.Histories, seen) ||
		word.UnixMs != today.Date.Add(o.elapsed).UnixMilli() {
		t.Errorf("the word is %v", word)
	}
	if _, done, err := o.follow(waiting(1)); !done || err != nil || o.asked != 1 {
		t.Errorf("done is %v, with the error %v, after %d questions", done, err, o.asked)
	}
}

func TestNoWordIsGivenForAHistoryThatBeganAfterTheQuestion(t *testing.T) {
	o := newOperator()
	_, _, _ = o.follow(waiting(1, pb.WaitBothForgot))
	if step, _, err := o.follow(waiting(2, pb.WaitBothForgot)); !errors.Is(err, ErrChanged) {
		t.Errorf("the next step is %v, with the error %v", step, err)
	}
}

func TestAStepThatAssumesMoreThanWasShownIsNotGiven(t *testing.T) {
	o := newOperator()
	_, _, _ = o.follow(waiting(1, pb.WaitDamaged))
	step, _, err := o.follow(waiting(1, pb.WaitPredecessorMayRun))
	if _, stopped := errors.AsType[*UnshownError](err); !stopped || o.asked != 1 {
		t.Errorf("the next step is %v, with the error %v, after %d questions", step, err, o.asked)
	}
}

func TestARecoveryIsNotDoneWhileATenantHasNoWriter(t *testing.T) {
	for name, spoil := range map[string]func(Statuses){
		"a shard is fenced":       func(s Statuses) { s[pb.West].Shards[0].Writable = false },
		"a shard does not report": func(s Statuses) { s[pb.West].Shards = nil },
		"a tenant is in transit":  func(s Statuses) { s[pb.West].Shards[0].TenantsOwned = 0 },
		"a region is not seen":    func(s Statuses) { delete(s, pb.West) },
	} {
		statuses := waiting(1)
		spoil(statuses)
		if step, done, err := newOperator().follow(statuses); step != nil || done || err != nil {
			t.Errorf("%s: the step is %v, done is %v, and the error is %v", name, step, done, err)
		}
	}
}

func TestOnlyTheOperatorChoosesBetweenForks(t *testing.T) {
	if _, err := Make(waiting(1, pb.WaitForked), today); !errors.Is(err, ErrMustChoose) {
		t.Errorf("the error is %v", err)
	}
	plan, _ := Make(waiting(1, pb.WaitForked), Options{Date: today.Date, Keep: pb.West})
	if orders := plan.Steps[0].Orders; len(orders) != 1 || orders[0].Region != pb.West {
		t.Errorf("the orders are %v", orders)
	}
}
