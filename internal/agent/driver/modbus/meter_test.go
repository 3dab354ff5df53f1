package modbus

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"prearm/internal/agent/driver/emulator"
)

func TestMeterAgainstPymodbus(t *testing.T) {
	peer, url := emulator.Inverter(t)
	peer.Set("hz", 49.7)
	peer.Set("own_export", 1)
	peer.Await(-1, -1, 5*time.Second) // so the frequency has changed too
	const sunspecHz = 40000 + 2 + 68 + 17
	for _, c := range []MeterConfig{
		{Register: 70, Table: "input", Format: "float32"},
		{Register: sunspecHz, Table: "holding", Format: "uint32", Scale: 0.001},
		{Register: sunspecHz + 1, Table: "holding", Format: "uint16", Scale: 0.001},
	} {
		c.URL = url
		meter, err := NewMeter(c)
		if err != nil {
			t.Fatal(err)
		}
		defer meter.Close()
		check := func() {
			if f, err := meter.Frequency(t.Context()); err != nil || f < 49_698 || f > 49_702 {
				t.Errorf("%s: %v, %v", c.Format, f, err)
			}
		}
		check()

		// A meter that hangs gives an error, and is read again once it wakes.
		_ = peer.Signal(syscall.SIGSTOP)
		for err == nil {
			_, err = meter.Frequency(t.Context())
		}
		_ = peer.Signal(syscall.SIGCONT)
		check()
	}

	unscaled, _ := NewMeter(MeterConfig{Address: Address{URL: url}, Register: sunspecHz, Table: "holding", Format: "uint32"})
	defer unscaled.Close()
	if _, err := unscaled.Frequency(t.Context()); err == nil || !strings.Contains(err.Error(), "scale") {
		t.Errorf("with no scale: %v", err)
	}
}
