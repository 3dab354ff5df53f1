package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"prearm/device"
	"prearm/internal/agent/driver"
	"prearm/internal/agent/driver/regmap"
	"prearm/protocol/field"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// ExportConfig is the limit on what a whole site may send to the grid.
type ExportConfig struct {
	Limit *unit.Watts `yaml:"limit_w"`
	// Solar is the most that the site's other generators can give. They are taken to give that, unless Meter shows otherwise.
	Solar *unit.Watts         `yaml:"solar_w"`
	Meter *regmap.MeterConfig `yaml:"meter"`
	// side is High if it is the mirror image of an [ImportConfig].
	side plan.Side
}

func (c *ExportConfig) check() error {
	switch {
	case c == nil:
	case c.Limit == nil || c.Solar == nil:
		return field.Errorf("export", "export needs limit_w, and solar_w, which is 0 if the site has no solar panels")
	case !plausibleWatts(*c.Limit) || !plausibleWatts(*c.Solar):
		return field.Errorf("export", "export.limit_w and export.solar_w are in watts: give 0, or 100 and more")
	case c.Meter != nil:
		if _, err := regmap.NewMeter(*c.Meter); err != nil {
			return field.Errorf("export.meter", "export.meter: %w", err)
		}
	}
	return nil
}

func plausibleWatts(w unit.Watts) bool { return w == 0 || w >= 100 && w <= device.OffLimits }

// A connection is a site's link to the grid, which its devices share. No load is counted on to absorb power, since it may
// be shed or stop at any moment. See journal/sites.md.
type connection struct {
	limit, solar unit.Watts
	side         plan.Side // whose mirror it is in

	mu   sync.Mutex
	taps []*tap
	// others is what the site would export without its devices, as the meter last showed at measured.
	others unit.Watts
	// absorbs is what it would import instead. Only a commanded battery's baseline counts on that.
	absorbs  unit.Watts
	measured time.Time
	// recent has the last few intervals between readings of the meter, and last the open one.
	recent [2*meterLag + 1]interval
	// latest are the meter's last two good readings.
	latest [2]unit.Watts
}

// An interval is the time up to a reading of the site's meter.
type interval struct {
	// The devices' total draw was between least and most.
	least, most unit.Watts
	// site is the reading, or nil if it failed.
	site *unit.Watts
}

// A tap is one device's part of a connection.
type tap struct {
	*connection
	// battery is its rating, or zero for a load.
	battery unit.Watts
	// onlyHolds says that the battery never responds towards this limit. It needs no share, but only what it gives by itself.
	onlyHolds bool
	// It draws between what was last read and what it has been asked for.
	draw, asked, baseline unit.Watts
}

func (c *connection) addTap(battery unit.Watts) *tap {
	t := &tap{connection: c, battery: battery}
	c.taps = append(c.taps, t)
	return t
}

// draws returns the bounds on what the devices draw now.
func (c *connection) draws() (now interval) {
	for _, t := range c.taps {
		now.least += min(t.draw, t.asked)
		now.most += max(t.draw, t.asked)
	}
	return now
}

func (i *interval) widen(to interval) { i.least, i.most = min(i.least, to.least), max(i.most, to.most) }

func (c *connection) readMeter(site *unit.Watts) {
	if site != nil {
		site = new(c.side.Draw(*site))
	}
	c.noteMeter(site)
}

func (c *connection) awaitMeter() {
	c.noteMeter(nil)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.metered() {
		c.measured = time.Now()
	}
}

// noteMeter moves the figure for the rest of the site only as far as the readings force it to. The meter and the devices
// are not read at one moment, and a response must not be taken for a burst of sun.
func (c *connection) noteMeter(site *unit.Watts) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if site != nil {
		c.latest = [...]unit.Watts{c.latest[1], *site}
	}
	c.recent[len(c.recent)-1].site = site
	copy(c.recent[:], c.recent[1:])
	around := c.draws()
	c.recent[len(c.recent)-1] = around
	for _, i := range c.recent {
		around.widen(i)
	}
	if middle := c.recent[meterLag-1].site; middle != nil {
		c.others = max(min(c.otherExport(), around.most-*middle), around.least-*middle, 0)
		c.absorbs = max(min(c.absorbs, *middle-around.least), *middle-around.most, 0)
		c.measured = time.Now()
	}
}

func (c *connection) metered() bool { return time.Since(c.measured) < siteReadingLife }

func (c *connection) otherExport() unit.Watts {
	if c.metered() {
		return c.others
	}
	return c.solar
}

// note takes what a device draws, has been asked to, and would if it were left alone.
func (t *tap) note(draw, asked, baseline unit.Watts) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.draw, t.asked, t.baseline = draw, asked, baseline
	t.recent[len(t.recent)-1].widen(t.draws())
}

// left returns what the rest of the site leaves of the limit. t.mu must be held.
func (t *tap) left() unit.Watts {
	var batteries unit.Watts
	for _, other := range t.taps {
		if !other.onlyHolds {
			batteries += other.battery
		}
	}
	room := t.limit - t.otherExport()
	left := room
	for _, other := range t.taps {
		switch {
		case other == t, other.battery == 0:
		case t.battery == 0, t.onlyHolds, other.onlyHolds:
			left -= max(-other.baseline, 0)
		default:
			left -= max(-other.baseline, room*other.battery/batteries)
		}
	}
	return left
}

// bound takes a device's state, and keeps what may be asked of it within the limit. It says why, if that leaves less.
// beside is [driver.State.Beside], which the site's meter sees too.
func (t *tap) bound(e *device.Equipment, baseline, setpoint, beside unit.Watts) (why string) {
	t.note(e.Draw+beside, baseline-setpoint+beside, baseline)
	t.mu.Lock()
	left := t.left()
	t.mu.Unlock()
	least := -left
	if t.battery == 0 && left < 0 {
		least = device.OffLimits
	}
	if least > e.Lasting {
		why = fmt.Sprintf("the site may %s only %d W", way(t.side), t.limit)
	}
	e.Least, e.Lasting = max(e.Least, least), max(e.Lasting, least)
	return why
}

// ExportStatus is what the owner is shown of the site's limit.
type ExportStatus struct {
	Limit unit.Watts `json:"limit_w"`
	// Others is what is kept for the rest of the site. Unless Metered, it is the most that its generators can give.
	Others  unit.Watts `json:"others_w"`
	Metered bool       `json:"metered"`
}

func (c *connection) status() *ExportStatus {
	c.mu.Lock()
	defer c.mu.Unlock()
	return &ExportStatus{c.limit, c.otherExport(), c.metered()}
}

// probeLimit is the site's limit for a probe. With no meter to show what the site's other batteries give, it asks them.
func (c Config) probeLimit(ctx context.Context, side plan.Side) (*ExportConfig, error) {
	limit := c.limit(side)
	if limit == nil || limit.Meter != nil {
		return limit, nil
	}
	for _, other := range c.otherBatteries {
		draw, err := other.readBattery(ctx)
		if err != nil {
			return nil, fmt.Errorf("the battery at %s shares the site's %s limit, and cannot be read: %w", other.Battery.URL, way(side), err)
		}
		limit.Solar = new(*limit.Solar + max(-side.Draw(draw), 0))
	}
	return limit, nil
}

func (h Hardware) readBattery(ctx context.Context) (unit.Watts, error) {
	battery, err := h.openInverter()
	if err != nil {
		return 0, err
	}
	s, err := battery.Read(ctx)
	return s.Draw, errors.Join(err, battery.Close())
}

// withinExport keeps a probe within the site's limit.
type withinExport struct {
	Equipment
	*ExportConfig
	meter *regmap.Meter
	held  bool
}

// openMeter returns the site's meter, or nil if it has none.
func openMeter(c *regmap.MeterConfig) *regmap.Meter {
	if c == nil {
		return nil
	}
	meter, _ := regmap.NewMeter(*c) // checked when it was loaded
	return meter
}

func (w *withinExport) Hold(ctx context.Context, draw unit.Watts, revert time.Duration) error {
	w.held = true
	return w.Equipment.Hold(ctx, draw, revert)
}

// Read adds the limit to the readings that the probe chooses its command by.
func (w *withinExport) Read(ctx context.Context) (driver.State, error) {
	s, err := w.Equipment.Read(ctx)
	if err != nil || w.held {
		return s, err
	}
	others := *w.Solar
	if w.meter != nil {
		site, err := w.meter.Draw()
		if err != nil {
			return s, fmt.Errorf("the site's meter: %w", err)
		}
		others = max(s.Draw-w.side.Draw(site), 0)
	}
	room := *w.Limit - others
	if room < 0 {
		return s, fmt.Errorf("the rest of the site may be %sing %d W, which is over its limit: probe %s, with %[1]s.meter set",
			way(w.side), others, [...]string{plan.Low: "after dark", plan.High: "when it draws less"}[w.side])
	}
	if s.MaxExport == nil || room < *s.MaxExport {
		s.MaxExport = &room
	}
	return s, nil
}
