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

func askEachWithin[T any](s *session, timeout time.Duration, ask func(*client.Client, context.Context) (T, error)) []answer[T] {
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

// either asks both regions what would not try the other by itself, and returns the first that answers, with its answer.
// To answer something else is not enough: a region that has lost its quorum still has routes.
func either[T any](s *session, ask func(*client.Client, context.Context) (T, error)) (_ *client.Client, value T, _ error) {
	var answers []answer[T]
	for _, timeout := range []time.Duration{regionTimeout, limits.CallTimeout} {
		answers = askEachWithin(s, timeout, ask)
		for _, a := range answers {
			if a.err == nil {
				return s.client.In(a.region), a.value, nil
			}
		}
	}
	return nil, value, failures(answers)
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
