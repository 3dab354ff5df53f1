//go:build !linux

package clock

import "prearm/protocol/unit"

var process = NewRuntime()

// Now reads the runtime's clock, which may stop during suspend. That will do
// for a demonstration; production runs on Linux.
func (System) Now() unit.Instant { return process.Now() }

// Boot returns nil: here the clock lasts only as long as the process.
func Boot() []byte { return nil }
