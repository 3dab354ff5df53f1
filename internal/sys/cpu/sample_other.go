//go:build !linux

package cpu

import "time"

// takeSample returns the zero sample: only Linux is measured.
func takeSample() sample { return sample{} }

func used() (_ time.Duration, known bool) { return 0, false }
