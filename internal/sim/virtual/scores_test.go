package virtual

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/sys/depth"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A scoredDip has its corners in seconds, and in millihertz from nominal.
type scoredDip struct {
	name    string
	corners [][2]int
	// blockMW, unless zero, is each region's share from 40 s on.
	blockMW float64
}

// The presets' triggers are 100, 200 and 300 mHz from nominal, and each release is 50 mHz nearer.
var scoredDips = []scoredDip{
	{name: "slow-fall", corners: [][2]int{{5, 0}, {7, 80}, {72, 340}, {80, 340}, {110, 0}}},
	{name: "slow-recovery", corners: [][2]int{{5, 0}, {8, 340}, {12, 340}, {122, 0}}},
	{name: "near-misses", corners: [][2]int{{5, 0}, {7, 97}, {15, 97}, {17, 197}, {25, 197}, {27, 297}, {35, 297}, {65, 0}}},
	{name: "near-miss-and-hit", corners: [][2]int{{5, 0}, {8, 296}, {11, 296}, {18, 220}, {26, 220}, {28, 340}, {32, 340}, {62, 0}}},
	{name: "near-miss-then-events", corners: [][2]int{
		{5, 0}, {7, 297}, {11, 297}, {13, 0}, {20, 0}, {21, 230}, {23, 230}, {24, 0}, {32, 0}, {33, 400}, {35, 400}, {37, 0}, {60, 0},
	}},
	{name: "close-dips", corners: [][2]int{
		{5, 0}, {8, 450}, {14, 450}, {38, 180}, {40, 0}, {55, 0}, {56, 130}, {65, 130}, {66, 0}, {118, 0}, {119, 130}, {126, 130}, {128, 230}, {134, 230}, {150, 0},
	}},
	{name: "smaller-block", corners: [][2]int{{41, 0}, {43, 400}, {55, 400}, {90, 0}}, blockMW: 0.12},
	{name: "larger-block", corners: [][2]int{{40, 0}, {42, 400}, {55, 400}, {90, 0}}, blockMW: 0.26},
	{name: "block-between-dips", corners: [][2]int{{5, 0}, {8, 400}, {18, 400}, {36, 180}, {38, 0}, {50, 0}, {52, 330}, {60, 330}, {90, 0}}, blockMW: 0.12},
}

// Ordinary runs play each preset alone, and several in one fleet. The audit adds every pair, and the half-hour preset.
// The half hour is played with homes that stay as they are, and the audit plays it with homes that change.
func TestASoundFleetIsPaidInFullUnderEveryPreset(t *testing.T) {
	depth.SkipUnlessLong(t)
	fleets := [][]contract.Product{
		{contract.Static, contract.FCRDUp, contract.StaticFCRDUp, contract.NordicFFR},
		{contract.Droop, contract.FCRDUp, contract.NordicFFR},
	}
	for i, p := range contract.Presets {
		fleets = append(fleets, []contract.Product{p})
		for _, other := range contract.Presets[:i] {
			if other.Side == p.Side {
				fleets = append(fleets, []contract.Product{other, p})
			}
		}
	}
	for _, sold := range fleets {
		for _, dip := range scoredDips {
			t.Run(strings.Trim(fmt.Sprint(sold), "[]")+","+dip.name, func(t *testing.T) {
				if len(sold) == 2 || sold[0] == contract.GBStaticFFR {
					depth.SkipUnlessAudit(t)
				}
				t.Parallel()
				var fleet []string
				if sold[0].Side == plan.High {
					fleet = append(fleet, "mix: {battery: 1, water_heater: 0, ev_charger: 0}")
				}
				if slices.Contains(sold, contract.GBStaticFFR) {
					fleet = append(fleet, "drift: 0")
				}
				demandFullPay(t, dip.scenario(sold)+"fleet: {"+strings.Join(fleet, ", ")+"}")
			})
		}
	}
}

// settledDroop has its dip two minutes late, once a few rounds of check-ins have sorted the shares.
func (d scoredDip) settledDroop(region string) string {
	d.corners = slices.Clone(d.corners)
	for i := range d.corners {
		d.corners[i][0] += 120
	}
	return strings.Replace(d.scenario([]contract.Product{contract.Droop}), "devices: 800, mw: 0.2", region, 1)
}

// The batteries offer about 500 kW in the large region. The small one needs eleven heaters, and has dents where some have left.
func TestADroopShareThatNeedsHeatersIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, dip := range scoredDips[:6] {
		for size, region := range map[string]string{"small": "devices: 300, mw: 0.2", "large": "devices: 800, mw: 0.6"} {
			t.Run(size+","+dip.name, func(t *testing.T) {
				t.Parallel()
				demandFullPay(t, dip.settledDroop(region))
			})
		}
	}
}

// The dips come in the fleet's first seconds.
func TestDroopIsPaidInFullWithCars(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, dip := range scoredDips[:4] {
		t.Run(dip.name, func(t *testing.T) {
			t.Parallel()
			demandFullPay(t, dip.mostDroop())
		})
	}
}

// Heaters hold as much as they may, and each fall sheds them again. Frequency then recovers at 20 to 60 mHz a second.
func TestDroopIsPaidInFullInAFastRecoveryAfterSeveralFalls(t *testing.T) {
	depth.SkipUnlessLong(t)
	for _, dip := range []scoredDip{
		{name: "two", corners: [][2]int{{5, 0}, {8, 450}, {11, 450}, {19, 210}, {21, 210}, {24, 450}, {27, 450}, {49, 0}}},
		{name: "two-faster", corners: [][2]int{{5, 0}, {8, 500}, {11, 500}, {16, 210}, {18, 210}, {21, 500}, {24, 500}, {32, 0}}},
	} {
		t.Run(dip.name, func(t *testing.T) {
			t.Parallel()
			demandFullPay(t, dip.mostDroop())
		})
	}
}

// mostDroop has a region in which half of the homes are cars. Its batteries offer 348 kW, so it sells the most that it may.
func (d scoredDip) mostDroop() string {
	return strings.Replace(d.scenario([]contract.Product{contract.Droop}), "mw: 0.2", "mw: 0.409", 1) + manyCars
}

const manyCars = "fleet: {mix: {battery: 0.3, water_heater: 0.2, ev_charger: 0.5}}"

var fourFalls = scoredDip{name: "four", corners: [][2]int{
	{5, 0}, {8, 400}, {14, 210}, {15, 210}, {18, 400}, {24, 210}, {25, 210}, {28, 400}, {34, 210}, {35, 210}, {38, 400}, {52, 0},
}}

// C770. The batteries can carry this share, so heaters hold too little of it to matter.
func TestDroopIsPaidInFullAfterFourFallsIfBatteriesCanCarryIt(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	demandFullPay(t, fourFalls.settledDroop("devices: 800, mw: 0.3")+manyCars)
}

// C770. The product admits this sale, so it must be paid.
func TestDroopIsPaidInFullAfterFourFallsIfItNeedsHeaters(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	mark{bug: "C770", kind: unpaid, most: 0.125}.place(t)
	demandFullPay(t, fourFalls.mostDroop())
}

// C770. A share that needs its heaters cannot follow every trace with three sheddings of each: see journal/droop.md.
// The statement gives their power. Without that, the fleet is within the tolerance throughout.
func TestAStatementAccountsForThePayThatHeatersLoseByStayingOff(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := parsed(t, fourFalls.mostDroop())
	play(t, s, crash, at(s.Duration-10*time.Second), func(o *operator) error {
		st, err := o.client.Settle(o.ctx, 1)
		if err != nil {
			return err
		}
		var series api.Series
		err = o.client.Call(o.ctx, http.MethodGet, "/v1/events/1/statements/latest/series", nil, &series)
		var over unit.Watts
		for i, response := range series.Response {
			if over = max(over, response-series.Upper[i]); response < series.Lower[i]-st.Share.Percent(contract.TolerancePercent) {
				t.Errorf("at tick %d it gives only %d W of %d", i, response, series.Lower[i])
			}
		}
		t.Logf("it gave up to %d W too much, and %d W stayed off", over, st.StayedOff)
		if tolerance := st.Share.Percent(contract.TolerancePercent); st.StayedOff < over-tolerance || st.StayedOff > over+tolerance || st.StayedOff == 0 {
			t.Error("the statement does not account for the excess")
		}
		return err
	})
}

// The north's homes are overdue when the dip comes, and still hold their plans.
func TestADipInAHandOverIsPaidInFull(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	demandFullPay(t, `
name: paid-in-a-hand-over
duration: 170s
contract: {cover_percent: 100}
regions: [{name: north, devices: 400, mw: 0.1}, {name: south, devices: 1200, mw: 0.4}]
faults: [{at: 10s, for: 90s, do: cut_region, region: north}]
frequency: {points: [[0s, 50], [75s, 50], [77s, 49.6], [83s, 49.6], [84s, 50]]}`)
}

// About a dozen of the batteries with shares stop, as their owners opt out.
func TestBatteriesLastThroughALongTimedResponse(t *testing.T) {
	depth.SkipUnlessAudit(t)
	t.Parallel()
	for _, dip := range scoredDips[:2] {
		demandFullPay(t, dip.scenario([]contract.Product{contract.GBStaticFFR}))
	}
}

func demandFullPay(t *testing.T, text string) {
	t.Helper()
	s := parsed(t, text)
	play(t, s, crash, at(s.Duration-10*time.Second), everyEventPaidInFull(t))
}

// scenario has a region for each product.
func (d scoredDip) scenario(sold []contract.Product) string {
	points, sign := []string{"[0s, 50]"}, -1
	if sold[0].Side == plan.High {
		sign = 1
	}
	for _, c := range d.corners {
		points = append(points, fmt.Sprintf("[%ds, %.3f]", c[0], 50+float64(sign*c[1])/1000))
	}
	lasts := time.Duration(d.corners[len(d.corners)-1][0]+50) * time.Second
	if slices.Contains(sold, contract.GBStaticFFR) {
		lasts += contract.GBStaticFFR.Endurance
	}
	var regions, block []string
	for i, p := range sold {
		regions = append(regions, fmt.Sprintf("{name: r%d, devices: 800, mw: 0.2, product: %v}", i, p))
		block = append(block, fmt.Sprintf("r%d: %v", i, d.blockMW))
	}
	text := fmt.Sprintf("name: %s\nseed: 42\nduration: %v\ncontract: {product: %v, lease: 60s}\nregions: [%s]\nfrequency: {points: [%s]}\n",
		d.name, lasts, sold[0], strings.Join(regions, ", "), strings.Join(points, ", "))
	if d.blockMW != 0 {
		text += fmt.Sprintf("amendments: [{at: 40s, for: 1h, mw: {%s}}]\n", strings.Join(block, ", "))
	}
	return text
}

func everyEventPaidInFull(t *testing.T) chore {
	return func(o *operator) error {
		events, err := o.client.Events(o.ctx)
		if len(events) == 0 {
			return errors.Join(err, errors.New("there is no event"))
		}
		for _, e := range events {
			s, err := o.client.Settle(o.ctx, e.ID)
			if err != nil {
				return err
			}
			if s.Parts == nil {
				s.Parts = []api.Part{{Product: s.Product, Score: s.Score}}
			}
			for _, p := range s.Parts {
				t.Logf("in event %d, the error of %v is %.1f%%", e.ID, p.Product, 100*p.Score.Error)
				if p.Score.K == nil || *p.Score.K < 1 && !isMarked(t, lapse{kind: unpaid, size: p.Score.Error}) {
					t.Errorf("in event %d, %v is not paid in full: its error is %.1f%%", e.ID, p.Product, 100*p.Score.Error)
				}
			}
		}
		return nil
	}
}
