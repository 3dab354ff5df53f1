package modbus

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"prearm/internal/agent/driver"
	"prearm/protocol/field"
	"prearm/protocol/unit"
)

// MeterConfig says where a meter keeps the frequency.
type MeterConfig struct {
	Address `yaml:",inline"`
	// Register counts from 0, and Table is input or holding.
	Register uint16 `yaml:"register"`
	Table    string `yaml:"table"`
	// Format is float32, uint32 or uint16. The high word comes first, but not in float32_swapped and uint32_swapped.
	Format string `yaml:"format"`
	// Scale turns the value into hertz; 1 if left out.
	Scale float64 `yaml:"scale"`
}

type format struct {
	registers uint16
	value     func([]uint16) float64
}

var formats = map[string]format{
	"uint16":  {1, func(r []uint16) float64 { return float64(r[0]) }},
	"uint32":  {2, func(r []uint16) float64 { return float64(Uint32(r)) }},
	"float32": {2, func(r []uint16) float64 { return float64(math.Float32frombits(Uint32(r))) }},

	"uint32_swapped":  {2, func(r []uint16) float64 { return float64(swapped(r)) }},
	"float32_swapped": {2, func(r []uint16) float64 { return float64(math.Float32frombits(swapped(r))) }},
}

func swapped(r []uint16) uint32 { return bits.RotateLeft32(Uint32(r), 16) }

// Uint32 joins two registers, the high word first.
func Uint32(r []uint16) uint32 { return uint32(r[0])<<16 | uint32(r[1]) }

// A Meter polls one register for the frequency.
type Meter struct {
	link     *Link
	pace     driver.Pace
	table    Table
	register uint16
	format   format
	scale    float64
}

// NewMeter checks c, but does not connect.
func NewMeter(c MeterConfig) (*Meter, error) {
	table, ok := map[string]Table{"input": Input, "holding": Holding}[c.Table]
	if !ok {
		return nil, field.Errorf("table", "table %q: use input or holding", c.Table)
	}
	format, ok := formats[c.Format]
	if !ok {
		return nil, field.Errorf("format", "format %q: use float32, uint32 or uint16, or with the low word first float32_swapped or uint32_swapped", c.Format)
	}
	link, err := NewLink(c.Address)
	if err != nil {
		return nil, err
	}
	return &Meter{link: link, table: table, register: c.Register, format: format, scale: cmp.Or(c.Scale, 1)}, nil
}

// Frequency waits for the next poll and returns its reading.
func (m *Meter) Frequency(ctx context.Context) (unit.Millihertz, error) {
	if err := m.pace.Wait(ctx); err != nil {
		return 0, err
	}
	return m.Poll()
}

// Poll returns the latest measurement at once.
func (m *Meter) Poll() (unit.Millihertz, error) {
	registers, err := m.link.Read(m.table, m.register, m.format.registers)
	if err != nil {
		return 0, err
	}
	f, err := driver.Frequency(m.format.value(registers) * m.scale)
	if err != nil {
		slices.Reverse(registers)
		if other, wild := driver.Frequency(m.format.value(registers) * m.scale); wild == nil {
			return 0, fmt.Errorf("the meter reads %v only with its words in the other order: add _swapped to its format, or take that off", other)
		}
	}
	return f, err
}

// Close hangs up.
func (m *Meter) Close() error { return m.link.Close() }
