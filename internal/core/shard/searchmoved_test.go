package shard

import (
	"testing"

	"prearm/internal/core/moves"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/plan"
)

// The routes and the two shards are each read at another moment of a move.
func TestShardsCountAMovingHomeOnceWheneverEachIsRead(t *testing.T) {
	id := checkin.Place("home", []ID{1})
	ids := []checkin.DeviceID{id}
	enrolled := func() *Shard {
		s := New(1)
		if _, err := s.enroll([]roster.Applicant{{ID: id, Name: "home", Rating: 1000}}, 0); err != nil {
			t.Fatal(err)
		}
		return s
	}
	left, arrived := enrolled(), New(2)
	left.transfer(&moves.Transfer{Leave: ids, Release: ids}, 0)
	where, _ := left.Whereabouts(ids)
	arrived.transfer(&moves.Transfer{Adopt: [][]byte{where[0].Parcel}}, 0)

	count := func(s *Shard, routedAt ID) int {
		q := roster.Search{State: roster.StateNew, Limit: 9}
		if routedAt != 0 {
			q.Moved = map[checkin.DeviceID]bool{id: routedAt == s.id}
		}
		return len(s.Search(q).Devices)
	}
	for _, routedAt := range []ID{0, 1} {
		for i, from := range []*Shard{enrolled(), left} {
			for j, to := range []*Shard{New(2), arrived} {
				if n := count(from, routedAt) + count(to, routedAt); n != 1 {
					t.Errorf("routed at %d, with the shards at steps %d and %d, it is listed %d times", routedAt, i, j, n)
				}
			}
		}
	}
	if count(left, 2) != 0 || count(arrived, 2) != 1 {
		t.Error("once it has arrived, its new shard alone should list it")
	}
}

func TestAHomeThatWasEnrolledBesideItsIDsShardIsListedOnceWhereverItGoes(t *testing.T) {
	id := checkin.Place("home", []ID{1})
	ids, named, first := []checkin.DeviceID{id}, New(1), New(2)
	if _, err := first.enroll([]roster.Applicant{{ID: id, Name: "home", Rating: 1000, Holds: new(plan.Curve)}}, 0); err != nil {
		t.Fatal(err)
	}
	first.transfer(&moves.Transfer{Leave: ids, Release: ids}, 0)
	where, _ := first.Whereabouts(ids)
	named.transfer(&moves.Transfer{Adopt: [][]byte{where[0].Parcel}}, 0)
	if q := (roster.Search{Enrolled: true, Limit: 9}); len(first.Search(q).Devices) != 1 || len(named.Search(q).Devices) != 0 {
		t.Errorf("its first shard lists %v, and the other %v", first.Search(q).Devices, named.Search(q).Devices)
	}
}
