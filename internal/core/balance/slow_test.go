package balance

import (
	"maps"
	"testing"
	"time"

	"prearm/api/topology"
)

func micros(each ...int) Costs {
	costs := Costs{}
	for i, cost := range each {
		costs[topology.NodeID(i+1)] = time.Duration(cost) * time.Microsecond
	}
	return costs
}

func TestWhichNodesAreSlow(t *testing.T) {
	layout, even := cluster(t, 5, 1, 500_000), micros(30, 30, 30, 30, 30)
	for name, test := range map[string]struct {
		calm, storms Costs
		were, want   Slowness
	}{
		"one takes twice as long":    {even, micros(40, 20, 20, 19, 21), nil, Slowness{1: 2}},
		"all do":                     {even, micros(40, 40, 40, 38, 42), nil, nil},
		"most do":                    {even, micros(40, 40, 40, 20, 20), nil, nil},
		"calm foretold it":           {micros(60, 30, 30, 30, 30), micros(40, 20, 20, 20, 20), nil, nil},
		"it holds up little":         {even, micros(4, 2, 2, 2, 2), nil, nil},
		"one lags a little":          {even, micros(25, 20, 20, 20, 20), nil, nil},
		"one still lags a little":    {even, micros(25, 20, 20, 20, 20), Slowness{1: 1.3}, Slowness{1: 1.25}},
		"one has caught up":          {even, micros(22, 20, 20, 20, 20), Slowness{1: 1.3}, nil},
		"the storms are forgotten":   {even, micros(0, 0, 0, 0, 0), Slowness{1: 2}, nil},
		"one claims to be very slow": {even, micros(1e9, 20, 20, 20, 20), nil, Slowness{1: MaxRatio}},
		"one claims to be very fast": {even, micros(1, 20, 20, 20, 20), nil, nil},
		"one is no longer a member":  {even, micros(20, 20, 20, 20, 20, 90), nil, nil},
	} {
		plan := New(layout, Basis{Costs: test.calm, Slowness: test.were})
		got := plan.Slow(test.calm, test.storms)
		if !maps.Equal(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
		if moves := plan.WorthMoving(layout, Basis{Costs: test.calm, Slowness: got}); moves != (len(test.want) != len(test.were)) {
			t.Errorf("%s: that homes move is %v", name, moves)
		}
	}
}
