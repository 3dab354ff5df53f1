package settlement

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/unit"
	"prearm/protocol/wire"
)

// An Earning is the energy in one device's records.
type Earning struct {
	Device checkin.DeviceID
	Energy unit.Millijoules
}

// Earnings leave out the devices that have none. They are all that the month's end needs of a statement: journal/months-end.md.
type Earnings []Earning

// EarnsByRecords reports whether its stored records must say what each home gave, since format 1 kept no earnings.
func (r *Revision) EarnsByRecords() bool {
	return r.HasFiles() && r.Stored.Name == ""
}

// With appends those of some records.
func (e Earnings) With(records []Record) Earnings {
	for i := range records {
		if own := (Earning{records[i].ID, records[i].energy()}); own.Energy != 0 {
			e = append(e, own)
		}
	}
	return e
}

// Pack puts them in order of device, and encodes them in about 9 bytes each.
func (e Earnings) Pack() PackedEarnings {
	slices.SortFunc(e, func(a, b Earning) int { return cmp.Compare(a.Device, b.Device) })
	b, last := make([]byte, 0, 10*len(e)), checkin.DeviceID(0)
	for _, own := range e {
		b, last = wire.Int(wire.Uint(b, own.Device-last), own.Energy), own.Device
	}
	return b
}

// PackedEarnings are as from [Earnings.Pack].
type PackedEarnings []byte

// An EarningsSum begins their SHA-256. That of none is zero.
type EarningsSum [16]byte

// Sum returns their checksum.
func (p PackedEarnings) Sum() (sum EarningsSum) {
	if len(p) > 0 {
		hash := sha256.Sum256(p)
		copy(sum[:], hash[:])
	}
	return sum
}

// AppendPlus appends to sum each device's total in p and in others. All three are in order of device.
func (p PackedEarnings) AppendPlus(sum, others Earnings) (Earnings, error) {
	r := wire.NewReader(p)
	for id := checkin.DeviceID(0); r.More(); {
		id += checkin.DeviceID(r.Uint())
		own := Earning{id, unit.Millijoules(r.Int())}
		for ; len(others) > 0 && others[0].Device <= id; others = others[1:] {
			if others[0].Device == id {
				own.Energy += others[0].Energy
			} else {
				sum = append(sum, others[0])
			}
		}
		sum = append(sum, own)
	}
	return append(sum, others...), r.End()
}
