package agent

import (
	"errors"
	"sync"
	"time"

	"prearm/battery"
	"prearm/internal/agent/driver/regmap"
	"prearm/protocol/field"
	"prearm/protocol/unit"
)

// wishDeadband is the least change in the house's draw that is worth a new setpoint.
const wishDeadband unit.Watts = 50

var errSiteUnread = errors.New("the site's meter has not been read lately, or did not show the battery's last step, so self-consumption is left to the inverter")

// A household follows what a site would draw with its batteries idle and no load shed, so that the batteries can cancel that.
type household struct {
	mu      sync.Mutex
	members []*member
	// wish is for all of the batteries. It was last judged at judged, and the meter was last read at read.
	wish         unit.Watts
	judged, read time.Time
	// level is the members' sum as it was when it last moved.
	level unit.Watts
	moved time.Time
	// commanded is when a member was last asked for a step.
	commanded time.Time
}

// A member is one piece of the site's equipment.
type member struct {
	*household
	// adds is how much of the meter's reading is its doing: all of a battery's draw, and less what a load has shed.
	adds unit.Watts
	// asked is what it has been told to add, as that was when it last moved.
	asked unit.Watts
	// helps is the draws that a battery could take on, or zero if it is otherwise engaged.
	helps battery.Bounds
}

func (h *household) addMember() *member {
	h.members = append(h.members, &member{household: h})
	return h.members[len(h.members)-1]
}

func (h *household) sum() (w unit.Watts) {
	for _, m := range h.members {
		w += m.adds
	}
	return w
}

func (m *member) note(adds, asked unit.Watts, helps battery.Bounds) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.adds, m.helps = adds, helps
	if max(asked-m.asked, m.asked-asked) > wishDeadband {
		m.asked, m.commanded = asked, time.Now()
	}
	if sum := m.sum(); max(sum-m.level, m.level-sum) > wishDeadband {
		m.level, m.moved = sum, time.Now()
	}
}

// readMeter waits until the equipment has been steady for as long as the meter may lag it. Otherwise a battery's own step would be
// taken for the house's, and it would swing. The meter may also show a step first. Equipment that never rests, or whose
// optimiser never does, is waited for only so long.
func (h *household) readMeter(site *unit.Watts) {
	if site == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.read = time.Now()
	const lag = meterLag * idlePollInterval
	if old := time.Since(h.judged); time.Since(h.commanded) <= lag && old < 3*returnTimeout || time.Since(h.moved) <= lag && old < returnTimeout {
		return
	}
	h.judged = h.read
	if wish := battery.SelfConsumption(*site, h.sum()); max(wish-h.wish, h.wish-wish) > wishDeadband {
		h.wish = wish
	}
}

func (h *household) awaitMeter() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.read) < siteReadingLife {
		h.read = time.Now()
	}
}

// share returns a battery's part of the wish. Each takes the same part of what it could.
func (m *member) share() (wish unit.Watts, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	could := func(m *member) unit.Watts {
		if m.wish < 0 {
			return max(-m.helps.Least, 0)
		}
		return max(m.helps.Most, 0)
	}
	var all unit.Watts
	for _, other := range m.members {
		all += could(other)
	}
	if wish = m.wish; could(m) < all {
		wish = wish * could(m) / all
		wish -= wish % (wishDeadband / 5) // so that bounds which drift need few commands
	}
	return wish, time.Since(m.read) < siteReadingLife
}

// siteMeter returns the settings of the site's one meter, or nil.
func (c Config) siteMeter() *regmap.MeterConfig {
	switch {
	case c.Export != nil && c.Export.Meter != nil:
		return c.Export.Meter
	case c.Import != nil && c.Import.Meter != nil:
		return c.Import.Meter
	}
	return c.Meter
}

// checkSharing is for a whole file.
func (c Config) checkSharing() error {
	hasBattery := c.Battery != nil || len(c.Devices) > 0 && c.Devices[c.sensorDevice()].Battery != nil
	switch {
	case c.MQTT != nil && !hasBattery:
		return field.Errorf("mqtt", "mqtt is for a battery's schedule, and this file has no battery")
	case c.SelfConsumption && !hasBattery:
		return field.Errorf("self_consumption", "self_consumption is for a battery, and this file has none")
	case c.SelfConsumption && c.siteMeter() == nil:
		return field.Errorf("self_consumption", "self_consumption needs the site's meter: give meter, as docs/agent.md shows")
	case c.Meter == nil:
	case c.siteMeter() != c.Meter:
		return field.Errorf("meter", "the site's meter is also under export or import: give it once, and it serves all")
	default:
		if _, err := regmap.NewMeter(*c.Meter); err != nil {
			return field.Errorf("meter", "meter: %w", err)
		}
	}
	return nil
}
