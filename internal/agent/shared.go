package agent

import (
	"cmp"
	"fmt"
	"net"
	"strings"

	"prearm/internal/agent/driver/modbus"
	"prearm/protocol/field"
)

// Devices may share a Modbus connection, a serial line or a chargers' port. This file refuses what they cannot share.

// checkShared is for a whole file.
func (c Config) checkShared() error {
	devices := c.Devices
	if len(devices) == 0 {
		devices = []Config{c}
	}
	for i, d := range devices {
		for _, earlier := range devices[:i] {
			if err := d.clash(earlier); err != nil {
				return c.blame(d, err)
			}
		}
		if page := cmp.Or(c.Page.Listen, defaultListen); d.Charger != nil && overlap(d.Charger.Port(), page) {
			return c.blame(d, field.Errorf("ev_charger", "ev_charger.listen is also the page's, %s: give one of them another port", page))
		}
	}
	units := c.units(devices)
	for i, a := range units {
		for _, b := range units[:i] {
			if a.Clashes(b) {
				return fmt.Errorf("%s is given with two speeds or parities: all units on a serial line must have the same", a.URL)
			}
		}
		if lines := c.Frequency.Lines; lines != nil && (modbus.Address{URL: "rtu://" + lines.Path}).Line() == a.Line() {
			return field.Errorf("frequency", "frequency.lines has the serial port of %s: give each its own", a.URL)
		}
	}
	return nil
}

// units lists the site's Modbus servers.
func (c Config) units(devices []Config) (all []modbus.Address) {
	for _, d := range devices {
		if d.Battery != nil {
			all = append(all, *d.Battery)
		}
	}
	if c.Frequency.Modbus != nil {
		all = append(all, c.Frequency.Modbus.Address)
	}
	if meter := c.siteMeter(); meter != nil {
		all = append(all, meter.Address)
	}
	return all
}

// clash says why two devices cannot both be served. One piece of equipment under two names would be sold twice (promise 2).
func (c Config) clash(other Config) error {
	switch a, b := c.Hardware, other.Hardware; {
	case a.Battery != nil && b.Battery != nil && a.Battery.Line() == b.Battery.Line() && a.Battery.ID() == b.Battery.ID():
		return field.Errorf("battery", "it has the inverter of %s: give each battery its own url or unit", other.Label())
	case a.Heater != nil && b.Heater != nil && strings.EqualFold(a.Heater.URL, b.Heater.URL) && a.Heater.Switch == b.Heater.Switch:
		return field.Errorf("water_heater", "it has the relay of %s: give each heater its own url or switch", other.Label())
	case a.Charger == nil || b.Charger == nil || !overlap(a.Charger.Port(), b.Charger.Port()):
	case a.Charger.Port() != b.Charger.Port():
		return field.Errorf("ev_charger", "it shares a port with %s: give both the same listen", other.Label())
	case a.Charger.Identity == b.Charger.Identity:
		return field.Errorf("ev_charger", "it has the port and the identity of %s: give each charger its own identity, and of a charger with two connectors enrol only one", other.Label())
	}
	return nil
}

// overlap reports whether two addresses could not both be listened on.
func overlap(a, b string) bool {
	hostA, portA, _ := net.SplitHostPort(a)
	hostB, portB, _ := net.SplitHostPort(b)
	every := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	return portA == portB && portA != "0" && (hostA == hostB || every(hostA) || every(hostB))
}
