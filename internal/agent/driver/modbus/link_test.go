package modbus

import (
	"io"
	"net"
	"testing"

	"prearm/internal/sys/yamlfile"
)

// serveUnit starts a server whose every register holds the unit id that was asked for. It ignores the first requests on each connection.
func serveUnit(t *testing.T, ignored int) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			for n, q := 0, make([]byte, 12); err == nil; n++ {
				if _, err = io.ReadFull(conn, q); err == nil && n >= ignored {
					_, err = conn.Write([]byte{q[0], q[1], 0, 0, 0, 5, q[6], q[7], 2, 0, q[6]})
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
