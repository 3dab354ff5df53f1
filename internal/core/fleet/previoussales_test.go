package fleet

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/internal/core/format"
	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// The first schedule is from format 1, and the second from format 2. The block is cancelled at 00:50, and its lease and cover change at 00:40.
const salesOfFormat3 = `{
	"Made": [
		{"From": "T00:00", "Product": "static", "Share": 900, "Lease": 120000000000, "Sustain": 900000000000},
		{"From": "T00:10", "Product": "static", "Share": 1100, "Shares": {"north": 1000, "coast": 100}, "Lease": 120000000000, "Sustain": 900000000000},
		{"From": "T00:40", "Product": "static", "Share": 1100, "Shares": {"north": 1000, "coast": 100}, "Lease": 60000000000, "Sustain": 600000000000,
			"CoverLimits": {"north": 0, "coast": 25}},
		{"From": "T00:50", "Product": "static", "Share": 1100, "Shares": {"north": 1000, "coast": 100}, "Lease": 60000000000, "Sustain": 600000000000,
			"CoverLimits": {"north": 5, "coast": 25}}
	],
	"Blocks": [{"From": "T00:30", "To": "T01:00", "Product": "static", "Share": 1300, "Shares": {"north": 1000, "coast": 300}, "Products": {"coast": "nordic-ffr"}, "Booked": 1, "Dropped": 3}],
	"Declared": [{"From": "T00:15", "To": "T00:20", "Product": "droop", "Share": 30, "Shares": {"north": 10, "coast": 20}}]
}`

func inheritingSales(t *testing.T, text string) *group {
	g := founded(t)
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Hour, Command{Change: &TrustWall{Trust: true}})
	for minute := range time.Duration(61) {
		text = strings.ReplaceAll(text, fmt.Sprintf(`"T%02d:%02d"`, minute/60, minute%60), fmt.Sprint(int64(zero.Add(minute*time.Minute))))
	}
	g.Sales.Ledger = sales.Ledger{}
	if err := DecodeStrictly(strings.NewReader(text), &g.Sales); err != nil {
		t.Fatal(err)
	}
	snapshot := g.Snapshot()
	snapshot[0] = byte(format.Previous)
	if err := g.Inherit(snapshot); err != nil {
		t.Fatal(err)
	}
	if err := g.Restore(g.Snapshot()); err != nil || g.Sales.Made != nil {
		t.Fatal(err, g.Sales.Made)
	}
	return g
}

// B755. The books have covers from 00:40, or from the upgrade at 02:00 if they had none.
func TestACoverThatWasNotRecordedIsAssumedUntilItIsDeclared(t *testing.T) {
	none := regexp.MustCompile(`,\s*"CoverLimits": {[^}]*}`).ReplaceAllString(salesOfFormat3, "")
	for since, text := range map[time.Duration]string{40 * time.Minute: salesOfFormat3, 2 * time.Hour: none} {
		g := inheritingSales(t, text)
		assumedAt := func(after time.Duration) bool {
			all, at := g.Month(settlement.Span{From: zero, To: zero.Add(3 * time.Hour)}).Sales, zero.Add(after)
			return all[slices.IndexFunc(all, func(s sales.Stretch) bool { return s.To > at })].SaleOf("north").CoverAssumed
		}
		for _, after := range []time.Duration{12 * time.Minute, 17 * time.Minute, 35 * time.Minute, since - time.Second, since} {
			if got := assumedAt(after); got != (after < since) {
				t.Errorf("with covers from %v, that of %v is assumed: %v", since, after, got)
			}
		}
		g.doAt(121*time.Minute, Command{Change: &Declare{Reason: "the grid's letter", Declaration: Declaration{
			From: zero.Add(10 * time.Minute), To: zero.Add(15 * time.Minute), Share: 1100,
			Shares: map[string]unit.Watts{"north": 1000, "coast": 100}, Covers: map[string]int{"north": 0},
		}}})
		if assumedAt(12 * time.Minute) {
			t.Error("a declared cover is assumed")
		}
	}
}

func TestTheSalesOfThePreviousFormatBecomeRows(t *testing.T) {
	g := inheritingSales(t, salesOfFormat3)
	var got []string
	for s := range g.sold().Between(zero, zero.Add(2*time.Hour)) {
		line := fmt.Sprint(s.From.Sub(zero), " ", s.Lease)
		for _, sale := range s.Sales {
			line += fmt.Sprintf(", %s %d %v %v %d%%", sale.Region, sale.Watts, sale.Product, sale.Endurance, sale.Cover)
		}
		got = append(got, strings.TrimSpace(line+" "+string(s.Source)))
	}
	want := `0s 2m0s,  900 static 15m0s 25%
10m0s 2m0s, coast 100 static 15m0s 25%, north 1000 static 15m0s 0%
15m0s 2m0s, coast 20 droop 15m0s 25%, north 10 droop 15m0s 0% declared
20m0s 2m0s, coast 100 static 15m0s 25%, north 1000 static 15m0s 0%
30m0s 2m0s, coast 300 nordic-ffr 30s 25%, north 1000 static 15m0s 0%
40m0s 1m0s, coast 300 nordic-ffr 30s 25%, north 1000 static 10m0s 0%
50m0s 1m0s, coast 100 static 10m0s 25%, north 1000 static 10m0s 5%`
	if got := strings.Join(got, "\n"); got != want {
		t.Errorf("the sales are\n%s\nwant\n%s", got, want)
	}
	same := sold(contract.Static, 1000, 100)
	same.Lease, same.Sustain, same.Covers = time.Minute, 10*time.Minute, map[string]int{"north": 5}
	if g.Sales.Ledger.Set(contract.Schedule{Standing: same}, g.moment(), g.Time) {
		t.Error("the same schedule is taken for another")
	}
}
