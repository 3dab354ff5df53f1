package lines

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"prearm/protocol/unit"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAPipeGivesItsNewestWholeLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hz")
	must(0, unix.Mkfifo(path, 0o600))
	writer := must(os.OpenFile(path, os.O_RDWR, 0))
	defer writer.Close()
	sensor := must(New(Config{Path: path}))
	defer sensor.Close()
	for _, step := range []struct {
		text  string
		want  unit.Millihertz
		fault string
	}{
		{text: "49\n", fault: "no line"}, // the tail of 50.049, for all we know
		{text: "49.1\n49.2\n50.013\r\n49.", want: 50_013},
		{text: "987\n", want: 49_987},
		{text: "0\n", fault: "no reading of a 50 Hz grid"},
		{text: "\xff\xfe\n", fault: "baud"},
		{text: "50\n" + strings.Repeat(" ", 100) + "49\n", want: 50_000},
	} {
		must(writer.WriteString(step.text))
		f, err := sensor.Frequency(t.Context())
		if f != step.want || (err != nil) != (step.fault != "") || err != nil && !strings.Contains(err.Error(), step.fault) {
			t.Errorf("after %q: %v, %v", step.text, f, err)
		}
	}
}

// The sensor's program restarts, and makes its pipe again. systemd does that to a RuntimeDirectory.
func TestAPipeThatIsMadeAgainIsReadAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hz")
	sensor := must(New(Config{Path: path}))
	defer sensor.Close()
	for _, hz := range []unit.Millihertz{50_000, 49_900} {
		must(0, unix.Mkfifo(path, 0o600))
		writer := must(os.OpenFile(path, os.O_RDWR, 0))
		var got unit.Millihertz
		var err error
		for try := 0; got != hz; try++ {
			if try == 4 {
				t.Fatalf("want %v, got %v, %v", hz, got, err)
			}
			must(fmt.Fprintf(writer, "\n%g\n", hz.Hz()))
			got, err = sensor.Frequency(t.Context())
		}
		must(0, writer.Close())
		must(0, os.Remove(path))
	}
}

func TestASerialPort(t *testing.T) {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		t.Skip("needs a pseudo-terminal:", err)
	}
	must(0, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	path := fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN)))
	sensor := must(New(Config{Path: path, Baud: 115200}))
	defer sensor.Close()
	if _, err := sensor.Frequency(t.Context()); err == nil {
		t.Error("a reading from a silent port")
	}
	must(master.WriteString("\r\n49.912\r\n"))
	if f, err := sensor.Frequency(t.Context()); f != 49_912 {
		t.Errorf("got %v, %v", f, err)
	}
	master.Close()
	if _, err := sensor.Frequency(t.Context()); err == nil || !strings.Contains(err.Error(), "hung up") {
		t.Errorf("once unplugged: %v", err)
	}
}

func FuzzPiecesReadLikeTheWhole(f *testing.F) {
	f.Add("49.9\r\n50", ".01\n\n4")
	f.Fuzz(func(t *testing.T, first, second string) {
		var whole, pieces splitter
		want, _ := whole.newest([]byte(first + second))
		got, _ := pieces.newest([]byte(first))
		if line, ok := pieces.newest([]byte(second)); ok {
			got = line
		}
		if got != want || len(pieces.partial) > maxLineSize {
			t.Errorf("got %q, want %q", got, want)
		}
		if f, err := parse(got); err == nil && (f < 45_000 || f > 55_000) {
			t.Errorf("believed %v", f)
		}
	})
}
