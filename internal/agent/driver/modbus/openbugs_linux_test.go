package modbus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"prearm/internal/sys/known"
)

// rtuAnswer says that a register holds its own address.
func rtuAnswer(request []byte) []byte {
	frame, sum := []byte{request[0], request[1], 2, request[2], request[3]}, uint16(0xffff)
	for _, b := range frame {
		sum ^= uint16(b)
		for range 8 {
			sum = sum>>1 ^ 0xa001*(sum&1)
		}
	}
	return binary.LittleEndian.AppendUint16(frame, sum)
}

// serveOneLateAnswer starts a serial converter that answers in order. Its first answer comes only with its second.
func serveOneLateAnswer(t *testing.T) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		var owed []byte
		requests := 0
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			for request := make([]byte, 8); err == nil; {
				if _, err = io.ReadFull(conn, request); err != nil {
					break
				}
				owed = append(owed, rtuAnswer(request)...)
				if requests++; requests > 1 {
					_, err = conn.Write(owed)
					owed = nil
				}
			}
			conn.Close()
		}
	}()
	return "rtuovertcp://" + listener.Addr().String()
}

// Promise 7. An RTU answer does not name its request.
func TestOneLateAnswerOnASerialLineShiftsNoLaterOne(t *testing.T) {
	link, _ := NewLink(Address{URL: serveOneLateAnswer(t)})
	defer link.Close()
	for address := range uint16(6) {
		if r, err := link.Read(Input, address, 1); address > 0 && (err != nil || r[0] != address) {
			t.Errorf("register %d got %v, %v", address, r, err)
		}
	}
}

// Promise 1. A command takes about four requests, and the units take turns.
func TestAUnitThatFallsSilentMakesNoOtherLate(t *testing.T) {
	sound, silent := openUnits(t, func(_ int, q []byte) []byte {
		if q[0] == 2 {
			return nil
		}
		return []byte{q[0], q[1], 2, 0, 0}
	})
	_, _ = sound.Read(Holding, 0, 1)
	began := time.Now()
	for range 4 {
		_, _ = silent.Read(Holding, 0, 1)
		_, _ = sound.Read(Holding, 0, 1)
	}
	if took := time.Since(began); took > time.Second {
		t.Errorf("the sound unit's command took %v", took)
	}
}

// Promise 1.
func TestAUnitThatHasRestartedIsSoonAskedAgain(t *testing.T) {
	if known.Bug(t, "H5103", "is still not asked") {
		return
	}
	var back atomic.Bool
	meter, battery := openUnits(t, func(_ int, q []byte) []byte {
		if q[0] == 2 && !back.Load() {
			return []byte{2, 0x83, 11}
		}
		return []byte{q[0], q[1], 2, 0, 0}
	})
	_, _ = meter.Read(Holding, 0, 1)
	_, _ = battery.Read(Holding, 0, 1)
	meter.line.silences[2] = silence{time.Now().Add(-24 * time.Second), time.Now().Add(-10 * time.Second)}
	back.Store(true)
	_, _ = meter.Read(Holding, 0, 1)
	if _, err := battery.Read(Holding, 0, 1); errors.Is(err, errDead) {
		t.Error("a unit that was silent for 14 s, and has been back for 10 s, is still not asked")
	}
}

// losingAddress returns one that drops every SYN, since its listener's queue is full.
func losingAddress(t *testing.T) string {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Close(socket) })
	err = errors.Join(syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}), syscall.Listen(socket, 0))
	bound, unnamed := syscall.Getsockname(socket)
	if err := errors.Join(err, unnamed); err != nil {
		t.Fatal(err)
	}
	address := fmt.Sprint("127.0.0.1:", bound.(*syscall.SockaddrInet4).Port)
	for {
		conn, err := net.DialTimeout("tcp", address, 200*time.Millisecond)
		if err != nil {
			return address
		}
		t.Cleanup(func() { conn.Close() })
	}
}

// A response is given up 3 s after its last reading, so no try may wait for the kernel's third SYN.
func TestAConnectionThatIsNotAnsweredIsSoonTriedAfresh(t *testing.T) {
	if known.Bug(t, "H5107", "is still waiting to connect") {
		return
	}
	link, _ := NewLink(Address{URL: "tcp://" + losingAddress(t)})
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = link.Read(Holding, 0, 1)
	}()
	select {
	case <-ended:
	case <-time.After(1500 * time.Millisecond):
		t.Error("after 1.5 s it is still waiting to connect")
	}
}
