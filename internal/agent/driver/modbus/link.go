// Package modbus is a Modbus client that reconnects after errors, and a frequency meter that uses one.
package modbus

import (
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/simonvetter/modbus"

	"prearm/protocol/field"
)

// timeout is short because a response must reach full power within 1 s, so a later answer is of no use.
const timeout = 400 * time.Millisecond

// wakeTimeout is how long some servers ignore or refuse the requests on a new connection.
const wakeTimeout = 10 * time.Second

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

// A Table is one of Modbus's two sets of registers.
type Table = modbus.RegType

// The tables.
const (
	Holding = modbus.HOLDING_REGISTER
	Input   = modbus.INPUT_REGISTER
)

// A Link connects when it is first used, and again after any error. It is safe
// for concurrent use.
type Link struct {
	url    string
	tcp    bool // so an answer names its request
	mu     sync.Mutex
	client *modbus.ModbusClient
	open   bool
	// waking is until when the server may yet begin to answer on this connection. prompt says that it has needed no such time.
	waking time.Time
	prompt bool
}

// NewLink checks the address, but does not connect: absent equipment must not stop an agent from starting.
func NewLink(a Address) (*Link, error) {
	parity, ok := map[string]uint{"": modbus.PARITY_NONE, "none": modbus.PARITY_NONE, "even": modbus.PARITY_EVEN, "odd": modbus.PARITY_ODD}[a.Parity]
	if !ok {
		return nil, field.Errorf("parity", "parity %q: use none, even or odd", a.Parity)
	}
	client, err := modbus.NewClient(&modbus.ClientConfiguration{
		URL: a.URL, Speed: a.Baud, Parity: parity, Timeout: timeout, Logger: log.New(io.Discard, "", 0),
	})
	if err != nil {
		return nil, field.Errorf("url", "url %q: use tcp://host:502 or rtu:///dev/ttyUSB0", a.URL)
	}
	link, id := &Link{url: a.URL, client: client, tcp: strings.HasPrefix(a.URL, "tcp")}, uint8(1)
	if a.Unit != nil {
		id = *a.Unit
	}
	if id == 0 && strings.HasPrefix(a.URL, "rtu") {
		return nil, field.Errorf("unit", "unit 0 means every device on a serial line, and none answers it: give the device's own id")
	}
	return link, client.SetUnitId(id)
}

// Read returns count registers from the given address, counted from 0.
func (l *Link) Read(table Table, address, count uint16) (registers []uint16, err error) {
	err = l.use(func() error {
		registers, err = l.client.ReadRegisters(address, count, table)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read register %d at %s: %w", address, l.url, err)
	}
	return registers, nil
}

// Write sets consecutive holding registers in one request.
func (l *Link) Write(address uint16, registers ...uint16) error {
	if err := l.use(func() error { return l.write(address, registers) }); err != nil {
		return fmt.Errorf("write register %d at %s: %w", address, l.url, err)
	}
	return nil
}

// write reads the registers back if the confirmation is garbled: some servers name another address in it.
func (l *Link) write(address uint16, registers []uint16) error {
	err := l.client.WriteRegisters(address, registers)
	if errors.Is(err, modbus.ErrProtocolError) {
		if shown, unread := l.client.ReadRegisters(address, uint16(len(registers)), Holding); unread == nil && slices.Equal(shown, registers) {
			return nil
		}
	}
	return err
}

// NoSuchRegister reports whether err is the server's answer that an address does not exist.
func NoSuchRegister(err error) bool { return errors.Is(err, modbus.ErrIllegalDataAddress) }

// refused reports whether err is the server's answer that it cannot serve a request just now.
func refused(err error) bool {
	return slices.ContainsFunc([]error{
		modbus.ErrServerDeviceBusy, modbus.ErrServerDeviceFailure, modbus.ErrAcknowledge, modbus.ErrGWPathUnavailable, modbus.ErrGWTargetFailedToRespond,
	}, func(exception error) bool { return errors.Is(err, exception) })
}

// Close hangs up.
func (l *Link) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.open {
		return nil
	}
	l.open = false
	return l.client.Close()
}

func (l *Link) use(request func() error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := !l.open
	if first {
		if err := l.client.Open(); err != nil {
			return err
		}
		l.open, l.waking = true, time.Now().Add(wakeTimeout)
	}
	err := request()
	switch {
	case err == nil, NoSuchRegister(err):
		l.waking, l.prompt = time.Time{}, l.prompt || first
	case refused(err) && time.Now().Before(l.waking):
	case l.tcp && !l.prompt && errors.Is(err, modbus.ErrRequestTimedOut) && time.Now().Before(l.waking):
	default:
		// A late answer must not be taken for the next request's.
		l.open = false
		return errors.Join(err, l.client.Close())
	}
	return err
}
