package contract

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"prearm/protocol/field"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A Definition is a product as people write it, in YAML or JSON.
type Definition struct {
	Name    string  `json:"name"`
	Nominal float64 `json:"nominal_hz" doc:"50 or 60."`
	Side    string  `json:"side,omitempty" doc:"low, the default, answers a fall in frequency. high answers a rise, from batteries only, and its frequencies lie above nominal."`
	Trigger float64 `json:"trigger_hz" doc:"The response begins beyond this."`
	Full    float64 `json:"full_hz,omitempty" doc:"Where a line reaches the whole share. Left out, the curve is a step at the trigger."`
	Manner  string  `json:"manner" enum:"follow,ease,latch,timed" doc:"As frequency recovers, the response follows the curve, eases down to it, latches until the release, or lasts its whole endurance."`
	Release float64 `json:"release_hz" doc:"A latched response ends after a second on the calm side of this."`

	Endurance     float64 `json:"endurance_s,omitempty" doc:"How long a response must be able to last. Unless given, the contract's sustain time."`
	BatteriesOnly bool    `json:"batteries_only,omitempty"`
	FullWithin    float64 `json:"full_within_s,omitempty" doc:"The buyer's limit on the time to full power: 1, unless given."`
	Return        float64 `json:"return_percent_per_s,omitempty" doc:"The buyer's limit on how fast load comes back."`
	Under         int     `json:"under_percent,omitempty" doc:"By how much of the share a response may fall short, and be paid in full: 3, unless given."`
	Over          int     `json:"over_percent,omitempty" doc:"The same, for too much."`
}

var mannerNames = []string{plan.Follow: "follow", plan.Ease: "ease", plan.Latch: "latch", plan.Timed: "timed"}

// What the fleet can keep to, whatever the product.
const (
	// leastFullWithin is promise 1.
	leastFullWithin = time.Second
	// leastReturnPerMille is 105% of a share, spread over plan.RestoreWindow as evenly as slots allow.
	leastReturnPerMille = 25
)

var productName = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,39}$`)

// Product returns the product that is defined, or says why the fleet could not keep it safely.
func (d Definition) Product() (Product, error) {
	p, err := d.convert()
	if preset, unknown := Preset(d.Name); err == nil && unknown == nil {
		if p.Definition() == preset.Definition() {
			return preset, nil
		}
		err = field.Errorf("name", "that is a preset's name, and a statement would not say which was meant: choose another")
	}
	if err != nil {
		return Product{}, fmt.Errorf("product %q: %w", d.Name, err)
	}
	return p, nil
}

func (d Definition) convert() (Product, error) {
	names := []string{"nominal_hz", "trigger_hz", "full_hz", "release_hz", "endurance_s", "full_within_s", "return_percent_per_s"}
	for i, number := range []float64{d.Nominal, d.Trigger, d.Full, d.Release, d.Endurance, d.FullWithin, d.Return} {
		if !(number >= 0 && number <= 1e6) {
			return Product{}, field.Errorf(names[i], "%g is out of range", number)
		}
	}
	p := Product{
		name: d.Name, Endurance: duration(d.Endurance), BatteriesOnly: d.BatteriesOnly,
		fullWithin: cmp.Or(duration(d.FullWithin), leastFullWithin), returnPerMille: int(float64(d.Return*10) + 1e-6),
		under: cmp.Or(d.Under, TolerancePercent), over: cmp.Or(d.Over, TolerancePercent),
	}
	if d.Full != 0 {
		p.Shape = plan.Line
	}
	err := p.Side.UnmarshalText([]byte(d.Side))
	if err != nil {
		return p, field.Wrap("side", err)
	}
	p.BatteriesOnly = p.BatteriesOnly || p.Side == plan.High // a load cannot be made to want power
	if p.Rules, err = d.rules(p.Side); err != nil {
		return p, err
	}
	return p, p.checkLimits(d.Return != 0)
}

func (d Definition) rules(side plan.Side) (plan.Rules, error) {
	seen := func(hz float64) unit.Millihertz { return side.Frequency(unit.FromHz(hz)) }
	nominal, trigger, full, manner := unit.FromHz(d.Nominal), seen(d.Trigger), seen(d.Full), plan.Manner(slices.Index(mannerNames, d.Manner))
	switch {
	case d.Nominal != 50 && d.Nominal != 60:
		return plan.Rules{}, field.Errorf("nominal_hz", "a nominal_hz of %g is no grid's: use 50 or 60", d.Nominal)
	case trigger >= nominal || trigger < nominal-plan.MaxDepth:
		return plan.Rules{}, field.Errorf("trigger_hz", "a trigger_hz of %g is no %s on a %g Hz grid: put it a little under that for side low, or over it for side high",
			d.Trigger, [...]string{plan.Low: "dip", plan.High: "rise"}[side], d.Nominal)
	case manner > plan.Timed:
		return plan.Rules{}, field.Errorf("manner", "unknown manner %q: use follow, ease, latch or timed", d.Manner)
	case d.Full == 0 && manner < plan.Latch:
		return plan.Rules{}, field.Errorf("manner", "a step that followed frequency would switch the whole fleet on and off: let it latch, or give full_hz")
	case d.Full == 0 && manner == plan.Latch:
		manner = plan.Follow // as in the static product, whose step latches anyway
	}
	rules, err := plan.NewRules(trigger, cmp.Or(full, trigger-(plan.Trigger-plan.Full)), seen(d.Release), manner)
	if err != nil && side == plan.High {
		err = fmt.Errorf("it is judged by its mirror image under %g Hz, and there %w", d.Nominal, err)
	}
	return rules, err
}

var errTolerance = fmt.Errorf("the fleet keeps within %d%% of its share, and no closer: use tolerances of %[1]d to 100", TolerancePercent)

func (p Product) checkLimits(limitsReturn bool) error {
	switch under, over := p.Tolerance(); {
	case !productName.MatchString(p.name):
		return field.Errorf("name", "give it a name of 1 to 40 small letters, digits and hyphens")
	case p.Endurance != 0 && p.Endurance < MinSustain, p.Endurance > MaxSustain:
		return field.Errorf("endurance_s", "an endurance of %v is out of range: use %v to %v", p.Endurance, MinSustain, MaxSustain)
	case p.Endurance == 0 && p.Rules.Manner == plan.Timed:
		return field.Errorf("manner", "a timed response lasts for its endurance: give endurance_s")
	case p.FullWithin() < leastFullWithin:
		return field.Errorf("full_within_s", "it is due in full within %v, and a home promises only %v", p.fullWithin, leastFullWithin)
	case p.fullWithin > time.Minute:
		return field.Errorf("full_within_s", "it is due in full only within %v, which is no fast reserve: use a minute or less", p.fullWithin)
	case limitsReturn && p.returnPerMille < leastReturnPerMille:
		return field.Errorf("return_percent_per_s", "homes are handed back within %v, so load returns at up to %g%% of the share a second", plan.RestoreWindow, leastReturnPerMille/10.0)
	case limitsReturn && p.Shape == plan.Line && p.Rules.Manner == plan.Follow:
		return field.Errorf("return_percent_per_s", "a response that follows the curve returns as fast as frequency does: to limit that, let it ease or latch")
	case under < TolerancePercent || under > 100:
		return field.Wrap("under_percent", errTolerance)
	case over < TolerancePercent || over > 100:
		return field.Wrap("over_percent", errTolerance)
	}
	return nil
}

func duration(seconds float64) time.Duration {
	return time.Duration(math.Ceil(float64(seconds*1000)-1e-6)) * time.Millisecond
}

// Definition returns what would define the product.
func (p Product) Definition() Definition {
	r := p.Rules
	d := Definition{
		Name: p.String(), Nominal: plan.NominalNear(r.Trigger()).Hz(), Side: p.Side.String(), Trigger: p.Side.Hz(r.Trigger()), Release: p.Side.Hz(r.Release()),
		Manner:    mannerNames[plan.Curve{Shape: p.Shape, Rules: r}.Manner()],
		Endurance: p.Endurance.Seconds(), BatteriesOnly: p.BatteriesOnly, FullWithin: p.FullWithin().Seconds(), Return: float64(p.returnPerMille) / 10,
	}
	if d.Under, d.Over = p.Tolerance(); p.Shape == plan.Line {
		d.Full = p.Side.Hz(r.Full())
	}
	return d
}

// MarshalYAML gives a preset's name, or else the product's definition.
func (p Product) MarshalYAML() (any, error) {
	if slices.Contains(Presets, p) {
		return p.String(), nil
	}
	return p.Definition(), nil
}

// UnmarshalYAML reads a preset's name, or a definition.
func (p *Product) UnmarshalYAML(unmarshal func(any) error) error {
	var given any
	err := unmarshal(&given)
	if err != nil || given == nil {
		return err
	}
	if _, defined := given.(map[string]any); !defined {
		return p.UnmarshalText(fmt.Append(nil, given))
	}
	var d Definition
	if err := unmarshal(&d); err != nil {
		return err
	}
	*p, err = d.Product()
	return err
}

// MarshalJSON is as MarshalYAML.
func (p Product) MarshalJSON() ([]byte, error) {
	written, _ := p.MarshalYAML() // it cannot fail
	return json.Marshal(written)
}

// UnmarshalJSON is as UnmarshalYAML.
func (p *Product) UnmarshalJSON(text []byte) error {
	return p.UnmarshalYAML(func(into any) error {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		return decoder.Decode(into)
	})
}
