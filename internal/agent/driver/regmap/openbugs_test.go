package regmap

import (
	"testing"

	"prearm/internal/sys/known"
)

// Model 113 is model 103 in floating point.
func TestTheMapOfModel124ReadsAnInverterThatHasFloats(t *testing.T) {
	if known.Bug(t, "H419", "has no SunSpec model") {
		return
	}
	m := hybrid()
	m.set(points{{103, 0}: 113})
	if _, err := m.battery(t, "sunspec-124").Read(t.Context()); err != nil {
		t.Error(err)
	}
}
