package bootstrap

import (
	"testing"

	"prearm/protocol/contract"
)

func TestASmallFleetRestoresSlowlyUnlessItSaysOtherwise(t *testing.T) {
	terms := ContractSpec{}.terms()
	for _, c := range []struct {
		devices int
		asked   *bool
		want    bool
	}{{999, nil, true}, {1000, nil, false}, {999, new(false), false}, {1000, new(true), true}} {
		e, err := EnvelopeSpec{SlowRestore: c.asked}.apply(contract.WidestEnvelope(terms.Lease), contract.Contract{Terms: terms}, c.devices)
		if err != nil || e.SlowRestore != c.want {
			t.Errorf("%+v: %v, %v", c, e.SlowRestore, err)
		}
	}
}
