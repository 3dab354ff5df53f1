package regmap

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"prearm/internal/agent/driver/modbus"
	"prearm/internal/agent/driver/sunspec"
)

// maxRequest is the most registers that one Modbus request can read.
const maxRequest = 125

// A view is one look at an inverter. It reads a SunSpec model once, and any value in the same request as its scale factor.
type view struct {
	*server
	blocks []block
	// err is the first error, after which nothing is read.
	err error
}

// An absent error says that the inverter answered, but does not implement a register.
type absent struct{ error }

// A block is the registers of one request.
type block struct {
	input bool
	at    int
	words []uint16
}

// look calls use with a new view. After any error it forgets where the models are: an inverter that went away may come
// back with new firmware, and a setpoint must not land in another register.
func (s *server) look(use func(*view) error) error {
	v := view{server: s}
	err := use(&v)
	if err = cmp.Or(v.err, err); err != nil {
		s.models.Store(nil)
	}
	return err
}

// model returns where the register's SunSpec model is, or zero if it names none.
func (v *view) model(r Register) sunspec.Span {
	if len(r.Model) == 0 || v.err != nil {
		return sunspec.Span{}
	}
	models := v.models.Load()
	if models == nil {
		models = new(map[uint16]sunspec.Span)
		if *models, v.err = sunspec.Walk(v.link); v.err != nil {
			return sunspec.Span{}
		}
		v.models.Store(models)
	}
	_, end := r.span()
	for _, id := range r.Model {
		if model, ok := (*models)[id]; ok && end <= int(model.Length)+2 {
			return model
		}
	}
	v.err = absent{fmt.Errorf("the inverter has no SunSpec model %v that reaches offset %d: it needs another map", r.Model, end-1)}
	return sunspec.Span{}
}

// fetch returns a block that has a register and its scale factor. Its at counts as the register's does.
func (v *view) fetch(r Register) block {
	first, end := r.span()
	return v.fetchSpan(r, first, end)
}

// fetchSpan is fetch, for any of the registers in r's table and model.
func (v *view) fetchSpan(r Register, first, end int) block {
	model := v.model(r)
	base := int(model.At)
	for _, b := range v.blocks {
		if b.at -= base; b.input == r.Input && b.at <= first && end <= b.at+len(b.words) {
			return b
		}
	}
	if model.Length > 0 && model.Length <= maxRequest-2 {
		first, end = 0, int(model.Length)+2
	}
	var words []uint16
	if v.err == nil {
		words, v.err = v.link.Read(r.table(), uint16(base+first), uint16(end-first))
	}
	if v.err == nil && model.Length > 0 && first == 0 && len(words) > 1 && words[1] != model.Length {
		v.err = fmt.Errorf("the answer for SunSpec model %v is blank, or another's", r.Model)
	}
	if v.err == nil {
		v.blocks = append(v.blocks, block{r.Input, base + first, words})
	}
	return block{r.Input, first, words}
}

func (v *view) raw(b block, r Register) (raw float64) {
	if v.err == nil {
		raw, v.err = r.decode(slices.Clone(b.words[int(r.At)-b.at:][:r.format().words]))
	}
	return raw
}

// step returns what one of a register's raw units is worth.
func (v *view) step(r Register) float64 {
	step := cmp.Or(r.Scale, 1)
	if r.Exponent != nil {
		exponent := v.raw(v.fetch(r), Register{At: *r.Exponent, Format: "int16"})
		if math.Abs(exponent) > 10 {
			v.err = absent{fmt.Errorf("register %d: %v is not a scale factor", *r.Exponent, exponent)}
		}
		step *= math.Pow10(int(exponent))
	}
	if r.PercentOf != nil {
		step *= v.read(*r.PercentOf) / 100
	}
	if r.Times != nil {
		factor := v.read(*r.Times)
		if v.err == nil && factor <= 0 {
			v.err = absent{fmt.Errorf("register %d is blank", r.Times.At)}
		}
		step *= factor
	}
	return step
}

// gather fetches plain registers that are near each other in one request, and reports whether the inverter allows that.
func (v *view) gather(registers []Register) bool {
	const widest = 64
	registers = slices.DeleteFunc(slices.Clone(registers), func(r Register) bool { return len(r.Model) > 0 || r.Input })
	slices.SortFunc(registers, func(a, b Register) int { return cmp.Compare(a.At, b.At) })
	for len(registers) > 0 && v.err == nil {
		first, end := registers[0].span()
		n := 1
		for ; n < len(registers) && int(registers[n].At) < first+widest; n++ {
			_, last := registers[n].span()
			end = max(end, last)
		}
		if n > 1 {
			if v.fetchSpan(registers[0], first, end); modbus.Declined(v.err) {
				v.err = nil
				return false
			}
		}
		registers = registers[n:]
	}
	return true
}

func (v *view) read(r Register) float64 {
	if r.Or != nil && v.err == nil {
		if v.model(r); errors.As(v.err, new(absent)) {
			v.err = nil
			return v.read(*r.Or)
		}
	}
	return (v.raw(v.fetch(r), r) - r.Zero) * v.step(r)
}

// readOr reads a register that the inverter need not have.
func (v *view) readOr(r Register, otherwise float64) float64 {
	if v.err != nil {
		return otherwise
	}
	x := v.read(r)
	if errors.As(v.err, new(absent)) || modbus.NoSuchRegister(v.err) {
		x, v.err = otherwise, nil
	}
	return x
}

// least returns the least of those registers that the inverter has, or infinity.
func (v *view) least(registers ...Register) float64 {
	least := math.Inf(1)
	for _, r := range registers {
		least = min(least, v.readOr(r, least))
	}
	return least
}

func (v *view) sum(registers []Register) (sum float64) {
	for _, r := range registers {
		sum += v.read(r)
	}
	return sum
}

// words returns what the registers of some writes hold now, or nil if the inverter does not show that.
func (v *view) words(writes []Write) (words []uint16) {
	aside := *v // a hand-back must not fail for this
	for _, w := range writes {
		b := aside.fetch(w.Register)
		if aside.err != nil {
			return nil
		}
		words = append(words, b.words[int(w.At)-b.at:][:w.format().words]...)
	}
	return words
}

func (v *view) encode(w Write, quantities map[Quantity]float64) ([]uint16, error) {
	quantity := quantities[w.Set]
	if w.Value != nil {
		quantity = *w.Value
	}
	if w.PercentOf != nil { // that may have fallen since it was last read
		whole := math.Abs(v.read(*w.PercentOf))
		quantity = min(max(quantity, -whole), whole)
	}
	return w.encode(quantity/v.step(w.Register) + w.Zero)
}

// write works out every register before it writes any, and stops at the first error.
func (v *view) write(writes []Write, quantities map[Quantity]float64) error {
	var requests []block
	for i, w := range writes {
		at := int(v.model(w.Register).At) + int(w.At)
		words, err := v.encode(w, quantities)
		if err := cmp.Or(v.err, err); err != nil {
			return err
		}
		if n := len(requests) - 1; i > 0 && w.joins(writes[i-1]) {
			requests[n].words = append(requests[n].words, words...)
		} else {
			requests = append(requests, block{at: at, words: words})
		}
	}
	for _, r := range requests {
		if err := v.link.Write(uint16(r.at), r.words...); err != nil {
			return err
		}
	}
	return nil
}
