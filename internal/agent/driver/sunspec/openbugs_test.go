package sunspec

import (
	"testing"
	"time"

	"prearm/internal/sys/known"
)

// An overtaken inverter is given another's command just before our first write reaches it.
type overtaken struct {
	clipper
	commanded bool
}

func (o *overtaken) Write(address uint16, values ...uint16) error {
	if !o.commanded {
		o.commanded, o.control()[ctlWSetEna] = true, enabled
		anothersCommand(o.control())
	}
	return o.clipper.Write(address, values...)
}

// Line 260.
func TestACommandBetweenTheLookAndTheWriteIsLeftAlone(t *testing.T) {
	if known.Bug(t, "H112", "has become 3000 W") {
		return
	}
	link := &overtaken{clipper: clipper{bank{registers: models(704, 65, 701, 153, 713, 7)}}}
	err := (&Inverter{link: link}).Hold(t.Context(), -3000, 10*time.Second)
	if watts := link.control()[ctlWSet+1]; watts != 1000 {
		t.Errorf("the other's command has become %d W: %v", watts, err)
	}
}

// Promise 10. Model 714 shows that the panels give all of the inverter's power, and that the battery rests.
func TestSolarPanelsAreNoPartOfABatterysPower(t *testing.T) {
	if known.Bug(t, "K92", "a battery at rest draws -3000 W") {
		return
	}
	const (
		modelDC, dcPorts, dcW, firstPort    = 714, 4, 6, 20
		portLength, portType, portW         = 25, 0, 12
		solarPort, batteryPort, panelsWatts = 0, 1, 3000
	)
	link := &bank{registers: models(704, 65, 701, 153, 713, 7, modelDC, firstPort-2+2*portLength)}
	spans, err := Walk(link)
	if err != nil {
		t.Fatal(err)
	}
	ac, dc := link.registers[spans[modelAC].At-40000:], link.registers[spans[modelDC].At-40000:]
	ac[acW], dc[dcW], dc[dcPorts] = panelsWatts, panelsWatts, 2
	dc[firstPort+portType], dc[firstPort+portW] = solarPort, panelsWatts
	dc[firstPort+portLength+portType] = batteryPort
	if s, err := (&Inverter{link: link}).Read(t.Context()); err == nil && s.Draw != 0 {
		t.Errorf("a battery at rest draws %d W", s.Draw)
	}
}
