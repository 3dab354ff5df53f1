package ocpp

import (
	"strings"
	"testing"
	"time"

	"prearm/internal/agent/driver/emulator"
	"prearm/protocol/unit"
)

func TestACarIsTurnedDownOnlyToALimitThatItCanFollow(t *testing.T) {
	for name, c := range map[string]struct {
		power, draw unit.Watts
		amps        float64
		want        limit
	}{
		"one phase":                 {7360, 5960, 32, limit{5960, 25.9}},
		"three phases":              {7360, 5960, 10.67, limit{5960, 8.6}},
		"under 6 A on three phases": {7360, 4000, 10.67, limit{}},
		"all of its draw":           {7360, 0, 32, limit{}},
		"no current is reported":    {7360, 5960, 0, limit{}},
		"an impossible current":     {7360, 5960, 32_000, limit{}},
	} {
		if got := limitFor(c.draw, sample{power: &c.power, amps: c.amps}.wattsPerAmp()); got != c.want {
			t.Errorf("%s: %+v, want %+v", name, got, c.want)
		}
	}
}

// Promise 5. The car draws 7,000 W, and its plan is for 1,400.
func TestACarThatHasOutgrownItsPlanIsTurnedDownByThePlansWatts(t *testing.T) {
	charger := listen(t)
	peer := emulator.Charger(t, charger.Addr().String(), "garage", "secret")
	peer.Await(7000, 7000, 20*time.Second)
	for renewals := range 3 {
		if s, err := charger.Read(t.Context()); err != nil || s.Held != (renewals > 0) {
			t.Fatalf("after %d commands: %+v, %v", renewals, s, err)
		}
		if err := charger.Hold(t.Context(), 5600, time.Minute); err != nil {
			t.Fatal(err)
		}
		peer.Await(5530, 5600, 5*time.Second)
	}
	if err := charger.Release(t.Context()); err != nil {
		t.Fatal(err)
	}
	peer.Await(7000, 7000, 5*time.Second)
}

// Promise 5. A charger divides watts among three phases unless it is told otherwise.
func TestALimitInWattsNamesTheCarsPhases(t *testing.T) {
	for wattsPerAmp, want := range map[float64]string{120: "1", 230: "1", 460: "2", 690: "3"} {
		central, charger := plugIn(t, true)
		charger.with(func() { charger.onlyWatts = true })
		central.wattsPerAmp = wattsPerAmp
		err := central.Hold(t.Context(), 4200, time.Minute)
		charger.with(func() {
			if err != nil || !strings.Contains(charger.lastRequest, `"numberPhases":`+want) {
				t.Errorf("at %v W an ampere: %v, %s", wattsPerAmp, err, charger.lastRequest)
			}
		})
	}
}

// Promise 1. Told of a limit for one phase, a charger would let a car on three take that on each.
func TestACarWhoseCurrentMayBeASumIsOnlyPaused(t *testing.T) {
	for current, want := range map[string]float64{`"value":"48"`: 0, `"value":"16"`: 8, `"value":"48","phase":"L1"`: 24} {
		central, _ := plugIn(t, true)
		m, err := parseSample([]byte(`{"connectorId":1,"meterValue":[{"timestamp":"`+stamp(time.Now())+
			`","sampledValue":[{"measurand":"Power.Active.Import","value":"11040"},{"measurand":"Current.Import",`+current+`}]}]}`), 1)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := central.interpret(m); err != nil {
			t.Fatal(err)
		}
		if err := central.Hold(t.Context(), 5520, time.Minute); err != nil || central.limit.amps != want {
			t.Errorf("with %s: %v, %+v", current, err, central.limit)
		}
	}
}
