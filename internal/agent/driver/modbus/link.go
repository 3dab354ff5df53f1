// Package modbus is a Modbus client that reconnects after errors, and a frequency meter that uses one.
package modbus

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/simonvetter/modbus"

	"prearm/protocol/field"
)

// timeout is short because a response must reach full power within 1 s, so a later answer is of no use.
const timeout = 400 * time.Millisecond

// An Address says where a Modbus server is.
type Address struct {
	// URL is tcp://host:502, rtu:///dev/ttyUSB0 or rtuovertcp://host:port.
	URL string `yaml:"url"`
	// Unit is the server's unit id; 1 if left out.
	Unit *uint8 `yaml:"unit"`
	// Baud and Parity (none, even or odd) are a serial line's; 19200 and none if left out.
	Baud   uint   `yaml:"baud"`
	Parity string `yaml:"parity"`
}

var parities = map[string]uint{"": modbus.PARITY_NONE, "none": modbus.PARITY_NONE, "even": modbus.PARITY_EVEN, "odd": modbus.PARITY_ODD}

// ID returns the unit's.
func (a Address) ID() uint8 { return *cmp.Or(a.Unit, new(uint8(1))) }

// Line returns a name that is the same for all units on one connection or serial port, under whichever of its paths.
func (a Address) Line() string {
	path, serial := strings.CutPrefix(a.URL, "rtu://")
	if !serial {
		return strings.ToLower(a.URL)
	}
	target, _ := filepath.EvalSymlinks(path) // empty if the adapter is not plugged in
	return "rtu://" + cmp.Or(target, path)
}

// Clashes reports whether two units are on one serial line, and disagree on its speed or its parity.
func (a Address) Clashes(b Address) bool {
	const usualBaud = 19200
	return strings.HasPrefix(a.URL, "rtu://") && a.Line() == b.Line() && (cmp.Or(a.Baud, usualBaud) != cmp.Or(b.Baud, usualBaud) || parities[a.Parity] != parities[b.Parity])
}

// A Table is one of Modbus's two sets of registers.
type Table = modbus.RegType

// The tables.
const (
	Holding = modbus.HOLDING_REGISTER
	Input   = modbus.INPUT_REGISTER
)

// A Link is one unit on a [line]. It is safe for concurrent use.
type Link struct {
	url    string
	config modbus.ClientConfiguration
	unit   uint8
	// line is nil until the first request, and after Close. It is under the lock of [lines].
	line *line
}

// NewLink checks the address, but does not connect: absent equipment must not stop an agent from starting.
func NewLink(a Address) (*Link, error) {
	parity, ok := parities[a.Parity]
	if !ok {
		return nil, field.Errorf("parity", "parity %q: use none, even or odd", a.Parity)
	}
	config := modbus.ClientConfiguration{URL: a.URL, Speed: a.Baud, Parity: parity, Timeout: timeout, Logger: log.New(io.Discard, "", 0)}
	if _, err := modbus.NewClient(new(config)); err != nil {
		return nil, field.Errorf("url", "url %q: use tcp://host:502 or rtu:///dev/ttyUSB0", a.URL)
	}
	if a.ID() == 0 && strings.HasPrefix(a.URL, "rtu") {
		return nil, field.Errorf("unit", "unit 0 means every device on a serial line, and none answers it: give the device's own id")
	}
	return &Link{url: a.URL, config: config, unit: a.ID()}, nil
}

// Read returns count registers from the given address, counted from 0.
func (l *Link) Read(table Table, address, count uint16) (registers []uint16, err error) {
	err = l.join().use(l.unit, func(client *modbus.ModbusClient) error {
		registers, err = client.ReadRegisters(address, count, table)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read register %d at %s: %w", address, l.url, err)
	}
	return registers, nil
}

// Write sets consecutive holding registers in one request.
func (l *Link) Write(address uint16, registers ...uint16) error {
	if err := l.join().use(l.unit, func(client *modbus.ModbusClient) error { return write(client, address, registers) }); err != nil {
		return fmt.Errorf("write register %d at %s: %w", address, l.url, err)
	}
	return nil
}

// write reads the registers back if the confirmation is garbled: some servers name another address in it.
func write(client *modbus.ModbusClient, address uint16, registers []uint16) error {
	err := client.WriteRegisters(address, registers)
	if errors.Is(err, modbus.ErrProtocolError) {
		if shown, unread := client.ReadRegisters(address, uint16(len(registers)), Holding); unread == nil && slices.Equal(shown, registers) {
			return nil
		}
	}
	return err
}

// NoSuchRegister reports whether err is the server's answer that an address does not exist.
func NoSuchRegister(err error) bool { return errors.Is(err, modbus.ErrIllegalDataAddress) }

// Declined reports whether err is the server's answer that it will never serve such a request.
func Declined(err error) bool {
	return isAny(err, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue, modbus.ErrIllegalFunction)
}

// refused reports whether err is the server's answer that it cannot serve a request just now.
func refused(err error) bool {
	return isAny(err, modbus.ErrServerDeviceBusy, modbus.ErrServerDeviceFailure, modbus.ErrAcknowledge, modbus.ErrGWPathUnavailable, modbus.ErrGWTargetFailedToRespond)
}

func isAny(err error, exceptions ...error) bool {
	return slices.ContainsFunc(exceptions, func(exception error) bool { return errors.Is(err, exception) })
}
