package iec104

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

var measured = time.Date(2030, 1, 9, 13, 45, 7, 250e6, time.UTC)

// testStation has more points than fit in a window.
func testStation() (*Station, []Point) {
	s, points := &Station{Address: 7, Log: slog.New(slog.DiscardHandler)}, make([]Point, 500)
	for i := range points {
		points[i] = Point{Address: 70_001 + uint32(i), Value: -1.5}
	}
	s.Update(measured, points)
	return s, points
}

func TestAnotherStackReadsTheStation(t *testing.T) {
	const python = "/usr/bin/python3"
	if exec.Command(python, "-c", "import scapy").Run() != nil {
		t.Skip("this needs Scapy: apt-get install python3-scapy")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, points := testStation()
	go func() { _ = s.Serve(t.Context(), listener) }()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	control := exec.CommandContext(t.Context(), python, "testdata/control.py", port)
	out, _ := control.StdoutPipe()
	control.Stderr = t.Output()
	if err := control.Start(); err != nil {
		t.Fatal(err)
	}
	var seen strings.Builder
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if seen.WriteString(lines.Text() + "\n"); strings.HasPrefix(lines.Text(), "type 100 cause 10") {
			s.Update(measured.Add(time.Second), append([]Point{{Address: 70_001, Value: 2.25, Invalid: true}}, points[1:]...))
		}
	}
	const end = `type 13 cause 20 negative 0 station 7 count 20 last 70500 = -1.5 invalid 0
type 100 cause 10 negative 0 station 7
type 36 cause 3 negative 0 station 7 count 1 last 70001 = 2.25 invalid 1 at 30-1-9 13:45 8250
type 45 cause 44 negative 1 station 7
type 100 cause 46 negative 1 station 8
testfr_con
stopdt_con
`
	if got := seen.String(); control.Wait() != nil || !strings.HasSuffix(got, end) || strings.Count(got, "cause 20 negative 0 station 7 count 30") != 16 {
		t.Errorf("the control station saw:\n%s", got)
	}
}

func TestAControlStationThatBreaksTheRulesIsCutOff(t *testing.T) {
	start := []byte{startByte, 4, startAct, 0, 0, 0}
	for name, c := range map[string]struct {
		sends  []byte
		after  time.Duration
		frames int
	}{
		"it says nothing":          {nil, idleTest + ackTimeout, 1},
		"it never acknowledges":    {start, ackTimeout, 1 + window},
		"it speaks HTTP":           {[]byte("GE"), 0, 0},
		"it acknowledges too much": {[]byte{startByte, 4, 1, 0, 2, 0}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := testStation()
			ours, theirs := net.Pipe()
			go func() { _ = (&link{station: s, conn: ours}).run(t.Context()) }()
			go func() { _, _ = io.Copy(theirs, strings.NewReader(string(c.sends))) }()
			began, frames := time.Now(), 0
			for _, err := readFrame(theirs); err == nil; _, err = readFrame(theirs) {
				frames++
			}
			if took := time.Since(began).Truncate(time.Second); took != c.after || frames != c.frames {
				t.Errorf("%s, and is cut off after %v and %d frames; want %v and %d", name, took, frames, c.after, c.frames)
			}
		})
	}
}
