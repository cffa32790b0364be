package rota

import (
	"slices"
	"testing"
)

func filled(members int) (*Rota[int], []*Seat) {
	r := New[int](6, 6, false)
	seats := make([]*Seat, members)
	for id := range slices.Backward(seats) {
		seats[id] = r.Add(uint32(id), id)
	}
	for range 7 {
		r.Beat(true)
	}
	return r, seats
}

func TestAFewMembersNeverRest(t *testing.T) {
	r, seats := filled(Few)
	if len(r.Stirred()) != Few || seats[0].Resting() || seats[0].WillRest() || !slices.IsSorted(r.Due()) {
		t.Errorf("these are stirred: %v", r.Stirred())
	}
}

func TestEachRestingMemberIsDueOnceInAPeriod(t *testing.T) {
	r, _ := filled(100)
	var visited []int
	for range 6 {
		r.Beat(true)
		visited = append(visited, r.Due()...)
	}
	slices.Sort(visited)
	if !slices.Equal(visited, r.All()) || len(r.Stirred()) != 0 {
		t.Errorf("these were visited: %v", visited)
	}
}

func TestAStirLastsThroughTheNextBeat(t *testing.T) {
	r, seats := filled(100)
	seats[7].Stir()
	seats[9].Stir()
	r.Remove(seats[9])
	for _, want := range [][]int{{7}, {7}, nil} {
		if got := r.Stirred(); !slices.Equal(got, want) {
			t.Errorf("%v are stirred, want %v", got, want)
		}
		r.Beat(true)
	}
	if r.Beat(false); len(r.Stirred()) != 99 {
		t.Error("some rest though none may")
	}
	r.StirAll()
	if r.Beat(true); len(r.Stirred()) != 99 {
		t.Error("some rest though all were stirred")
	}
}
