package regmap

import (
	"errors"

	"prearm/internal/agent/driver/modbus"
	"prearm/protocol/unit"
)

// MeterConfig says where a meter keeps the power that a whole site takes from the grid.
type MeterConfig struct {
	modbus.Address `yaml:",inline"`
	// Draw is the sum of these.
	Draw []Register `yaml:"draw_w"`
}

// A Meter reads that power.
type Meter struct {
	server
	draw []Register
}

// NewMeter checks c, but does not connect.
func NewMeter(c MeterConfig) (*Meter, error) {
	if len(c.Draw) == 0 {
		return nil, errors.New("list the registers of its power under draw_w")
	}
	link, err := modbus.NewLink(c.Address)
	for _, r := range c.Draw {
		err = errors.Join(err, r.check())
	}
	return &Meter{server{link: link}, c.Draw}, err
}

// Draw returns the power now; negative is export.
func (m *Meter) Draw() (draw unit.Watts, err error) {
	err = m.look(func(v *view) error {
		draw = watts(v.sum(m.draw))
		return nil
	})
	return draw, err
}
