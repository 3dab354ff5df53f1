package host

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"prearm/internal/sim/history"
	"prearm/internal/sim/scenario"
)

var fieldNetwork = scenario.Network{
	RTT: 120 * time.Millisecond, RTTP99: 900 * time.Millisecond, Loss: 0.01,
	Sticky: 0.8, Burst: 2 * time.Second, Rebind: 10 * time.Minute,
}

const someday = history.Time(1_800_000_000 * time.Second)

func newFieldNetwork() network { return newNetwork(fieldNetwork, rand.New(rand.NewPCG(1, 2)), 0) }

func expectNear(t *testing.T, what string, got, want, tolerance float64) {
	t.Helper()
	if math.Abs(got-want) > tolerance {
		t.Errorf("%s is %.4g, want %.4g ± %.2g", what, got, want, tolerance)
	}
}

func TestSlowHomesStaySlowAndTheFleetKeepsItsSpread(t *testing.T) {
	const homes = 100_000
	n := newFieldNetwork()
	var trips []float64
	var covariance float64
	for home := range uint64(homes) {
		l := newLine(mix(7, home))
		first, second := 2*n.oneWay(&l).Seconds(), 2*n.oneWay(&l).Seconds()
		trips = append(trips, first)
		covariance += math.Log(first/0.12) * math.Log(second/0.12) / homes
	}
	slices.Sort(trips)
	expectNear(t, "the median round trip", trips[homes/2], 0.12, 0.003)
	expectNear(t, "the p99 round trip", trips[homes*99/100], 0.9, 0.04)
	expectNear(t, "the home's part of the variance", covariance/(n.sigma*n.sigma), 0.8, 0.02)
}

func TestLossComesInBurstsInOneDirection(t *testing.T) {
	const homes = 400_000
	n := newFieldNetwork()
	var lost, stillLost, lostLater, lostBothWays float64
	count := func(total *float64, is bool) {
		if is {
			*total++
		}
	}
	for home := range uint64(homes) {
		l := newLine(mix(7, home))
		if n.loses(&l, toCluster, someday) {
			lost++
			count(&stillLost, n.loses(&l, toCluster, someday.Add(500*time.Millisecond)))
			count(&lostLater, n.loses(&l, toCluster, someday.Add(2*time.Second)))
			count(&lostBothWays, n.loses(&l, toHome, someday))
		}
	}
	expectNear(t, "the mean loss", lost/homes, 0.01, 0.001)
	expectNear(t, "the loss half a second after a loss", stillLost/lost, 0.75, 0.03)
	expectNear(t, "the loss a whole burst later", lostLater/lost, 0.01, 0.01)
	expectNear(t, "the loss in the other direction", lostBothWays/lost, 0.01, 0.01)
}

func TestPortsChangeAtTheMeanInterval(t *testing.T) {
	const homes = 2000
	n := newFieldNetwork()
	var changes float64
	for home := range uint64(homes) {
		l := newLine(home)
		for since := time.Duration(0); since <= time.Hour; since += 5 * time.Second {
			n.port(&l, someday.Add(since))
		}
		changes += float64(l.port)
	}
	expectNear(t, "the changes in an hour", changes/homes, 6, 0.2)
}
