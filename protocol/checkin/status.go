package checkin

import (
	"strings"
	"time"
	"unicode"

	"prearm/protocol/wire"
)

// A Status is what a request says only for the operator to see. No plan and no payment depends on it.
type Status struct {
	// Reason is why the device offers nothing, or zero.
	Reason Reason
	// Program names the device's software and its version, as in "maker/1.2". It is left out unless [ValidProgram] accepts it.
	Program string
	// SensorLag, unless zero, is how far its readings of frequency are behind the grid, up to [MaxSensorLag]. It goes with Program.
	SensorLag time.Duration
}

// A Reason is why a device offers nothing.
type Reason uint8

// The reasons. One that a reader does not know is read as zero.
const (
	// OptedOut is the owner's choice.
	OptedOut Reason = iota + 1
	// Empty is a battery at its reserve, or a tank near its minimum temperature.
	Empty
	// Idle is a load that draws nothing, and so has nothing to shed.
	Idle
	// Needed is a car that needs its time to charge before it leaves.
	Needed
	// EquipmentFault is equipment that does not answer, is too slow, or refuses commands.
	EquipmentFault
	// NoReadings is a frequency sensor that is silent or late.
	NoReadings
	// ExportLimit is a site or an inverter that may export no more.
	ExportLimit
	// Controlled is equipment that something else commands, or that its owner has taken back.
	Controlled
	// Settling is equipment that is sound, and is not offered until it has come to rest or been tried.
	Settling

	MaxReason = Settling
)

const (
	optionReason  optionTag = 48
	optionSensor  optionTag = 49
	optionProgram optionTag = 50
)

const maxProgram = 64

// MaxSensorLag is the longest [Status.SensorLag].
const MaxSensorLag = 10 * time.Second

// ValidProgram reports whether name has 1 to 64 printable ASCII characters and no space, and starts with a letter.
func ValidProgram(name string) bool {
	return name != "" && len(name) <= maxProgram && unicode.IsLetter(rune(name[0])) &&
		!strings.ContainsFunc(name, func(c rune) bool { return c <= ' ' || c > '~' })
}

func (s *Status) appendOptions(b []byte) []byte {
	if s.Reason != 0 && s.Reason <= MaxReason {
		b = appendOption(b, optionReason, []byte{byte(s.Reason)})
	}
	if s.SensorLag >= time.Millisecond {
		b = appendOption(b, optionSensor, wire.Millis(make([]byte, 0, 4), min(s.SensorLag, MaxSensorLag)))
	}
	if ValidProgram(s.Program) {
		b = appendOption(b, optionProgram, wire.Bytes(nil, s.Program))
	}
	return b
}

// readOption skips an option that is not a Status's.
func (s *Status) readOption(tag optionTag, value *wire.Reader) {
	switch tag {
	case optionReason:
		if reason := value.Uint(); reason <= uint64(MaxReason) {
			s.Reason = Reason(reason)
		}
	case optionSensor:
		s.SensorLag = min(value.Millis(), MaxSensorLag)
	case optionProgram:
		if name := string(value.Bytes()); ValidProgram(name) {
			s.Program = name
		}
	default:
	}
}
