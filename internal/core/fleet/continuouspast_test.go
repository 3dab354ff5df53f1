package fleet

import (
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/sales"
	"prearm/protocol/contract"
)

func (c *chronicler) cuts(at time.Duration, cut int) {
	schedule := c.Config.Schedule
	schedule.Standing.Cut = cut
	c.doAt(at, Command{Change: &Amend{Schedule: schedule}})
}

// shares fails unless a region's continuous sales have these terms throughout a period.
func (c *chronicler) shares(from, to time.Duration, want sales.Sale) {
	c.t.Helper()
	for _, s := range c.past(from, to).Contracts {
		if got := s.In(want.Region); len(got) != 1 || got[0] != want {
			c.t.Fatalf("from %v the terms are %+v, want %+v", s.From.Sub(zero), got, want)
		}
	}
}

func TestARegionHasItsTermsForAsLongAsItExists(t *testing.T) {
	c := newChronicler(t)
	c.cuts(time.Minute, 2000)
	c.doAt(time.Hour, Command{Change: &Extension{Regions: []string{"hill"}}})
	c.now = zero.Add(2 * time.Hour)
	c.shares(time.Hour, 2*time.Hour, sales.Sale{Region: "hill", Cover: contract.DefaultCover, Cut: 2000})

	schedule := c.Config.Schedule
	schedule.Standing.Groups, schedule.Standing.Covers = map[string]string{"hill": "SE1"}, map[string]int{"hill": 7}
	c.doAt(2*time.Hour, Command{Change: &Amend{Schedule: schedule}})
	c.doAt(3*time.Hour, Command{Change: &Retirement{Region: "hill"}})
	c.doAt(4*time.Hour, Command{Change: &Founding{Config: *c.Config.Restored(c.Config.Topology)}})
	c.shares(2*time.Hour, 3*time.Hour, sales.Sale{Region: "hill", Group: "SE1", Cover: 7, Cut: 2000})
}

func TestADeclarationForDipsChangesOnlyTheTermsThatItGives(t *testing.T) {
	c := newChronicler(t)
	c.Config.Schedule.Standing.Groups, c.Config.Schedule.Standing.Covers = map[string]string{"north": "SE1"}, map[string]int{"north": 7}
	c.cuts(time.Minute, 2000)
	want := sales.Sale{Region: "north", Group: "SE1", Cover: 7, Cut: 2000}
	total := Declaration{From: zero.Add(10 * time.Minute), To: zero.Add(20 * time.Minute), Share: 1}
	c.doAt(time.Hour, Command{Change: &Declare{Declaration: total}})
	if c.shares(time.Minute, time.Hour, want); len(c.past(time.Minute, time.Hour).Contracts) != 1 {
		t.Error("terms that do not change are in several stretches")
	}
	total.Cut, want.Cut = new(5000), 5000
	c.must(Command{Change: &Declare{Declaration: total}})
	c.shares(10*time.Minute, 20*time.Minute, want)
}

func TestAPastContinuousSaleIsCorrectedByADeclaration(t *testing.T) {
	const hour = time.Hour
	c := newChronicler(t)
	priced := func(s contract.ContinuousSale, price contract.Price) contract.ContinuousSale {
		s.Price = price
		return s
	}
	declare := func(sales ...contract.ContinuousSale) Command {
		return Command{Change: &ContinuousDeclaration{Sales: sales, Reason: "the auction's file"}}
	}
	coast := continuousSale("coast", 0, 4*hour, 9)
	c.must(Command{Change: &ContinuousBooking{Results: []contract.ContinuousSale{continuousSale("north", 0, 4*hour, 5), coast}}})
	c.now = zero.Add(3 * hour)
	c.refuses(declare(continuousSale("north", 3*hour, 4*hour, 1)), "still to come")
	c.refuses(declare(continuousSale("hill", 0, hour, 1)), "hill")
	c.refuses(declare(), "no sales")

	c.must(declare(priced(continuousSale("north", 0, 9*hour, 5), "12 EUR")))
	if line := c.LastAudit.Action; !strings.Contains(line, "the auction's file") || !strings.Contains(line, "north 0.000005 MW (12 EUR)") {
		t.Errorf("the audit log says %q", line)
	}
	c.must(declare(slices.Repeat([]contract.ContinuousSale{continuousSale("north", 0, hour, 5)}, pageOfSales)...))
	c.file()
	c.must(declare(continuousSale("north", hour, 2*hour, 0)))
	want := contract.ContinuousSales{
		coast, priced(continuousSale("north", 0, hour, 5), "12 EUR"), priced(continuousSale("north", 2*hour, 3*hour, 5), "12 EUR"), continuousSale("north", 3*hour, 4*hour, 5),
	}
	for range 2 { // a later booking files the rest
		if got := c.past(0, 4*hour).Sales; !slices.Equal(got, want) || len(c.history) == 0 {
			t.Errorf("the books have %+v, in %d pages", got, len(c.history))
		}
		c.doAt(5*hour, Command{Change: &ContinuousBooking{Results: []contract.ContinuousSale{continuousSale("north", 6*hour, 7*hour, 1)}}})
	}
}
