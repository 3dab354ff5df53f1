// Package iec104 is a controlled station of IEC 60870-5-104 that only gives measured values. It answers a general
// interrogation, sends each change by itself, and refuses every command.
package iec104

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"time"
)

const (
	startByte   = 0x68
	controlSize = 4
	maxFrame    = 253 // after the length
	headerSize  = 6   // of an ASDU: type, count, cause, originator and common address

	// The functions of an unnumbered frame, with its two marking bits.
	startAct, startCon = 0x07, 0x0b
	stopAct, stopCon   = 0x13, 0x23
	testAct, testCon   = 0x43, 0x83
)

// The types of ASDU.
const (
	shortFloat      = 13 // M_ME_NC_1
	shortFloatTimed = 36 // M_ME_TF_1
	interrogation   = 100
)

// The causes of transmission.
const (
	spontaneous    = 3
	activation     = 6
	confirmation   = 7
	termination    = 10
	interrogated   = 20 // also the qualifier that asks for the whole station
	unknownType    = 44
	unknownCause   = 45
	unknownStation = 46
	negative       = 0x40
)

const everyStation = 0xffff

var errFrame = errors.New("the control station sent something that is no frame of IEC 60870-5-104")

// readFrame returns the next frame's control field and ASDU.
func readFrame(r io.Reader) ([]byte, error) {
	var head [2]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return nil, err
	}
	if head[0] != startByte || head[1] < controlSize || head[1] > maxFrame {
		return nil, errFrame
	}
	frame := make([]byte, head[1])
	_, err := io.ReadFull(r, frame)
	return frame, err
}

// A Point is one measured value.
type Point struct {
	// Address is its information object address, below 2²⁴.
	Address uint32
	Value   float32
	Invalid bool
}

// measurements packs points into ASDUs. They have a time tag unless at is zero.
func measurements(station uint16, cause byte, points []Point, at time.Time) (asdus [][]byte) {
	kind, tag := byte(shortFloat), []byte(nil)
	if at = at.UTC(); !at.IsZero() {
		kind, tag = shortFloatTimed, binary.LittleEndian.AppendUint16(nil, uint16(at.UnixMilli()%60_000))
		tag = append(tag, byte(at.Minute()), byte(at.Hour()), byte(at.Day()), byte(at.Month()), byte(at.Year()%100))
	}
	for _, p := range points {
		object := binary.LittleEndian.AppendUint32(nil, p.Address)[:3]
		if object = append(binary.LittleEndian.AppendUint32(object, math.Float32bits(p.Value)), 0); p.Invalid {
			object[len(object)-1] = 0x80
		}
		object = append(object, tag...)
		if n := len(asdus); n == 0 || controlSize+len(asdus[n-1])+len(object) > maxFrame {
			asdus = append(asdus, binary.LittleEndian.AppendUint16([]byte{kind, 0, cause, 0}, station))
		}
		last := &asdus[len(asdus)-1]
		*last = append(*last, object...)
		(*last)[1]++
	}
	return asdus
}
