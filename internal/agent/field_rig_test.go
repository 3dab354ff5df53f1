//go:build field

package agent_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/agent"
	"prearm/internal/agent/driver/emulator"
	"prearm/internal/core/planner"
	"prearm/internal/sim/proc"
	"prearm/internal/sim/rig"
	"prearm/internal/sim/scenario"
	"prearm/protocol/checkin"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

const example = "../../examples/js-device"

// A field is five node processes, a reference meter, and the grid that all homes share.
type field struct {
	t       *testing.T
	dir     string
	cluster *rig.Cluster
	client  *client.Client

	hz        atomic.Int32 // in millihertz, for the pipes
	inverters []*emulator.Process
	meter     string // the YAML of a Modbus meter
}

// A home has a region to itself, so that its share is known.
type home struct {
	*field
	kind checkin.Kind
	fate fate

	credential     api.Credential
	page           string
	load           *emulator.Load
	baseline, owed unit.Watts
	process        *proc.Process
	cut            atomic.Bool
}

func (h *home) name() string          { return fmt.Sprint(h.kind, "-", h.fate) }
func (h *home) is(fates ...fate) bool { return slices.Contains(fates, h.fate) }

var (
	ratings = [...]unit.Watts{checkin.Battery: 5000, checkin.WaterHeater: emulator.HeaterWatts, checkin.EVCharger: 7000}
	shares  = [...]unit.Watts{checkin.Battery: 3000, checkin.WaterHeater: emulator.HeaterWatts, checkin.EVCharger: 7000}
)

func newField(t *testing.T, homes []*home) *field {
	if _, err := os.Stat(example + "/node_modules/@hpke/core"); err != nil {
		t.Skip("needs the example's packages: npm ci --prefix examples/js-device")
	}
	f := &field{t: t, dir: t.TempDir()}
	f.hz.Store(50_000)
	s := &scenario.Scenario{}
	s.Cluster.Nodes, s.Contract.Lease = 5, time.Minute
	var applicants []api.Applicant
	for i, h := range homes {
		h.field = f
		region := fmt.Sprint("street-", i)
		s.Regions = append(s.Regions, scenario.Region{Name: region, Devices: 1, MW: shares[h.kind].MW()})
		key, err := agent.MakeKey(f.path(h.name() + ".key"))
		f.must(err)
		applicants = append(applicants, api.Applicant{Name: h.name(), Region: region, Kind: h.kind, Rating: ratings[h.kind], PublicKey: key.Public()})
	}
	var err error
	f.cluster, err = rig.New(rig.Config{Scenario: s, Program: os.Args[0], Dir: f.path("cluster"), Logs: f.dir})
	f.must(err)
	t.Cleanup(func() { f.must(f.cluster.Close()) })
	t.Cleanup(f.showLogs)
	f.must(f.cluster.Start(t.Context(), func(context.Context, time.Duration) error { return nil })) // enrolment waits
	f.client, err = client.New(f.cluster.Profile)
	f.must(err)

	f.meter = fmt.Sprintf("frequency: {modbus: {url: %q, register: 70, table: input, format: float32}}\n", f.inverter(nil))
	f.write("reference.yaml", f.meter+"state: reference\nprofile: "+f.cluster.ProfilePath)
	f.run("reference", os.Args[0], "agent", "meter", f.path("reference.yaml"))

	var credentials []api.Credential
	f.eventually("enrolment", func() (any, bool) {
		credentials, err = f.client.Enroll(t.Context(), applicants, nil)
		return err, err == nil
	})
	for i, h := range homes {
		h.install(credentials[i])
	}
	return f
}

func (f *field) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *field) eventually(what string, check func() (found any, ok bool)) {
	for deadline := time.Now().Add(45 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		if found, ok := check(); ok {
			return
		} else if time.Now().After(deadline) {
			f.t.Fatalf("gave up waiting for %s: %+v", what, found)
		}
	}
}

func (f *field) path(name string) string { return filepath.Join(f.dir, name) }

func (f *field) write(name, text string) { f.must(os.WriteFile(f.path(name), []byte(text), 0o600)) }

func (f *field) address() string {
	addr, err := f.cluster.Ports.Next()
	f.must(err)
	return addr
}

func (f *field) run(log, program string, args ...string) *proc.Process {
	p, err := proc.Start(proc.Command{Path: program, Args: args, Log: f.path(log + ".out")})
	f.must(err)
	f.t.Cleanup(p.Kill)
	return p
}

func (f *field) showLogs() {
	logs, _ := filepath.Glob(f.path("*.out"))
	for _, log := range logs {
		if text, _ := os.ReadFile(log); f.t.Failed() {
			f.t.Logf("%s:\n%s", filepath.Base(log), text)
		}
	}
}

func (f *field) inverter(h *home) (url string) {
	peer, url := emulator.Inverter(f.t)
	f.inverters = append(f.inverters, peer)
	if h != nil {
		h.load = peer.Load
	}
	return url
}

// setFrequency returns a moment before any sensor could know of it.
func (f *field) setFrequency(hz float64) time.Time {
	now := time.Now()
	f.hz.Store(int32(unit.FromHz(hz)))
	for _, inverter := range f.inverters {
		inverter.Set("hz", hz)
	}
	return now
}

// feed writes the frequency as lines until the test ends.
func (f *field) feed(write func([]byte) (int, error)) {
	go func() {
		for tick := time.Tick(50 * time.Millisecond); f.t.Context().Err() == nil; <-tick {
			_, _ = write(fmt.Appendf(nil, "%.3f\n", unit.Millihertz(f.hz.Load()+rand.Int32N(5)-2).Hz()))
		}
	}()
}

// install gives each kind of equipment a different kind of sensor.
func (h *home) install(credential api.Credential) {
	h.cut.Store(h.is(noUDP, isolated))
	if h.is(cutOff, noUDP, isolated) {
		for i, gateway := range credential.Gateways {
			credential.Gateways[i] = h.router(gateway)
		}
	}
	if h.is(cutOff, isolated) {
		credential.HTTPS = []string{h.address()} // where nothing listens
	}
	text, err := json.Marshal(credential)
	h.must(err)
	h.write(h.name()+".json", string(text))
	h.credential, h.page = credential, h.address()
	if h.is(javaScript) {
		return
	}

	config := fmt.Sprintf("credential: %s.json\nkey: %[1]s.key\nstate: %[1]s\npage: {listen: %q}\n", h.name(), h.page)
	config += fmt.Sprintf("fixed_gateways: %v\n", h.is(cutOff, noUDP, isolated)) // or it would learn a way round its router
	switch h.kind {
	case checkin.Battery:
		config += fmt.Sprintf("battery: {url: %q}\nowner: {reserve_percent: 20}\n", h.inverter(h))
	case checkin.WaterHeater:
		relay := emulator.NewRelay(h.t)
		h.load, h.baseline = relay.Load, ratings[h.kind]
		config += h.meter + fmt.Sprintf("water_heater: {url: %q, thermometer: 100}\nowner: {min_celsius: 45}\n", relay.URL)
	case checkin.EVCharger:
		addr, pipe := h.address(), h.path(h.name()+".hz")
		h.load, h.baseline = emulator.Charger(h.t, addr, "garage", "secret").Load, ratings[h.kind]
		h.must(syscall.Mkfifo(pipe, 0o600))
		writer, err := os.OpenFile(pipe, os.O_RDWR, 0)
		h.must(err)
		h.t.Cleanup(func() { writer.Close() })
		h.feed(writer.Write)
		config += fmt.Sprintf("ev_charger: {listen: %q, identity: garage, password: secret}\nfrequency: {lines: {path: %q}}\n", addr, pipe)
	}
	h.write(h.name()+".yaml", config)
}

// router forwards datagrams to a gateway, and their replies, unless the home is cut off.
func (h *home) router(gateway string) string {
	inside, err := net.ListenPacket("udp", "127.0.0.1:0")
	h.must(err)
	var forwarding sync.WaitGroup
	h.t.Cleanup(func() { inside.Close(); forwarding.Wait() })
	forwarding.Go(func() {
		for {
			packet := make([]byte, seal.MaxDatagram)
			n, from, err := inside.ReadFrom(packet)
			if err != nil {
				return
			}
			forwarding.Go(func() {
				outside, err := net.Dial("udp", gateway)
				if err != nil {
					return
				}
				defer outside.Close()
				if !h.cut.Load() {
					_, _ = outside.Write(packet[:n])
				}
				_ = outside.SetReadDeadline(time.Now().Add(3 * time.Second))
				if n, err := outside.Read(packet); err == nil && !h.cut.Load() {
					_, _ = inside.WriteTo(packet[:n], from)
				}
			})
		}
	})
	return inside.LocalAddr().String()
}

func (h *home) probe() {
	if h.is(javaScript) {
		return
	}
	h.must(h.run(h.name(), os.Args[0], "agent", "probe", h.path(h.name()+".yaml")).Wait())
	if text, _ := os.ReadFile(h.path(h.name() + ".out")); h.is(untroubled) {
		h.t.Logf("%s: %s", h.name(), text)
	}
}

func (h *home) start() {
	if h.is(javaScript) {
		h.process = h.run(h.name(), "node", example+"/device.js", h.path(h.name()+".json"), h.path(h.name()+".key"), h.path("js-state.json"))
		h.feed(h.process.Stdin.Write)
		return
	}
	h.process = h.run(h.name(), os.Args[0], "agent", "run", h.path(h.name()+".yaml"))
}

func (h *home) status() (s agent.Status) {
	if response, err := http.Get("http://" + h.page + "/status.json"); err == nil {
		defer response.Body.Close()
		h.must(json.NewDecoder(response.Body).Decode(&s))
	}
	return s
}

// awaitArmed takes the cluster's word, except for a home that it has never heard.
// It waits for the planner's aim: a first plan may be lifted above that, and is then trimmed before the dip.
func (h *home) awaitArmed() {
	h.eventually(h.name()+" to be armed", func() (any, bool) {
		if h.is(isolated) {
			s := h.status()
			h.owed = h.credential.Fallback.Watts
			return s, s.Mode == agent.Fallback && s.Offer > 0 && h.owed > 0
		}
		page, err := h.client.Devices(h.t.Context(), client.DeviceFilter{Name: h.name(), Region: h.credential.Region})
		if len(page.Devices) == 1 {
			h.owed = page.Devices[0].Armed
		}
		return []any{page, err}, h.owed >= shares[h.kind] && h.owed <= shares[h.kind]*planner.Aim/100
	})
}

// awaitResponse returns when the equipment came to deliver all that the cluster counts on.
func (h *home) awaitResponse() time.Time {
	if !h.is(javaScript) {
		return h.load.Await(h.baseline-h.owed-slack, h.baseline-h.owed+slack, 5*time.Second)
	}
	h.eventually("the example's setpoint", func() (any, bool) {
		text, _ := os.ReadFile(h.path(h.name() + ".out"))
		return string(text), strings.Contains(string(text), fmt.Sprintln("setpoint", h.owed))
	})
	return time.Now()
}
