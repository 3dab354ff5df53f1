package regmap

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"prearm/internal/agent/driver/modbus"
)

// A Register is where a quantity is, and how it is written down. The quantity is the raw number
// less Zero, times Scale.
type Register struct {
	// At counts from 0. With Model it counts from the start of the first of those SunSpec models that the inverter has.
	At    uint16   `yaml:"at"`
	Model []uint16 `yaml:"model"`
	// Input says that it is an input register, and not a holding one.
	Input bool `yaml:"input"`
	// Format is uint16 unless set. The high word comes first unless LowWordFirst.
	Format       string `yaml:"format"`
	LowWordFirst bool   `yaml:"low_word_first"`

	Zero  float64 `yaml:"zero"`
	Scale float64 `yaml:"scale"` // 1 unless set
	// Exponent is the place, counted as At is, of a power of ten that Scale is multiplied by.
	Exponent *uint16 `yaml:"exponent_at"`
	// PercentOf says that the register holds a percentage of another's quantity.
	PercentOf *Register `yaml:"percent_of"`
	// Times is another, by whose quantity this one is multiplied, as a current is by a voltage. If that is zero, neither is implemented.
	Times *Register `yaml:"times"`
	// Or is read in its place, if the inverter has none of its models.
	Or *Register `yaml:"or"`
}

// A format is a way to write a number in one or two registers.
type format struct {
	words           uint16
	lowest, highest float64
}

// The ranges leave out the values that by custom mean "not implemented" or "not measured".
var formats = map[string]format{
	"uint16":  {1, 0, math.MaxUint16 - 1},
	"int16":   {1, math.MinInt16 + 1, math.MaxInt16 - 1},
	"uint32":  {2, 0, math.MaxUint32 - 1},
	"int32":   {2, math.MinInt32 + 1, math.MaxInt32 - 1},
	"float32": {2, -1e9, 1e9},
}

func (r Register) format() format { return formats[cmp.Or(r.Format, "uint16")] }

// span returns the registers that hold it and its scale factor.
func (r Register) span() (first, end int) {
	first, end = int(r.At), int(r.At)+int(r.format().words)
	if r.Exponent != nil {
		first, end = min(first, int(*r.Exponent)), max(end, int(*r.Exponent)+1)
	}
	return first, end
}

func (r Register) check() error {
	switch first, end := r.span(); {
	case end-first > maxRequest:
		return fmt.Errorf("register %d: its scale factor is too far away to be read with it", r.At)
	case r.format().words == 0:
		return fmt.Errorf("register %d: format %q: use uint16, int16, uint32, int32 or float32", r.At, r.Format)
	case r.Or != nil && len(r.Model) == 0:
		return fmt.Errorf("register %d: or is only for a register that names a model", r.At)
	}
	var err error
	for _, other := range []*Register{r.PercentOf, r.Times, r.Or} {
		if other != nil {
			err = cmp.Or(err, other.check())
		}
	}
	return err
}

func (r Register) sameAs(other Register) bool {
	return r.At == other.At && r.Input == other.Input && slices.Equal(r.Model, other.Model)
}

func (r Register) table() modbus.Table {
	if r.Input {
		return modbus.Input
	}
	return modbus.Holding
}

// inRange refuses a raw number that the register cannot hold. A setpoint that wrapped round would change its sign.
func (r Register) inRange(raw float64) error {
	if f := r.format(); !(f.lowest <= raw && raw <= f.highest) {
		return absent{fmt.Errorf("register %d: %v is not a usable value: check the map against the inverter's manual", r.At, raw)}
	}
	return nil
}

func (r Register) decode(words []uint16) (raw float64, err error) {
	if r.LowWordFirst {
		slices.Reverse(words)
	}
	switch r.Format {
	case "int16":
		raw = float64(int16(words[0]))
	case "uint32":
		raw = float64(modbus.Uint32(words))
	case "int32":
		raw = float64(int32(modbus.Uint32(words)))
	case "float32":
		raw = float64(math.Float32frombits(modbus.Uint32(words)))
	default:
		raw = float64(words[0])
	}
	return raw, r.inRange(raw)
}

func (r Register) encode(raw float64) ([]uint16, error) {
	if err := r.inRange(raw); err != nil {
		return nil, err
	}
	bits := uint32(int64(math.Round(raw)))
	if r.Format == "float32" {
		bits = math.Float32bits(float32(raw))
	}
	words := []uint16{uint16(bits >> 16), uint16(bits)}[2-r.format().words:]
	if r.LowWordFirst {
		slices.Reverse(words)
	}
	return words, nil
}
