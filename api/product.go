package api

import (
	"time"

	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// Levels are the frequencies of a product's curve.
type Levels struct {
	Trigger float64 `json:"trigger_hz"`
	Full    float64 `json:"full_hz,omitempty" doc:"Left out for a step at the trigger."`
	Release float64 `json:"release_hz"`
}

// LevelsOf returns those of a product with the given side, shape and rules.
func LevelsOf(side plan.Side, shape plan.Shape, r plan.Rules) Levels {
	l := Levels{Trigger: side.Hz(r.Trigger()), Release: side.Hz(r.Release())}
	if shape == plan.Line {
		l.Full = side.Hz(r.Full())
	}
	return l
}

// A Part of a statement is the regions that sold one product.
type Part struct {
	Regions []string         `json:"regions"`
	Product contract.Product `json:"product"`
	Share   unit.Watts       `json:"share_w"`
	Score   Score            `json:"score"`
}

// A FleetEnvelope is what servers may ask of the homes that have taken the latest widening.
type FleetEnvelope struct {
	Envelope Envelope  `json:"envelope"`
	Widened  time.Time `json:"widened,omitzero" doc:"When the authority last widened it."`
	Nominal  float64   `json:"nominal_hz"`
	Trigger  float64   `json:"trigger_hz" doc:"An event reaches this, whatever product is sold."`
	Release  float64   `json:"release_hz" doc:"It is over once frequency is back past this."`
	Presets  []string  `json:"presets" doc:"Those that it allows."`
}

// A Warrant is something that the authority has signed for homes.
type Warrant struct {
	Signed []byte `json:"signed" maxLength:"512" doc:"As docs/protocol.md describes."`
}
