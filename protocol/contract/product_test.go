package contract

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"prearm/protocol/unit"
)

var sixty = Definition{Name: "sixty", Nominal: 60, Trigger: 59.85, Full: 59.6, Manner: "latch", Release: 59.9, Endurance: 600}

func TestAProductSurvivesBeingWritten(t *testing.T) {
	own, err := sixty.Product()
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range append([]Product{own}, Presets...) {
		var fromJSON, fromBytes Product
		text, _ := json.Marshal(p)
		if json.Unmarshal(text, &fromJSON) != nil || fromBytes.UnmarshalBinary(p.Append(nil)) != nil || fromJSON != p || fromBytes != p {
			t.Errorf("%#v came back as %#v and %#v", p, fromJSON, fromBytes)
		}
		if defined, err := p.Definition().Product(); defined != p {
			t.Errorf("the definition of %v gives %v, %v", p, defined, err)
		}
	}
}

func TestAnUnsafeProductIsRefusedWithTheReason(t *testing.T) {
	for reason, spoil := range map[string]func(*Definition){
		"no grid's":            func(d *Definition) { d.Nominal = 400 },
		"no dip":               func(d *Definition) { d.Nominal = 50 },
		"no rise":              func(d *Definition) { d.Side = "high" },
		"split one dip":        func(d *Definition) { d.Release = 59.86 },
		"never see it":         func(d *Definition) { d.Release = 59.99 },
		"too steep":            func(d *Definition) { d.Full = 59.8 },
		"too late":             func(d *Definition) { d.Full = 58 },
		"on and off":           func(d *Definition) { d.Full, d.Manner = 0, "follow" },
		"promises only":        func(d *Definition) { d.FullWithin = 0.25 },
		"load returns":         func(d *Definition) { d.Return = 0.01 },
		"as fast as frequency": func(d *Definition) { d.Return, d.Manner = 5, "follow" },
		"give endurance_s":     func(d *Definition) { d.Manner, d.Endurance = "timed", 0 },
		"no closer":            func(d *Definition) { d.Under = 1 },
		"a preset's name":      func(d *Definition) { d.Name = "droop" },
	} {
		d := sixty
		spoil(&d)
		if _, err := d.Product(); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%+v gives %v, want a refusal that says %q", d, err, reason)
		}
	}
}

func TestResultsChangeOnlyTheirOwnRegionAndTime(t *testing.T) {
	const hour = unit.UTC(3_600_000)
	s := Schedule{Standing: Contract{Terms: NewTerms(Static, time.Minute, time.Minute), Shares: map[string]unit.Watts{"SE3": 1, "SE4": 2}}}
	for _, results := range [][]Result{
		{{hour, 5 * hour, "SE3", &FCRDUp, 30, ""}},
		{{2 * hour, 3 * hour, "SE4", &NordicFFR, 40, ""}, {3 * hour, 4 * hour, "SE4", nil, 0, ""}, {2 * hour, 3 * hour, "SE3", &NordicFFR, 0, ""}},
		{{4 * hour, 5 * hour, "SE3", &NordicFFR, 50, ""}, {4 * hour, 5 * hour, "SE3", &FCRDUp, 0, ""}},
	} {
		var err error
		if s, err = s.WithResults(results); err != nil {
			t.Fatal(err)
		}
	}
	for i, want := range [][4]any{{Static, 1, Static, 2}, {FCRDUp, 30, Static, 2}, {FCRDUp, 30, NordicFFR, 40}, {FCRDUp, 30, Static, 0}, {NordicFFR, 50, Static, 2}, {Static, 1, Static, 2}} {
		c := s.At(unit.UTC(i) * hour)
		if got := [4]any{c.ProductOf("SE3"), int(c.Shares["SE3"]), c.ProductOf("SE4"), int(c.Shares["SE4"])}; got != want {
			t.Errorf("hour %d has %v, want %v", i, got, want)
		}
	}
	for _, clash := range [][]Result{{{hour, 2 * hour, "SE3", &NordicFFR, 5, ""}}, {{hour, 2 * hour, "SE4", nil, 5, ""}, {hour, 3 * hour, "SE4", nil, 5, ""}}} {
		if _, err := s.WithResults(clash); err == nil {
			t.Errorf("%v was booked", clash)
		}
	}
	down := s.StandDown([]string{"SE3"}, true)
	if c := down.At(2 * hour); c.Shares["SE3"] != 0 || c.Shares["SE4"] != 40 || down.At(0).Total() != 2 || !down.StandDown([]string{"SE3"}, false).At(2*hour).Equal(s.At(2*hour)) {
		t.Errorf("with SE3 stood down, %+v is due", c)
	}
}
