package regmap

import (
	"slices"

	"prearm/internal/agent/driver/modbus"
	"prearm/internal/agent/driver/setpoint"
)

// KeepSettingsIn is [setpoint.Settings.KeepIn].
func (b *Battery) KeepSettingsIn(file string) { b.settings.KeepIn(file) }

// overwritten returns the registers that a command writes, request by request, but for the one that switches it on. They are blank.
func (m Map) overwritten() (all []setpoint.Setting) {
	var taken []Write
	for _, w := range slices.Concat(m.Hold, m.HoldCharging) {
		if w.sameAs(*m.Held) || slices.ContainsFunc(taken, func(t Write) bool { return t.sameAs(w.Register) }) {
			continue
		}
		if len(taken) == 0 || !w.joins(taken[len(taken)-1]) {
			all = append(all, setpoint.Setting{Model: w.Model, At: w.At})
		}
		last := &all[len(all)-1]
		last.Words, taken = append(last.Words, make([]uint16, w.format().words)...), append(taken, w)
	}
	return all
}

// readSettings leaves out those that can only be written.
func (b *Battery) readSettings(v *view) (found []setpoint.Setting, err error) {
	for _, s := range b.Map.overwritten() {
		block := v.fetchSpan(Register{Model: s.Model, At: s.At}, int(s.At), int(s.At)+len(s.Words))
		if modbus.NoSuchRegister(v.err) {
			v.err = nil
		} else if v.err == nil {
			copy(s.Words, block.words[int(s.At)-block.at:])
			found = append(found, s)
		}
	}
	return found, v.err
}

func (b *Battery) putBack(v *view, s setpoint.Shown) {
	if v.err != nil {
		return
	}
	b.settings.PutBack(&b.hold, s, func(s setpoint.Setting) error {
		model := v.model(Register{Model: s.Model, At: s.At})
		if v.err != nil {
			return v.err
		}
		return v.link.Write(model.At+s.At, s.Words...)
	})
}

// Close puts back any settings, and hangs up.
func (b *Battery) Close() error {
	b.settings.Finish(&b.hold, func() error {
		return b.look(func(v *view) error {
			b.putBack(v, b.shown(v))
			return nil
		})
	})
	return b.link.Close()
}
