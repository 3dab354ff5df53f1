//go:build field

package agent_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"prearm/protocol/checkin"
)

// The site has nothing but the battery, so the inverter's own power stands in for the site's meter.
func TestFieldAMappedBatteryRespondsUnderAMeteredExportLimit(t *testing.T) {
	h := &home{kind: checkin.Battery, fate: untroubled}
	f := newField(t, []*home{h})
	text, err := os.ReadFile(f.path(h.name() + ".yaml"))
	f.must(err)
	f.write(h.name()+".yaml", fmt.Sprintf(`%s
battery_map: {name: sunspec-124, capacity_kwh: 13.5}
export: {limit_w: 3680, solar_w: 4000, meter: {url: %s, draw_w: [{at: 0x126, format: int16, scale: -1}]}}
`, text, regexp.MustCompile(`"tcp://.*?"`).Find(text)))
	h.probe()
	h.start()
	h.awaitArmed()
	if s := h.status(); s.Offer != 3680 {
		t.Errorf("armed, it says %+v", s)
	}
	crossed := f.setFrequency(49.4)
	if took := h.awaitResponse().Sub(crossed); took > time.Second {
		t.Errorf("it took %v", took)
	}
	time.Sleep(time.Until(crossed.Add(dipLasts)))
	f.setFrequency(50)
	record := f.settle(1)[h.name()]
	if joules, _ := strconv.ParseFloat(record["energy_j"], 64); record["status"] != "delivered" || joules/float64(h.owed) < dipLasts.Seconds() {
		t.Errorf("its record is %v", record)
	}
}
