package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"prearm/internal/agent/driver"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

const untilTried = carTrialDelay + carTrialSpread + 10*time.Second

// A garage is a charger whose car draws the most that the home can give, and stops after the home's lag.
type garage struct {
	*home
	session int
}

func (g *garage) Read(ctx context.Context) (driver.State, error) {
	s, err := g.home.Read(ctx)
	g.set(func(f *facts) { s.Draw, s.Session = s.Draw+f.most, g.session })
	return s, err
}

func (g *garage) Hold(ctx context.Context, _ unit.Watts, revert time.Duration) error {
	return g.home.Hold(ctx, -rating, revert)
}

func newGarage(t *testing.T, change func(*facts)) *garage {
	g := &garage{home: newHome(t), session: 1}
	g.triesCars, g.most = true, share
	g.set(change)
	g.startAs(checkin.EVCharger, g, 200*ms)
	return g
}

// Promises 1 and 2.
func TestACarIsOfferedOnlyOnceItHasBeenSeenToStopInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGarage(t, func(*facts) {})
		for _, lag := range []time.Duration{80 * ms, 1200 * ms, 600 * ms, 5 * time.Second, 80 * ms} {
			g.set(func(f *facts) { f.lag, f.commands = lag, 0; g.session++ })
			if g.pass(2 * time.Second); g.status().Offer > 0 {
				t.Errorf("a car that takes %v is offered untried", lag)
			}
			g.wantPage("GET", "/", "paused for a moment")
			reports := len(g.now().reports)
			g.pass(untilTried + 2*lease)
			offered := g.status().Offer > 0
			if f := g.now(); offered != (lag < time.Second) || f.commands != 2 || f.delivering() > 0 || len(f.reports) != reports {
				t.Errorf("a car that takes %v has had %d commands: %+v", lag, f.commands, g.status())
			}
			if g.grid(dip, time.Second); offered {
				g.wantDelivering(share, "a second into the dip")
			}
			g.grid(calm, 2*time.Minute)
		}
	})
}

// Promise 7.
func TestACarIsNotTriedUnlessItCouldBeOffered(t *testing.T) {
	for name, change := range map[string]func(*facts){
		"its owner has opted out": func(f *facts) { f.optedOut = true },
		"it draws nothing":        func(f *facts) { f.most = 0 },
		"the sensor is dead":      func(f *facts) { f.sensorDead = true },
		"a dip is near":           func(f *facts) { f.hz = 49_830 },
	} {
		inBubble(t, name, func(t *testing.T) {
			g := newGarage(t, change)
			if g.pass(untilTried); g.now().commands > 0 {
				t.Errorf("it has had %d commands", g.now().commands)
			}
		})
	}
}
