package sunspec

import (
	"errors"
	"slices"
	"testing"
	"time"

	"prearm/internal/agent/driver/modbus"
)

// Promise 7.
func TestTheOwnersTimerAndSetpointArePutBack(t *testing.T) {
	link := &clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}
	own := link.control()[ctlWSetEna:ctlWSetRvrtRem]
	link.control()[ctlWSet+1], link.control()[ctlWSetEnaRvrt], link.control()[ctlWSetRvrtTms+1] = 700, enabled, 900
	before, inverter := slices.Clone(own), &Inverter{link: link}
	if err := inverter.Hold(t.Context(), -3000, 10*time.Second); err != nil || slices.Equal(own, before) {
		t.Fatalf("it was not commanded: %v", err)
	}
	if err := errors.Join(inverter.Release(t.Context()), inverter.Close()); err != nil || !slices.Equal(own, before) {
		t.Errorf("%v is left as %v: %v", before, own, err)
	}
}

// Promise 10. Whether the battery or the output would have followed a cloud cannot be known, so the record says solar_baseline.
func TestAnInverterWithSolarPanelsSaysThatTheyShareItsMeter(t *testing.T) {
	const batteryPort = 1
	for second, want := range map[uint16]bool{solarPort: true, batteryPort: false} {
		link := &bank{registers: models(704, 65, 701, 153, 713, 7, modelDC, dcFirstPort-2+2*dcPortLength)}
		spans, _ := Walk(link)
		dc := link.registers[spans[modelDC].At-40000:]
		dc[dcFirstPort], dc[dcFirstPort+dcPortLength] = batteryPort, second
		if s, err := (&Inverter{link: link}).Read(t.Context()); err != nil || s.Solar != want {
			t.Errorf("with a port of type %d: %+v, %v", second, s, err)
		}
	}
}

// A blank link answers with zeros.
type blank struct{ Registers }

func (blank) Read(_ modbus.Table, _, count uint16) ([]uint16, error) {
	return make([]uint16, count), nil
}

// With a blank scale factor, a setpoint would be out by tenfold.
func TestABlankAnswerIsNoReading(t *testing.T) {
	link := &bank{registers: models(704, 65, 701, 153, 713, 7)}
	inverter := &Inverter{link: link}
	_, _ = inverter.Read(t.Context())
	inverter.link = blank{link}
	if s, err := inverter.Read(t.Context()); err == nil {
		t.Errorf("believed %+v", s)
	}
}
