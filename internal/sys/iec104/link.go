package iec104

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"time"
)

// The standard's default parameters. Every frame is acknowledged at once, which is within its w and t2.
const (
	window     = 12               // k: frames that may be unacknowledged
	ackTimeout = 15 * time.Second // t1
	idleTest   = 20 * time.Second // t3

	pollInterval = 100 * time.Millisecond
	// maxWaiting bounds the ASDUs that wait for the window. A control station that asks for more is cut off.
	maxWaiting = 4096
)

// A link is one connection. Its sequence numbers are kept as they are sent: doubled, so that they wrap at 2¹⁵.
type link struct {
	station *Station
	conn    net.Conn

	started, stopping bool
	sent, received    uint16
	owesAck           bool
	// unacknowledged has the time of each frame in the window, oldest first.
	unacknowledged []time.Time
	heard, tested  time.Time
	waiting        [][]byte
	told           []Point
	out            []byte
}

func (l *link) run(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	context.AfterFunc(ctx, func() { l.conn.Close() })
	frames := make(chan []byte)
	go func() {
		for ctx.Err() == nil {
			frame, err := readFrame(l.conn)
			if err != nil {
				fail(err)
				return
			}
			select {
			case frames <- frame:
			case <-ctx.Done():
			}
		}
	}()
	l.heard = time.Now()
	for tick := time.Tick(pollInterval); ; {
		var err error
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case frame := <-frames:
			err = l.take(frame)
		case <-tick:
			err = l.checkTimers()
		}
		if err == nil {
			err = l.flush()
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) take(frame []byte) error {
	l.heard = time.Now()
	first, second := binary.LittleEndian.Uint16(frame), binary.LittleEndian.Uint16(frame[2:])
	if first&3 == 3 {
		return l.control(frame[0])
	}
	open := int(l.sent-second) / 2
	if open > len(l.unacknowledged) || first&1 == 0 && first != l.received {
		return errors.New("the control station's sequence numbers are out of order")
	}
	if l.unacknowledged = l.unacknowledged[len(l.unacknowledged)-open:]; first&1 == 1 {
		return nil
	}
	if !l.started || len(frame) < controlSize+headerSize || len(l.waiting) > maxWaiting {
		return errors.New("the control station sent a request before starting data transfer, or one that is cut short, or too many")
	}
	l.received, l.owesAck = l.received+2, true
	l.answer(frame[controlSize:])
	return nil
}

func (l *link) control(function byte) error {
	switch function {
	case startAct:
		l.started, l.stopping = true, false
		l.put(startCon, 0, nil)
	case stopAct:
		l.started, l.stopping, l.waiting = false, true, nil
	case testAct:
		l.put(testCon, 0, nil)
	case testCon:
		l.tested = time.Time{}
	default:
		return errFrame
	}
	return nil
}

func (l *link) answer(asdu []byte) {
	mirror := func(cause byte) {
		mirrored := slices.Clone(asdu)
		mirrored[2] = asdu[2]&0x80 | cause // with its test bit
		l.waiting = append(l.waiting, mirrored)
	}
	switch to := binary.LittleEndian.Uint16(asdu[4:]); {
	case to != l.station.Address && to != everyStation:
		mirror(negative | unknownStation)
	case asdu[0] != interrogation:
		mirror(negative | unknownType)
	case asdu[2]&0x3f != activation:
		mirror(negative | unknownCause)
	case asdu[len(asdu)-1] != interrogated:
		mirror(negative | confirmation) // there are no groups
	default:
		binary.LittleEndian.PutUint16(asdu[4:], l.station.Address)
		l.told = l.station.latest.Load().points
		mirror(confirmation)
		l.waiting = append(l.waiting, measurements(l.station.Address, interrogated, l.told, time.Time{})...)
		mirror(termination)
	}
}

func (l *link) checkTimers() error {
	if len(l.unacknowledged) > 0 && time.Since(l.unacknowledged[0]) > ackTimeout || !l.tested.IsZero() && time.Since(l.tested) > ackTimeout {
		return errors.New("the control station has stopped acknowledging")
	}
	if l.tested.IsZero() && time.Since(l.heard) > idleTest {
		l.tested = time.Now()
		l.put(testAct, 0, nil)
	}
	return nil
}

func (l *link) queueChanges() {
	latest := l.station.latest.Load()
	var changed []Point
	for i, p := range latest.points {
		if i >= len(l.told) || l.told[i] != p {
			changed = append(changed, p)
		}
	}
	l.told, l.waiting = latest.points, measurements(l.station.Address, spontaneous, changed, latest.at)
}

// flush sends all that the window has room for.
func (l *link) flush() error {
	if l.started && len(l.waiting) == 0 {
		l.queueChanges()
	}
	for ; len(l.waiting) > 0 && len(l.unacknowledged) < window; l.waiting = l.waiting[1:] {
		l.put(l.sent, l.received, l.waiting[0])
		l.sent, l.owesAck, l.unacknowledged = l.sent+2, false, append(l.unacknowledged, time.Now())
	}
	if l.owesAck {
		l.put(1, l.received, nil)
		l.owesAck = false
	}
	if l.stopping && len(l.unacknowledged) == 0 {
		l.put(stopCon, 0, nil)
		l.stopping, l.told = false, nil
	}
	if len(l.out) == 0 {
		return nil
	}
	_ = l.conn.SetWriteDeadline(time.Now().Add(ackTimeout)) // if the connection is closed, the write says so
	_, err := l.conn.Write(l.out)
	l.out = l.out[:0]
	return err
}

func (l *link) put(first, second uint16, asdu []byte) {
	l.out = binary.LittleEndian.AppendUint16(append(l.out, startByte, byte(controlSize+len(asdu))), first)
	l.out = append(binary.LittleEndian.AppendUint16(l.out, second), asdu...)
}
