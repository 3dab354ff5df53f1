package fleet

import (
	"prearm/internal/core/settlement"
)

// FileEarnings puts the earnings of one cut in the group's history, so that they outlast its reports.
type FileEarnings struct {
	Packed settlement.PackedEarnings
}

// EarningsKey returns what the earnings with a checksum are filed under. Other deposits may share it.
func EarningsKey(sum settlement.EarningsSum) int64 { return Slip{Sum: sum[:]}.Key() }

func (s *State) fileEarnings(x *FileEarnings) {
	if len(x.Packed) > 0 {
		s.filing = Filing{[]int64{EarningsKey(x.Packed.Sum())}, x.Packed}
	}
}
