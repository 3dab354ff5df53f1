package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/core/timeline"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const newYear unit.UTC = 1_893_456_000_000

func indexed(b Deposit, ranges [][2]int64) bool {
	return slices.ContainsFunc(ranges, func(r [2]int64) bool {
		return slices.ContainsFunc(b.Minutes, func(m int64) bool { return r[0] <= m && m <= r[1] })
	})
}

func heldSum(t *testing.T, s *Shard, history []Deposit, rates Rates) []worth {
	sum := s.BeginHeldSum(HeldQuery{Rates: rates})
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
	s, dice, now := New(1), rand.New(rand.NewPCG(1, 0)), newYear.Add(quarter)
	s.timeline.Advance(timeline.Reading{Time: now, Clock: 1})
	var history []Deposit
	var rates Rates
	want, stored := make([]float64, homes), 0
	for range sales {
		rate := Rate{From: now, To: now.Add(Period), Held: 4, Payable: dice.Int64N(5)}
		rates = append(rates, rate)
		for look, seam := 0, saleSeam; look < looksPerSale; look, seam = look+1, lookSeam {
			joules := make([]int64, homes)
			for i := range joules {
				joules[i] = dice.Int64N(2) * dice.Int64N(40_000)
				want[i] += float64(joules[i]*rate.Payable) / 4
			}
			from := checkin.Moment{Era: s.timeline.Era(), Time: now}
			now = now.Add(HeldInterval)
			s.looks.add(tally{from: from, to: checkin.Moment{Era: from.Era, Time: now}, seam: seam, packed: packJoules(joules)}, MonthOffsets{345}, homes)
		}
		if s.looks.ended != nil {
			history, s.looks.ended = append(history, s.looks.ended.deposit()), nil
			stored += len(history[len(history)-1].Data)
		}
	}
	for i, w := range heldSum(t, s, history, rates) {
		if math.Abs(w.payable-want[i]) > 1 {
			t.Fatalf("home %d has %.0f J payable, want %.0f", i, w.payable, want[i])
		}
	}
	if stored > 3*homes*sales || s.looks.running.size() > 7*homes {
		t.Errorf("the history takes %d bytes, and the state %d", stored, s.looks.running.size())
	}
}

func TestTalliesAreNoReportsAndOutlastThem(t *testing.T) {
	b := tallies{{from: checkin.Moment{Time: newYear}, packed: []byte{1}}}.deposit()
	if err := ReadDeposit(b.Data, func(checkin.DeviceID, *checkin.Report) { t.Error("it has a report") }); err != nil {
		t.Error(err)
	}
	for days, want := range map[int64]bool{1: false, 427: false, 440: true} {
		if got := indexed(b, Expiry{Dated: Minute(newYear) + days*24*60}.Minutes()); got != want {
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
		s := New(1)
		s.contacts, s.roster.members, s.roster.labels = make([]contact, 1), make([]membership, 1), make([]label, 1)
		if homes := s.Holders(&sum).Homes; len(homes) != 1 || homes[0].Estimated != c.estimated {
			t.Errorf("%s: the homes are %+v", name, homes)
		}
	}
}
