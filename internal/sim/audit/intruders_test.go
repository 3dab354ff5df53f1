//go:build audit

package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/fleet"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/proc"
	"prearm/internal/sim/rig"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// TestIntruders floods the gateways, forges, sends bad input and stands in for a
// dead node, all while the keys rotate. No device may notice.
func TestIntruders(test *testing.T) {
	t := newTrial(test, "intruders")
	tap := t.tap()
	t.meanwhile = append(t.meanwhile, func(ctx context.Context) { t.flood(ctx, tap) }, t.forge, t.impersonate, t.blunder)
	t.employ(t.keyRotator())
	if s := t.play(); s.LapsedDevices > 0 || !s.Counts {
		t.Errorf("%d devices lapsed, and the regions were %+v", s.LapsedDevices, s.Regions)
	}
}

// A tap keeps every packet that the devices send.
type tap struct {
	mu      sync.Mutex
	packets []udp.Packet
}

type tapped struct {
	udp.Conn
	*tap
}

func (c tapped) Send(batch []udp.Packet) {
	c.mu.Lock()
	for _, p := range batch {
		c.packets = append(c.packets, udp.Packet{Data: bytes.Clone(p.Data), Addr: p.Addr})
	}
	c.mu.Unlock()
	c.Conn.Send(batch)
}

func (t *trial) tap() *tap {
	tap, listen := new(tap), t.listen
	t.listen = func() (udp.Conn, error) {
		conn, err := listen()
		return tapped{conn, tap}, err
	}
	return tap
}

// flood sends ten times the calm traffic: noise, and packets old and new, whole
// and spoilt, each to any gateway.
func (t *trial) flood(ctx context.Context, tap *tap) {
	conn, err := udp.Listen("127.0.0.1:0")
	if !t.ok(err) {
		return
	}
	defer conn.Close()
	perSecond := 10 * float64(t.Devices()) * 6 / t.Contract.Lease.Seconds()
	dice, sent := t.dice(98), 0
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		tap.mu.Lock()
		seen := tap.packets
		tap.mu.Unlock()
		var batch []udp.Packet
		for ; float64(sent) < t.now().Seconds()*perSecond; sent++ {
			data := bytes.Clone(seen[len(seen)-1-dice.IntN(min(len(seen), []int{50, len(seen)}[dice.IntN(2)]))].Data)
			switch dice.IntN(5) {
			case 0:
				data[dice.IntN(len(data))] ^= 1 << dice.IntN(8)
			case 1:
				data = make([]byte, 1+dice.IntN(1400))
				for i := range data {
					data[i] = byte(dice.Uint32())
				}
			}
			batch = append(batch, udp.Packet{Data: data, Addr: seen[dice.IntN(len(seen))].Addr})
		}
		conn.Send(batch)
	}
	t.Logf("the flood was %d packets, and the devices' own %d", sent, t.devices.Stats().Sent)
}

// knock asks every gateway for a check-in, and returns how many gave a reply. It
// claims to be the given device, with the keys of another if that is not its own.
func (t *trial) knock(c api.Credential, as checkin.DeviceID, kept handshake.Kept, number uint32) (replies int, learned handshake.Kept) {
	config := c.Handshake(handshaketest.DeviceKey(c.Name))
	config.Device = as
	var knocks sync.WaitGroup
	var mu sync.Mutex
	for _, gateway := range c.Gateways {
		knocks.Go(func() {
			conn, err := net.Dial("udp", gateway)
			if !t.ok(err) {
				return
			}
			defer conn.Close()
			t.ok(conn.SetReadDeadline(time.Now().Add(1500 * time.Millisecond)))
			client := handshake.NewClient(config, kept)
			_, replied := handshaketest.CheckIn(client, checkin.Request{Number: checkin.NewNumber(1, number)}, func(message []byte) []byte {
				packet := make([]byte, seal.MaxDatagram)
				_, _ = conn.Write(seal.AppendPost(nil, seal.Exchange{}, message))
				n, _ := conn.Read(packet) // a gateway may be dead
				_, answer, _ := seal.ParseAck(packet[:n])
				return answer
			})
			mu.Lock()
			defer mu.Unlock()
			if replied {
				replies++
				learned = client.Kept()
			}
		})
	}
	knocks.Wait()
	return replies, learned
}

// forge uses a device's keys for another, and once it is revoked.
func (t *trial) forge(ctx context.Context) {
	enrol := func(name string) api.Credential {
		applicant := api.Applicant{Name: name, Region: "north", Rating: 100, PublicKey: handshaketest.DeviceKey(name).Public()}
		got, err := t.client.Enroll(ctx, []api.Applicant{applicant}, nil)
		if !t.ok(err) {
			return api.Credential{}
		}
		t.guests.Store(uint64(got[0].ID), nil)
		return got[0]
	}
	thief, victim := enrol("thief"), enrol("victim")
	var kept handshake.Kept
	expect := func(who string, answered bool, as checkin.DeviceID, number uint32) {
		replies, learned := t.knock(thief, as, kept, number)
		if replies > 0 != answered {
			t.Errorf("%s got %d replies", who, replies)
		}
		if replies > 0 {
			kept = learned
		}
	}
	expect("a device", true, thief.ID, 1)
	expect("one that spoke for another", false, victim.ID, 1)
	t.until(12 * time.Second)
	expect("the device, some rotations later,", true, thief.ID, 2)
	t.ok(t.client.Revoke(ctx, thief.ID))
	expect("a revoked device", false, thief.ID, 4)
	if _, err := t.client.Enroll(ctx, []api.Applicant{thief.Applicant}, nil); err == nil {
		expect("a revoked device that enrolled again", false, thief.ID, 5)
	}
}

// impersonate runs node 4 of another cluster with the same names and addresses, while the true one is dead.
func (t *trial) impersonate(ctx context.Context) {
	var saved struct{ Config fleet.Config }
	if !t.ok(json.Unmarshal(t.read(t.cluster.Nodes[0].Data(), "fleet-config.json"), &saved)) {
		return
	}
	var sites []topology.Site
	for _, n := range saved.Config.Topology.Nodes {
		sites = append(sites, n.Site)
	}
	dir, name := t.TempDir(), rig.NodeName(4)
	t.ok(bootstrap.Init(rig.Spec(t.Scenario, sites), dir))
	t.until(t.Faults[0].At + time.Second)
	stranger, err := proc.Start(proc.Command{
		Path: t.program, Log: t.path("logs", "stranger.log"),
		Args: []string{"node", "--identity", nodedir.IdentityPath(dir, name), "--data", nodedir.DataPath(dir, name)},
	})
	if !t.ok(err) {
		return
	}
	defer stranger.Kill()
	t.until(t.Faults[0].Until() - time.Second)
	if cluster, err := t.client.At(0).Cluster(ctx); t.ok(err) && (cluster.Nodes[4].Reachable || cluster.CanLose != 1) {
		t.Errorf("the stranger was let in: %+v", cluster)
	}
	if log := t.read(t.path("logs"), "stranger.log"); !bytes.Contains(log, []byte("cluster")) {
		t.Errorf("the stranger was not told why:\n%s", log)
	}
}

// blunder sends bad input. Each must be refused with a reason, and change nothing.
func (t *trial) blunder(ctx context.Context) {
	t.until(0)
	terms := func(lease any, shares map[string]unit.Watts) map[string]any {
		return map[string]any{"product": "static", "lease_s": lease, "sustain_s": 900, "shares_w": shares}
	}
	devices := func(bad api.Applicant) api.Applications {
		bad.PublicKey = handshaketest.UnusedKey(bad.Name)
		return api.Applications{Devices: []api.Applicant{{Name: "innocent", Region: "north", Rating: 100, PublicKey: handshaketest.UnusedKey("innocent")}, bad}}
	}
	samples := func(at time.Duration, hz float64) api.Trace {
		return api.Trace{Samples: []api.Sample{{Time: time.Now().Add(at), Hz: hz}}}
	}
	shares := map[string]unit.Watts{"north": 1e6, "south": 1e6}
	for _, c := range []struct {
		request, words string
		body           any
	}{
		{"PUT /v1/contract", "lease", terms(1, shares)},
		{"PUT /v1/contract", "lease", terms(1e300, shares)},
		{"PUT /v1/contract", "lease_s", terms("long", shares)},
		{"PUT /v1/contract", "south", terms(60, map[string]unit.Watts{"north": 1e6})},
		{"PUT /v1/contract", "south", terms(60, map[string]unit.Watts{"north": 1e6, "south": -1})},
		{"PUT /v1/contract", "south", terms(60, map[string]unit.Watts{"north": 1e6, "south": 1 << 62})},
		{"POST /v1/devices", "atlantis", devices(api.Applicant{Name: "a", Region: "atlantis", Rating: 100})},
		{"POST /v1/devices", "=cmd", devices(api.Applicant{Name: "=cmd", Region: "south", Rating: 100})},
		{"POST /v1/devices", "rating", devices(api.Applicant{Name: "a", Region: "south", Rating: -1})},
		{"POST /v1/devices", "south-0000000", devices(api.Applicant{Name: "south-0000000", Region: "south", Rating: 77})},
		{"POST /v1/meter", "future", samples(24*time.Hour, 49)},
		{"POST /v1/meter", "Hz", samples(-time.Hour, 0)},
		{"POST /v1/events/99/statements", "no event 99", nil},
		{"PUT /v1/keys/directory", "signature", api.Publication{Directory: make([]byte, 200)}},
		{"DELETE /v1/tokens/admin", "last token", nil},
		{"DELETE /v1/devices/ffffffffffffffff", "enrolled", nil},
		{"DELETE /v1/nodes/node-1", "drain", nil},
		{"POST /v1/nodes/node-1/drain", "add a node", nil},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		err := t.client.Call(ctx, method, path, c.body, nil)
		if code := status(err); code < http.StatusBadRequest || code >= http.StatusInternalServerError || !strings.Contains(err.Error(), c.words) {
			t.Errorf("%s %v: want a refusal with %q, got %d: %v", c.request, c.body, c.words, code, err)
		}
	}
	entries, err := t.client.Audit(ctx, 0)
	changed := slices.IndexFunc(entries, func(e api.AuditEntry) bool {
		return strings.Contains(e.Action, "innocent") || strings.Contains(e.Action, "set the contract") || strings.Contains(e.Action, "node-1")
	})
	if t.ok(err) && changed >= 0 {
		t.Error("bad input", entries[changed].Action)
	}
}
