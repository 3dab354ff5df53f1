package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"prearm/internal/agent/driver"
	"prearm/protocol/field"
	"prearm/protocol/unit"
)

// Each returns a whole file's worth of settings for each of the agent's devices.
func (c Config) Each() []Config {
	if len(c.Devices) == 0 {
		return withDown([]Config{c})
	}
	each := slices.Clone(c.Devices)
	for i := range each {
		d := &each[i]
		d.State, d.sitesFolder = cmp.Or(d.State, filepath.Join(c.State, d.Label())), folder(c.State)
		d.FixedGateways, d.Frequency, d.Export, d.Import = c.FixedGateways, c.Frequency, c.Export, c.Import
		d.Meter, d.MQTT = c.Meter, c.MQTT
		if first := c.sensorDevice(); !c.hasSensor() && i != first && c.Devices[first].Battery != nil {
			d.Frequency.Inverter = &c.Devices[first].Hardware
		}
		for j, other := range c.Devices {
			if j != i && other.Battery != nil {
				d.otherBatteries = append(d.otherBatteries, other.Hardware)
			}
		}
	}
	return withDown(each)
}

// Label returns what a device goes by in a file with several: the name of its credential's file.
func (c Config) Label() string {
	return strings.TrimSuffix(filepath.Base(c.Credential), filepath.Ext(c.Credential))
}

// sensorDevice returns the place of the device that opens the sensor for all: the first battery, if there is one.
func (c Config) sensorDevice() int {
	return max(0, slices.IndexFunc(c.Devices, func(d Config) bool { return d.Battery != nil }))
}

// blame adds the device to an error, if the file has several.
func (c Config) blame(d Config, err error) error {
	if err == nil || len(c.Devices) == 0 {
		return err
	}
	i := slices.IndexFunc(c.Devices, func(own Config) bool { return own.Credential == d.Credential })
	return field.Item("devices", i, fmt.Errorf("device %s: %w", d.Label(), err))
}

// checkDevices refuses a key that is on the wrong side of devices, where it would be ignored.
func (c Config) checkDevices() error {
	if len(c.Devices) == 0 {
		return nil
	}
	if c.Credential+c.Key+c.Profile != "" || c.Hardware != (Hardware{Frequency: c.Frequency}) || c.Owner != (Limits{}) || c.Down != nil {
		return errors.New("with devices, put each credential, key, piece of equipment and owner under its device, and give no profile")
	}
	each := c.Each()
	for i, d := range c.Devices {
		switch {
		case d.Credential == "":
			return field.Item("devices", i, fmt.Errorf("device %d has no credential", i+1))
		case d.hasSensor() || d.Page != (PageConfig{}) || d.Export != nil || d.Import != nil || d.Meter != nil || d.MQTT != nil || d.SelfConsumption || d.FixedGateways || d.Devices != nil || d.Profile != "":
			return c.blame(d, errors.New("a device has only a credential, a key, a state, its equipment and an owner: move the rest out of devices"))
		case slices.ContainsFunc(each[:i], func(earlier Config) bool { return filepath.Clean(earlier.State) == filepath.Clean(each[i].State) }):
			return c.blame(d, errors.New("it would share a state folder with another: give it a state of its own"))
		}
	}
	return nil
}

// A sensorFeed is one device's copy of the site's sensor. It has the newest reading only.
type sensorFeed chan sensorResult

type sensorResult struct {
	f   unit.Millihertz
	err error
}

func (feed sensorFeed) Frequency(ctx context.Context) (unit.Millihertz, error) {
	select {
	case r := <-feed:
		return r.f, r.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (sensorFeed) Close() error { return nil }

// shareSensor gives each reading to all of the feeds, until ctx ends. A serial line, or many an inverter, takes only one reader.
func shareSensor(ctx context.Context, sensor Sensor, feeds []sensorFeed) {
	driver.Watch(ctx, sensor.Frequency, func(f unit.Millihertz, err error) {
		for _, feed := range feeds {
			replace(feed, sensorResult{f, err})
		}
	})
}
