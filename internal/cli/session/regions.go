package session

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Answer is what one region said, or why it did not.
type Answer[T any] struct {
	Region pb.Region
	Value  T
	Err    error
}

// AskEach asks the regions side by side and briefly, so that a dead one does not hide the other.
func AskEach[T any](s *Session, ask func(*client.Client, context.Context) (T, error)) []Answer[T] {
	return AskEachWithin(s, RegionTimeout, ask)
}

func AskEachWithin[T any](
	s *Session, timeout time.Duration, ask func(*client.Client, context.Context) (T, error),
) []Answer[T] {
	ctx, cancel := context.WithTimeout(s.Ctx, timeout)
	defer cancel()
	answers := make([]Answer[T], len(s.Regions))
	var asking sync.WaitGroup
	for i, region := range s.Regions {
		asking.Go(func() {
			value, err := ask(s.Client.In(region), ctx)
			answers[i] = Answer[T]{region, value, err}
		})
	}
	asking.Wait()
	// A region that was not asked must not pass for one that is down: the next step might be a failover.
	if err := s.Client.Mislabelled(); err != nil {
		for i, region := range s.Regions {
			answers[i] = Answer[T]{Region: region, Err: err}
		}
	}
	return answers
}

func Failures[T any](answers []Answer[T]) (err error) {
	for _, a := range answers {
		if a.Err != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", a.Region.Name(), a.Err))
		}
	}
	return err
}

// AskForLists returns the list of each region that answers, and fails only if none does. In a cut each may know what
// the other does not, so it warns of one that is silent. To answer something else is not enough: a region that has lost
// its quorum still has routes.
func AskForLists[T any](s *Session, ask func(*client.Client, context.Context) ([]T, error)) ([]Answer[[]T], error) {
	var answers []Answer[[]T]
	for _, timeout := range []time.Duration{RegionTimeout, limits.CallTimeout} {
		answers = AskEachWithin(s, timeout, ask)
		if lists := slices.DeleteFunc(slices.Clone(answers), func(a Answer[[]T]) bool { return a.Err != nil }); len(lists) > 0 {
			if err := Failures(answers); err != nil {
				s.Note("Only %s answered, and it may not know all that the other region does (%v).",
					lists[0].Region.Name(), err)
			}
			return lists, nil
		}
	}
	return nil, Failures(answers)
}

// Union has one item for each key in the regions' lists: the first, unless a later one is preferred to it.
func Union[T any, K comparable](
	lists []Answer[[]T], key func(T) K, prefer func(later, first Answer[T]) bool,
) (merged []Answer[T]) {
	index := map[K]int{}
	for _, list := range lists {
		for _, value := range list.Value {
			item := Answer[T]{Region: list.Region, Value: value}
			if i, found := index[key(value)]; !found {
				index[key(value)], merged = len(merged), append(merged, item)
			} else if prefer(item, merged[i]) {
				merged[i] = item
			}
		}
	}
	return merged
}

// NoneIn qualifies a sentence that says there is nothing, if one of the regions that were asked did not answer.
func NoneIn[T any](s *Session, lists []Answer[[]T], sentence string) string {
	if len(lists) == 0 || len(lists) == len(s.Regions) {
		return sentence + "."
	}
	return fmt.Sprintf("%s, as far as %s knows.", sentence, lists[0].Region.Name())
}

// InTimeOrder merges the regions' lists.
func InTimeOrder[T any](answers []Answer[[]T], unixMs func(T) int64) (merged []Answer[T]) {
	for _, a := range answers {
		for _, item := range a.Value {
			merged = append(merged, Answer[T]{Region: a.Region, Value: item})
		}
	}
	slices.SortStableFunc(merged, func(a, b Answer[T]) int { return cmp.Compare(unixMs(a.Value), unixMs(b.Value)) })
	return merged
}
