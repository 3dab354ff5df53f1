// Package lines reads the frequency from a serial port or a pipe that carries
// one reading a line, in hertz: "49.987".
package lines

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"time"

	"github.com/goburrow/serial"

	"prearm/internal/agent/driver"
	"prearm/protocol/unit"
)

const (
	// readTimeout bounds one wait for input, so that a silent sensor is noticed and a context is heeded.
	readTimeout = time.Second
	// pipeSize is the capacity of a pipe, so one read of this size reaches the newest line.
	pipeSize = 64 << 10
	// maxLineSize bounds what is kept of a line that has not ended.
	maxLineSize = 64
)

// Config says where the lines come from.
type Config struct {
	// Path is a serial port, a named pipe, or /dev/stdin.
	Path string `yaml:"path"`
	// Baud sets up a serial port, with 8 bits and no parity. Leave it out for a pipe.
	Baud int `yaml:"baud"`
}

// A Sensor opens its path when first used, and again after an error. It is for one goroutine at a time.
type Sensor struct {
	config Config
	port   io.ReadCloser
	buffer []byte
	text   splitter
}

// New checks c, but opens nothing.
func New(c Config) (*Sensor, error) {
	if c.Path == "" {
		return nil, errors.New("no path: name a serial port or a pipe")
	}
	return &Sensor{config: c, buffer: make([]byte, pipeSize)}, nil
}

// Frequency waits for a line. If several have queued it returns only the
// newest, since the others say what the frequency was at some unknown time.
func (s *Sensor) Frequency(ctx context.Context) (unit.Millihertz, error) {
	if s.port == nil {
		port, err := open(s.config)
		if err != nil {
			return 0, err
		}
		// A port may be opened in the middle of a line.
		s.port = port
		s.text = splitter{spoiled: true}
	}
	for ctx.Err() == nil {
		n, err := s.port.Read(s.buffer)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, serial.ErrTimeout):
			if p, ok := s.port.(pipe); ok && !p.isAt(s.config.Path) {
				return 0, errors.Join(fmt.Errorf("%s has been removed", s.config.Path), s.Close())
			}
			return 0, fmt.Errorf("no line from %s for %v", s.config.Path, readTimeout)
		case n <= 0:
			return 0, errors.Join(fmt.Errorf("%s has hung up", s.config.Path), s.Close())
		}
		if line, ok := s.text.newest(s.buffer[:n]); ok {
			return parse(line)
		}
	}
	return 0, ctx.Err()
}

// Close closes the port.
func (s *Sensor) Close() error {
	port := s.port
	s.port = nil
	if port == nil {
		return nil
	}
	return port.Close()
}

func open(c Config) (io.ReadCloser, error) {
	if c.Baud > 0 {
		port, err := serial.Open(&serial.Config{Address: c.Path, BaudRate: c.Baud, Parity: "N", Timeout: readTimeout})
		if err != nil {
			return nil, fmt.Errorf("open %s: %w", c.Path, err)
		}
		return port, nil
	}
	if info, err := os.Stat(c.Path); err == nil && info.Mode()&fs.ModeNamedPipe == 0 {
		return nil, fmt.Errorf("%s is not a pipe: for a serial port, give its baud", c.Path)
	}
	// Open for writing too. Then the open does not wait for a writer, and a read gets no EOF when one leaves.
	file, err := os.OpenFile(c.Path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	return pipe{file}, nil
}

type pipe struct{ *os.File }

// isAt reports whether path still names this pipe.
func (p pipe) isAt(path string) bool {
	opened, err := p.Stat()
	named, nameErr := os.Stat(path)
	return err == nil && nameErr == nil && os.SameFile(opened, named)
}

func (p pipe) Read(b []byte) (int, error) {
	if err := p.SetReadDeadline(time.Now().Add(readTimeout)); err != nil {
		return 0, err
	}
	return p.File.Read(b)
}

// A splitter finds whole lines in a stream that arrives in pieces.
type splitter struct {
	partial []byte
	spoiled bool // the line now arriving has lost its start
}

func (s *splitter) newest(piece []byte) (line string, ok bool) {
	for {
		head, rest, ended := bytes.Cut(piece, []byte("\n"))
		s.spoiled = s.spoiled || len(s.partial)+len(head) > maxLineSize
		if !s.spoiled {
			s.partial = append(s.partial, head...)
		}
		if !ended {
			return line, ok
		}
		if text := bytes.TrimSpace(s.partial); !s.spoiled && len(text) > 0 {
			line = string(text)
			ok = true
		}
		s.partial = s.partial[:0]
		s.spoiled = false
		piece = rest
	}
}

func parse(line string) (unit.Millihertz, error) {
	hz, err := strconv.ParseFloat(line, 64)
	if err != nil {
		return 0, fmt.Errorf("line %q is not a frequency: send hertz, such as 49.987, and check the baud", line)
	}
	return driver.Frequency(hz)
}
