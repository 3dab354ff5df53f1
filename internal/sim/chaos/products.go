package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"prearm/internal/sim/scenario"
	"prearm/protocol/contract"
)

// quickProducts are those whose responses end soon after a dip, so that a run can be short.
var quickProducts = []contract.Product{contract.Static, contract.Droop, contract.FCRDUp, contract.StaticFCRDUp, contract.NordicFFR}

// timedAndBack is how long a response of nordic-ffr can keep its load.
const timedAndBack = 105 * time.Second

// WithProducts returns a drawn scenario in which regions sell drawn products, turn to others in or near the first dip, and
// do so again. Each time a region may be stood down, but all sell at the end.
func WithProducts(drawn *scenario.Scenario) *scenario.Scenario {
	s := *drawn
	d := drawing{Scenario: &s, rng: rand.New(rand.NewPCG(s.Seed, 0x70726f64))} // "prod"
	// A meddling operator sets contracts too, and the checker would not know which one stood.
	s.Faults = slices.DeleteFunc(slices.Clone(s.Faults), func(f scenario.Fault) bool { return f.Do == scenario.Meddle })
	s.Regions, s.Amendments = slices.Clone(s.Regions), nil
	for i := range s.Regions {
		r := &s.Regions[i]
		r.Product = new(pick(d.rng, quickProducts...))
		r.MW = fillable(drawn.Regions[i], *r.Product)
	}
	storms := d.storms()
	at := d.between(time.Second, storms[0].Release+5*time.Second)
	for _, last := range []bool{false, true} {
		a := scenario.Amendment{At: at, MW: map[string]float64{}, Products: map[string]contract.Product{}}
		common := pick(d.rng, quickProducts...)
		for _, r := range drawn.Regions {
			p := pick(d.rng, common, common, pick(d.rng, quickProducts...))
			if a.Products[r.Name], a.MW[r.Name] = p, fillable(r, p); d.oneIn(3) && !last {
				a.MW[r.Name] = 0
			}
		}
		s.Amendments = append(s.Amendments, a)
		d.last(max(at+s.Contract.Lease, storms[len(storms)-1].Release+timedAndBack) + recoveryAfterLoans)
		at += s.Contract.Lease + d.between(0, 20*time.Second)
	}
	return &s
}

// fillable returns a share that a region's homes can fill under a product, given one that they can under static.
func fillable(r scenario.Region, p contract.Product) float64 {
	if p.BatteriesOnly {
		return r.Share().Percent(25).MW()
	}
	return r.Share().Percent(45).MW()
}

// Rising returns the mirror image of a drawn scenario: batteries answer rises in frequency, under nordic-fcr-d-down.
func Rising(drawn *scenario.Scenario) *scenario.Scenario {
	s := *drawn
	s.Contract.Product, s.Frequency, s.Fleet.Mix = contract.FCRDDown, s.Frequency.Mirrored(), scenario.Mix{Battery: 1}
	s.Regions, s.Amendments = slices.Clone(s.Regions), nil
	for i, r := range s.Regions {
		s.Regions[i].MW = r.Share().Percent(60).MW()
	}
	s.Faults = slices.DeleteFunc(slices.Clone(s.Faults), func(f scenario.Fault) bool { return f.Do == scenario.Meddle })
	for i, f := range s.Faults {
		if f.Hz != 0 {
			s.Faults[i].Hz = 2*s.Frequency.Nominal() - f.Hz
		}
	}
	return &s
}
