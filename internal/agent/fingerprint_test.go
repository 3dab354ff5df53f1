package agent

import "testing"

// The first release wrote these values in its homes' probe.json. An agent that works out another does not start.
func TestAnUpgradedAgentNeedsNoNewProbe(t *testing.T) {
	const pipe = "\nfrequency: {lines: {path: /run/hz}}"
	for _, c := range []struct{ want, hardware string }{
		{"cb09eeb2ed6639b2", `battery: {url: "tcp://192.168.1.20:502"}`},
		{"cb09eeb2ed6639b2", `battery: {url: "tcp://192.168.1.20:502", unit: 0}`},
		{"7028cbd72301b3e8", `battery: {url: "tcp://192.168.1.20:502", unit: 1}`},
		{"5918b04f81d76753", `battery: {url: "rtu:///dev/ttyUSB0", unit: 126, baud: 9600, parity: even}` + pipe},
		{"46c49a7650475580", `water_heater: {url: "http://192.168.1.21"}` + pipe},
		{"56dfaa86a924e122", `water_heater: {url: "http://192.168.1.21", password: "s<&é", switch: 1, thermometer: 100}
frequency: {lines: {path: /dev/ttyACM0, baud: 115200}}`},
		{"d58709aa39fd3d26", `ev_charger: {listen: ":8887", identity: garage, password: secret}
frequency: {modbus: {url: "tcp://192.168.1.22:502", register: 70, table: input, format: float32}}`},
		{"1f766cd84eb327cf", `ev_charger: {listen: ":8887", identity: garage, address: 192.168.1.30, connector: 2}
frequency: {modbus: {url: "rtu:///dev/ttyS0", unit: 3, baud: 9600, parity: odd, register: 9, table: holding, format: uint16, scale: 0.001}}`},
	} {
		config, err := parseConfig([]byte("state: state\n" + c.hardware))
		if got := config.fingerprint(5000); err != nil || got != c.want {
			t.Errorf("got %s, want %s, error %v, for\n%s", got, c.want, err, c.hardware)
		}
	}
}
