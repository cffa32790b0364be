package main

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

// answer is what one region said, or why it did not.
type answer[T any] struct {
	region pb.Region
	value  T
	err    error
}

// askEach asks the regions side by side and briefly, so that a dead one does not hide the other.
func askEach[T any](s *session, ask func(*client.Client, context.Context) (T, error)) []answer[T] {
	return askEachWithin(s, regionTimeout, ask)
}

func askEachWithin[T any](
	s *session, timeout time.Duration, ask func(*client.Client, context.Context) (T, error),
) []answer[T] {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	answers := make([]answer[T], len(s.regions))
	var asking sync.WaitGroup
	for i, region := range s.regions {
		asking.Go(func() {
			value, err := ask(s.client.In(region), ctx)
			answers[i] = answer[T]{region, value, err}
		})
	}
	asking.Wait()
	// A region that was not asked must not pass for one that is down: the next step might be a failover.
	if err := s.client.Mislabelled(); err != nil {
		for i, region := range s.regions {
			answers[i] = answer[T]{region: region, err: err}
		}
	}
	return answers
}

func failures[T any](answers []answer[T]) (err error) {
	for _, a := range answers {
		if a.err != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", a.region.Name(), a.err))
		}
	}
	return err
}

// askForLists returns the list of each region that answers, and fails only if none does. In a cut each may know what
// the other does not, so it warns of one that is silent. To answer something else is not enough: a region that has lost
// its quorum still has routes.
func askForLists[T any](s *session, ask func(*client.Client, context.Context) ([]T, error)) ([]answer[[]T], error) {
	var answers []answer[[]T]
	for _, timeout := range []time.Duration{regionTimeout, limits.CallTimeout} {
		answers = askEachWithin(s, timeout, ask)
		if lists := slices.DeleteFunc(slices.Clone(answers), func(a answer[[]T]) bool { return a.err != nil }); len(lists) > 0 {
			if err := failures(answers); err != nil {
				s.note("Only %s answered, and it may not know all that the other region does (%v).",
					lists[0].region.Name(), err)
			}
			return lists, nil
		}
	}
	return nil, failures(answers)
}

// union has one item for each key in the regions' lists: the first, unless a later one is preferred to it.
func union[T any, K comparable](
	lists []answer[[]T], key func(T) K, prefer func(later, first answer[T]) bool,
) (merged []answer[T]) {
	index := map[K]int{}
	for _, list := range lists {
		for _, value := range list.value {
			item := answer[T]{region: list.region, value: value}
			if i, found := index[key(value)]; !found {
				index[key(value)], merged = len(merged), append(merged, item)
			} else if prefer(item, merged[i]) {
				merged[i] = item
			}
		}
	}
	return merged
}

// noneIn qualifies a sentence that says there is nothing, if one of the regions that were asked did not answer.
func noneIn[T any](s *session, lists []answer[[]T], sentence string) string {
	if len(lists) == 0 || len(lists) == len(s.regions) {
		return sentence + "."
	}
	return fmt.Sprintf("%s, as far as %s knows.", sentence, lists[0].region.Name())
}

// inTimeOrder merges the regions' lists.
func inTimeOrder[T any](answers []answer[[]T], unixMs func(T) int64) (merged []answer[T]) {
	for _, a := range answers {
		for _, item := range a.value {
			merged = append(merged, answer[T]{region: a.region, value: item})
		}
	}
	slices.SortStableFunc(merged, func(a, b answer[T]) int { return cmp.Compare(unixMs(a.value), unixMs(b.value)) })
	return merged
}
