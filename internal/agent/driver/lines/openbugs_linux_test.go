package lines

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"prearm/internal/sys/known"
)

func TestASecondReaderOfASerialPortIsServedOrRefused(t *testing.T) {
	if known.Bug(t, "H5104", "has lost its line to the other") {
		return
	}
	master := must(os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0))
	defer master.Close()
	must(0, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0))
	port := Config{Path: fmt.Sprint("/dev/pts/", must(unix.IoctlGetInt(int(master.Fd()), unix.TIOCGPTN))), Baud: 115200}
	onlyOpen, cancel := context.WithCancel(t.Context())
	cancel()
	sensors := []*Sensor{must(New(port)), must(New(port))}
	for i, sensor := range sensors {
		t.Cleanup(func() { sensor.Close() })
		if _, err := sensor.Frequency(onlyOpen); i > 0 && !errors.Is(err, context.Canceled) {
			return
		}
	}
	must(master.WriteString("\n49.912\n"))
	for i, sensor := range sensors {
		if f, err := sensor.Frequency(t.Context()); f != 49_912 {
			t.Errorf("reader %d has lost its line to the other: %v", i+1, err)
		}
	}
}
