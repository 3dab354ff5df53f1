package modbus

import (
	"io"
	"net"
	"testing"

	"prearm/internal/sys/yamlfile"
)

// serveUnit starts a server whose every register holds the unit id that was asked for. It ignores the first requests on each connection.
func serveUnit(t *testing.T, ignored int) (url string) {
	return serve(t, func(n int, q []byte) []byte {
		if n < ignored {
			return nil
		}
		return []byte{q[0], q[1], 2, 0, q[0]}
	})
}

// serve starts a server that passes answer each request, from its unit id on, and its number on that connection.
func serve(t *testing.T, answer func(n int, request []byte) []byte) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			for n, q := 0, make([]byte, 260); err == nil; n++ {
				if _, err = io.ReadAtLeast(conn, q, 12); err == nil && answer(n, q[6:]) != nil {
					a := answer(n, q[6:])
					_, err = conn.Write(append([]byte{q[0], q[1], 0, 0, 0, byte(len(a))}, a...))
				}
			}
			conn.Close()
		}
	}()
	return "tcp://" + listener.Addr().String()
}

func TestTheUnitThatTheFileGivesIsAsked(t *testing.T) {
	for setting, want := range map[string]uint16{"": 1, "unit: 0": 0, "unit: 126": 126} {
		var address Address
		if err := yamlfile.Decode([]byte("url: "+serveUnit(t, 0)+"\n"+setting), &address); err != nil {
			t.Fatal(err)
		}
		if got, err := readPatiently(t, address); err != nil || got != want {
			t.Errorf("with %q it asks unit %d, %v", setting, got, err)
		}
	}
	if _, err := NewLink(Address{URL: "rtu:///dev/ttyUSB0", Unit: new(uint8)}); err == nil {
		t.Error("every device on a serial line would be commanded")
	}
}

func TestAServerThatIgnoresTheFirstRequestOnAConnectionIsRead(t *testing.T) {
	if _, err := readPatiently(t, Address{URL: serveUnit(t, 1)}); err != nil {
		t.Error(err)
	}
}

func readPatiently(t *testing.T, address Address) (uint16, error) {
	link, err := NewLink(address)
	if err != nil {
		t.Fatal(err)
	}
	defer link.Close()
	for range 10 {
		var r []uint16
		if r, err = link.Read(Holding, 0, 1); err == nil {
			return r[0], nil
		}
	}
	return 0, err
}

func TestAMeterMayHaveItsLowWordFirst(t *testing.T) {
	for name, registers := range map[string][]uint16{"float32": {0x4248, 0}, "float32_swapped": {0, 0x4248}, "uint32_swapped": {50, 0}} {
		if hz := formats[name].value(registers); hz != 50 {
			t.Errorf("%s gives %g Hz", name, hz)
		}
	}
}

func TestAServerThatIsBusyJustAfterItIsDialledIsRead(t *testing.T) {
	url := serve(t, func(n int, q []byte) []byte {
		if n < 3 {
			return []byte{q[0], q[1] | 0x80, []byte{6, 4, 11}[n]}
		}
		return []byte{q[0], q[1], 2, 0, 7}
	})
	if got, err := readPatiently(t, Address{URL: url}); got != 7 {
		t.Error(got, err)
	}
}

func TestAWriteThatIsConfirmedUnderAnotherAddressIsReadBack(t *testing.T) {
	link, _ := NewLink(Address{URL: serve(t, func(_ int, q []byte) []byte {
		if q[1] == 16 {
			return []byte{q[0], q[1], 0, 0, 0, 1}
		}
		return []byte{q[0], q[1], 2, 0, 7}
	})})
	defer link.Close()
	if taken, lost := link.Write(40_000, 7), link.Write(40_000, 8); taken != nil || lost == nil {
		t.Errorf("a write that took gives %v, and one that did not %v", taken, lost)
	}
}
