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
