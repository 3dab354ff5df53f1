package nordic

import (
	"fmt"
	"math"
	"math/cmplx"
	"slices"
	"time"
)

// margin is the part of a limit of rules 8 and 9 that the operators accept.
const margin = 0.95

// A fit is the sine that is nearest to a response.
type fit struct {
	period time.Duration
	// strength is the megawatts for each hertz that the whole grid has of the product.
	strength float64
	// gain is the response's size and phase against an ideal unit's, with the sensor's lag added.
	gain complex128
	// misfit is the root mean square of what the sine does not explain, over the sine's own.
	misfit float64
}

// fitSines returns a fit for each period of a programme, from the shortest to the longest. All but the first
// of the programme's periods are judged.
func fitSines(programme []Test, logs []Log) ([]fit, error) {
	var fits []fit
	for _, test := range programme {
		period, steadyPeriods := test.Signal.Sine.Period, test.Signal.Sine.Periods-1
		if period == 0 {
			continue
		}
		i := slices.IndexFunc(logs, func(l Log) bool {
			sine := l.Signal.Sine
			return sine.Period == period && sine.Periods >= steadyPeriods && sine.Amplitude > 0 && sine.Until() <= l.Signal.Length()
		})
		if i < 0 {
			return nil, fmt.Errorf("there is no log of %d periods of the %v sine", steadyPeriods, period)
		}
		fits = append(fits, fitSine(logs[i], steadyPeriods))
	}
	return fits, nil
}

// fitSine fits by least squares. Over whole periods, that is the first term of the Fourier series.
func fitSine(l Log, steadyPeriods int) fit {
	sine := l.Signal.Sine
	t := l.trace().between(sine.Until()-time.Duration(steadyPeriods)*sine.Period, sine.Until())
	t = t.above(t.mean())
	var inPhase, ahead, variance float64
	for i, v := range t {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) * float64(Step) / float64(sine.Period))
		inPhase += 2 * v * sin / float64(len(t))
		ahead += 2 * v * cos / float64(len(t))
		variance += v * v / float64(len(t))
	}
	f := fit{period: sine.Period, strength: 1450 / 0.4, misfit: math.Inf(1)}
	// An ideal unit delivers less as the frequency rises.
	ideal := -float64(sine.Amplitude) / float64(bandEdge-full)
	if l.Kind.Normal() {
		f.strength, ideal = 600/0.1, -float64(sine.Amplitude)/float64(nominal-bandEdge)
	}
	f.gain = complex(inPhase/ideal, ahead/ideal) / (1 + f.s()*complex(l.sensorLag().Seconds(), 0))
	if explained := (inPhase*inPhase + ahead*ahead) / 2; explained > 0 {
		f.misfit = math.Sqrt(max(0, variance-explained) / explained)
	}
	return f
}

// s returns the Laplace variable at the fit's period.
func (f fit) s() complex128 { return complex(0, 2*math.Pi/f.period.Seconds()) }

// grid is the operators' model of a power system with the given load in MW and kinetic energy in MW·s,
// at the fit's period. It has 1,450 MW of FCR-D over 0.4 Hz, or 600 MW of FCR-N over 0.1 Hz.
func (f fit) grid(load, kinetic float64) complex128 {
	return complex(f.strength*50/load, 0) / (complex(2*kinetic/load, 0)*f.s() + 0.5)
}

// stability judges the Nyquist curve of a light grid whose whole reserve behaves as this unit does.
// The curve joins the origin and the measured points by straight lines.
func stability(fits []fit) Verdict {
	nearest, encircles := math.Inf(1), false
	var from complex128
	for _, f := range fits {
		to := f.gain * f.grid(23_000, 120_000)
		nearest = min(nearest, distance(-1, from, to))
		if imag(from)*imag(to) < 0 {
			crossing := real(from) + (real(to)-real(from))*imag(from)/(imag(from)-imag(to))
			encircles = encircles != (crossing < -1)
		}
		from = to
	}
	v := Verdict{
		Rule: 8, Name: "stability",
		Passed: nearest >= margin*0.43 && !encircles,
		Found:  fmt.Sprintf("%.2f from -1", nearest),
		Limit:  fmt.Sprintf("at least %.2f, and not round it", margin*0.43),
	}
	if encircles {
		v.Found += ", and round it"
	}
	return v
}

// distance returns how far a point is from the straight line between two others.
func distance(point, from, to complex128) float64 {
	if from == to {
		return cmplx.Abs(point - from)
	}
	along := min(1, max(0, real((point-from)/(to-from))))
	return cmplx.Abs(point - from - complex(along, 0)*(to-from))
}

// performance judges how well an ordinary grid would damp a disturbance of each period.
func performance(fits []fit) Verdict {
	var worst float64
	for _, f := range fits {
		g := f.grid(42_000, 190_000)
		worst = max(worst, margin*cmplx.Abs(g/(1+f.gain*g))/cmplx.Abs(70*f.s()+1))
	}
	return Verdict{Rule: 9, Name: "performance", Passed: worst < 1, Found: fmt.Sprintf("%.2f of the bound", worst), Limit: "under 1"}
}

func sineLinearity(fits []fit) Verdict {
	worst := fits[0]
	for _, f := range fits {
		if f.misfit > worst.misfit {
			worst = f
		}
	}
	v := Verdict{
		Rule: 10, Name: "linearity in sines",
		Passed: worst.misfit < 1,
		Found:  fmt.Sprintf("an error of %.2f of the fitted sine, at a period of %.0f s", worst.misfit, worst.period.Seconds()),
		Limit:  "under 1",
	}
	if math.IsInf(worst.misfit, 1) {
		v.Found = fmt.Sprintf("no response at a period of %.0f s", worst.period.Seconds())
	}
	return v
}
