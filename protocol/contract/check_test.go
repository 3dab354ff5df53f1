package contract

import (
	"strings"
	"testing"
	"time"

	"prearm/protocol/unit"
)

const hour = unit.UTC(time.Hour / time.Millisecond)

var regions = []string{"north", "coast"}

func schedule() Schedule {
	return Schedule{
		Standing: Contract{Terms: NewTerms(Static, 2*time.Minute, 15*time.Minute), Shares: map[string]unit.Watts{"north": 1000, "coast": 100}},
		Blocks: []Block{
			{From: 1 * hour, To: 2 * hour, Products: map[string]Product{"north": Droop, "coast": Droop}, Shares: map[string]unit.Watts{"north": 600}},
			{From: 2 * hour, To: 3 * hour},
		},
	}
}

func TestUnsafeTermsAreRefusedWithTheReason(t *testing.T) {
	if err := schedule().Check(regions); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*Schedule){
		"during one failover":        func(s *Schedule) { s.Standing.Lease = 4 * time.Second },
		"cannot be recalled":         func(s *Schedule) { s.Standing.Lease = 2 * time.Hour },
		"use 30s or less":            func(s *Schedule) { s.Standing.CheckIn = 31 * time.Second },
		"storm that never ends":      func(s *Schedule) { s.Standing.CheckIn = 0 },
		"sustain time of 0s":         func(s *Schedule) { s.Standing.Sustain = 0 },
		"fallbacks of 21%":           func(s *Schedule) { s.Standing.Fallback = 21 },
		`"coast" has no share`:       func(s *Schedule) { delete(s.Standing.Shares, "coast") },
		`unknown region "moon"`:      func(s *Schedule) { s.Standing.Shares["moon"] = 1 },
		`block 1: region "north"`:    func(s *Schedule) { s.Blocks[0].Shares["north"] = -1 },
		"cover of -1%":               func(s *Schedule) { s.Standing.Covers = map[string]int{"north": -1} },
		`the unknown region "sun"`:   func(s *Schedule) { s.Standing.Covers = map[string]int{"sun": 25} },
		"at least one lease":         func(s *Schedule) { s.Blocks[1].To = s.Blocks[1].From + 1000 },
		"starts before block 1 ends": func(s *Schedule) { s.Blocks[1].From-- },
	} {
		s := schedule()
		spoil(&s)
		if err := s.Check(regions); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestABlockAppliesFromItsStartUntilJustBeforeItsEnd(t *testing.T) {
	s := schedule()
	for now, want := range map[unit.UTC]unit.Watts{hour - 1: 1100, hour: 700, 2*hour - 1: 700, 2 * hour: 1100} {
		if due := s.At(now); due.Total() != want || (due.Product == Droop) != (want == 700) {
			t.Errorf("at %v the contract is %+v, want %d W", now, due, want)
		}
	}
}

func TestACoverShrinksAtOnceAndGrowsOnlyAfterwards(t *testing.T) {
	s := schedule()
	old := s.Standing
	s.Standing.Covers = map[string]int{"north": 100, "coast": 10}
	next := s.At(hour)
	if between := old.Within(next); between.Cover("north") != DefaultCover || between.Cover("coast") != 10 {
		t.Errorf("between %v and %v the covers are %v", old.Covers, next.Covers, between.Covers)
	}
	if old.Equal(s.Standing) || next.Cover("north") != 100 {
		t.Errorf("the new covers are no change, or are lost in a block: %v", next.Covers)
	}
}
