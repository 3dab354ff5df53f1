package earnings

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/availability"
	"prearm/internal/core/deposit"
	"prearm/internal/core/logbook"
	"prearm/internal/core/roster"
	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const newYear unit.UTC = 1_893_456_000_000

func indexed(b deposit.Deposit, ranges [][2]int64) bool {
	return slices.ContainsFunc(ranges, func(r [2]int64) bool {
		return slices.ContainsFunc(b.Minutes, func(m int64) bool { return r[0] <= m && m <= r[1] })
	})
}

func heldSum(t *testing.T, s *fixture, homes int, history []deposit.Deposit, rates Rates) []worth {
	sum := s.looks.BeginHeldSum(HeldQuery{Rates: rates}, &s.log, homes)
	for _, b := range history {
		if !indexed(b, sum.Minutes()) {
			continue
		}
		if err := sum.Add(b.Data); err != nil {
			t.Fatal(err)
		}
	}
	return sum.worths
}

// The market is 45 minutes off UTC. Each hour has two sales, and every home's floor changes at every look.
func TestALargeShardKeepsEachSaleApartInAFewBytesAHome(t *testing.T) {
	const homes, sales, looksPerSale = 5000, 12, 90
	s, dice, now := new(fixture), rand.New(rand.NewPCG(1, 0)), newYear.Add(availability.Period/2)
	s.log.Timeline.Advance(timeline.Reading{Time: now, Clock: 1})
	var history []deposit.Deposit
	var rates Rates
	want, stored := make([]float64, homes), 0
	for range sales {
		rate := Rate{From: now, To: now.Add(availability.Period), Held: 4, Payable: dice.Int64N(5)}
		rates = append(rates, rate)
		for look, seam := 0, saleSeam; look < looksPerSale; look, seam = look+1, lookSeam {
			joules := make([]int64, homes)
			for i := range joules {
				joules[i] = dice.Int64N(2) * dice.Int64N(40_000)
				want[i] += float64(joules[i]*rate.Payable) / 4
			}
			from := checkin.Moment{Era: s.log.Era(), Time: now}
			now = now.Add(HeldInterval)
			s.looks.held.add(tally{from: from, to: checkin.Moment{Era: from.Era, Time: now}, seam: seam, packed: Pack(joules)}, MonthOffsets{345}, homes)
		}
		if s.looks.held.ended != nil {
			history, s.looks.held.ended = append(history, s.looks.held.ended.deposit()), nil
			stored += len(history[len(history)-1].Data)
		}
	}
	for i, w := range heldSum(t, s, homes, history, rates) {
		if math.Abs(w.payable-want[i]) > 1 {
			t.Fatalf("home %d has %.0f J payable, want %.0f", i, w.payable, want[i])
		}
	}
	if stored > 3*homes*sales || s.looks.held.running.size() > 7*homes {
		t.Errorf("the history takes %d bytes, and the state %d", stored, s.looks.held.running.size())
	}
}

func TestTalliesAreNoReportsAndOutlastThem(t *testing.T) {
	b := tallies{{from: checkin.Moment{Time: newYear}, packed: []byte{1}}}.deposit()
	if err := deposit.Read(b.Data, func(checkin.DeviceID, *checkin.Report) { t.Error("it has a report") }); err != nil {
		t.Error(err)
	}
	for days, want := range map[int64]bool{1: false, 427: false, 440: true} {
		if got := indexed(b, deposit.Expiry{Dated: deposit.Minute(newYear) + days*24*60}.Minutes()); got != want {
			t.Errorf("with the next %d days exported, expired is %v", days, got)
		}
	}
}

// The second hour earned a tenth less than the first, and the third nothing.
func TestAHomesPayIsSaidToBeEstimatedIfItsTallySpansSeveralRates(t *testing.T) {
	hour := func(n float64) unit.UTC { return newYear.Add(time.Duration(n * float64(time.Hour))) }
	var rates Rates
	for i, payable := range []int64{1000, 900, 0, 0} {
		rates = append(rates, Rate{From: hour(float64(i)), To: hour(float64(i + 1)), Held: 1000, Payable: payable})
	}
	for name, c := range map[string]struct {
		from, to           float64
		undated, estimated bool
	}{
		"an earlier version's month":      {0, 4, true, true},
		"one whose rates differ a little": {0, 1.1, true, true},
		"one of a single rate":            {2, 4, true, false},
		"an hour, by looks 20 s apart":    {1.005, 2.005, false, false},
		"an hour whose clock was wrong":   {1.5, 2.5, false, true},
	} {
		sum := HeldSum{query: HeldQuery{Rates: rates}, times: new(timeline.Timeline).Map(timeline.Evidence{TrustWall: true}), worths: make([]worth, 1)}
		sum.add(tallies{{from: checkin.Moment{Time: hour(c.from)}, to: checkin.Moment{Time: hour(c.to)}, undated: c.undated, packed: []byte{100}}})
		s := new(fixture)
		s.roster.Add(roster.Member{})
		if homes := sum.Holders(&s.roster).Homes; len(homes) != 1 || homes[0].Estimated != c.estimated {
			t.Errorf("%s: the homes are %+v", name, homes)
		}
	}
}

// B755. Each home held power in one hour, and the first hour's pay rests on an assumed cover.
func TestAHomesPayIsEstimatedIfItsHoursIs(t *testing.T) {
	hour := func(n time.Duration) checkin.Moment { return checkin.Moment{Time: newYear.Add(n * time.Hour)} }
	rates := Rates{{From: hour(0).Time, To: hour(1).Time, Held: 1000, Payable: 1000, Estimated: true}, {From: hour(1).Time, To: hour(2).Time, Held: 1000, Payable: 1000}}
	sum := HeldSum{query: HeldQuery{Rates: rates}, times: new(timeline.Timeline).Map(timeline.Evidence{TrustWall: true}), worths: make([]worth, 2)}
	sum.add(tallies{{from: hour(0), to: hour(1), packed: Pack([]int64{100, 0})}, {from: hour(1), to: hour(2), packed: Pack([]int64{0, 100})}})
	s := new(fixture)
	s.roster.Add(roster.Member{Applicant: roster.Applicant{ID: 1}})
	s.roster.Add(roster.Member{Applicant: roster.Applicant{ID: 2}})
	if homes := sum.Holders(&s.roster).Homes; len(homes) != 2 || !homes[0].Estimated || homes[1].Estimated {
		t.Errorf("the homes are %+v", homes)
	}
}

// A fixture has the parts of a shard that earnings read.
type fixture struct {
	looks  Record
	log    logbook.Book
	roster roster.Roster
}
