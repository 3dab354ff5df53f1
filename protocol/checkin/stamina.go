package checkin

import (
	"time"

	"prearm/protocol/wire"
)

const optionStamina optionTag = 20 // of a request

// LongSustains are the sustain times that a [Stamina] speaks of: the presets' 20 and 31 minutes, an hour, and the longest.
var LongSustains = [...]time.Duration{20 * time.Minute, 31 * time.Minute, time.Hour, 4 * time.Hour}

// A Stamina says how much of a request's offer would be left under a longer sustain time. No plan depends on it.
type Stamina struct {
	Given bool
	// Percent of the offer would last for each of [LongSustains].
	Percent [len(LongSustains)]uint8
}

func (s *Stamina) appendOption(b []byte) []byte {
	if !s.Given {
		return b
	}
	return appendOption(b, optionStamina, s.Percent[:]) // each is under 128, and so is a uint of one byte
}

func readStamina(r *wire.Reader) Stamina {
	s := Stamina{Given: true}
	for i := range s.Percent {
		s.Percent[i] = uint8(r.UpTo(100))
	}
	return s
}
