package conform

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/device"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// A second device, which shares no code with the first, shows that the trials ask no more than the page does.
func TestTheGoDevicePasses(t *testing.T) {
	t.Parallel()
	passesAll(t, os.Args[0])
}

func TestMain(m *testing.M) {
	if dir := os.Getenv("PREARM_DEVICE_DIR"); dir != "" {
		bootGoDevice(dir).serve()
		return
	}
	os.Exit(m.Run())
}

// A goDevice is a harness round packages device and handshake.
type goDevice struct {
	*device.Device
	dir         string
	client      *handshake.Client
	checkpoints device.Checkpoints
	now         unit.Instant
	limit       unit.Watts
	gateways    []int // of each message, by its id
	out         *bufio.Writer
}

type keptFile struct {
	Directory  []byte
	Key        handshake.TrafficKey
	Revocation *handshake.Revocation
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func bootGoDevice(dir string) *goDevice {
	load := func(name string, decode func([]byte) error) {
		if b, err := os.ReadFile(filepath.Join(dir, name)); err == nil {
			check(decode(b))
		}
	}
	var (
		c     api.Credential
		key   handshake.DeviceKey
		state device.State
		file  keptFile
	)
	load("credential.json", func(b []byte) error { return json.Unmarshal(b, &c) })
	load("device.key", func(b []byte) error { return key.UnmarshalText(b[:64]) })
	load("state", state.Decode)
	load("kept", func(b []byte) error { return json.Unmarshal(b, &file) })
	kept := handshake.Kept{Key: file.Key, Revocation: file.Revocation}
	kept.Directory, _ = directory.Open(c.Authority, file.Directory) // there may be none
	g := &goDevice{dir: dir, client: handshake.NewClient(c.Handshake(key), kept), limit: c.Rating, out: bufio.NewWriter(os.Stdout)}
	g.Device = device.Boot(device.Config{
		ID: c.ID, Rating: c.Rating, Fallback: c.Fallback.Plan(), Envelope: c.Limits(), Authority: c.Authority,
		Lease: c.Lease.Duration(), Sustain: c.Sustain.Duration(), Gateways: len(c.Gateways), Seed: rand.Uint64(),
	}, state, 0)
	g.NoteDirectory(0, kept.LastTheft())
	return g
}

func (g *goDevice) serve() {
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		if g.client.Kept().Revocation == nil {
			g.obey(strings.Fields(in.Text()))
		}
		watts := g.Setpoint()
		if g.client.Kept().Revocation != nil {
			watts = 0
		}
		fmt.Fprintf(g.out, "power %d\ndone\n", watts)
		check(g.out.Flush())
	}
}

func (g *goDevice) obey(words []string) {
	n, _ := strconv.Atoi(words[1])
	switch words[0] {
	case "time":
		if g.now = unit.Instant(time.Duration(n) * time.Millisecond); len(words) > 2 {
			f, _ := strconv.Atoi(words[2])
			g.Sample(g.now, unit.Millihertz(f))
		}
	case "limit":
		g.limit = unit.Watts(n)
	case "packet":
		g.receive(words[2])
	}
	g.Observe(g.now, device.Equipment{Draw: -g.Setpoint(), Least: -g.limit, Lasting: -g.limit})
	g.persist()
	var q checkin.Request
	send, gateway := g.Tick(g.now, &q)
	if send == device.SendNew {
		g.client.Open(&q)
	}
	if send != device.SendNothing {
		g.send(gateway, g.client.Send(nil, gateway))
	}
}

func (g *goDevice) persist() {
	if _, mark, changed := g.Unsynced(); changed || g.checkpoints.Due(g.Device, g.now) {
		state := g.Checkpoint(g.now)
		g.write("state", state.Append(nil))
		g.checkpoints.Written(g.now)
		g.Synced(g.now, mark)
	}
}

// write makes a new file, since some file systems flush one that is emptied and written again.
func (g *goDevice) write(name string, b []byte) {
	path := filepath.Join(g.dir, name)
	os.Remove(path)
	check(os.WriteFile(path, b, 0o600))
}

func (g *goDevice) send(gateway int, message []byte) {
	fmt.Fprintf(g.out, "send %s %x\n", g.client.Gateway(gateway).UDP, seal.AppendPost(nil, seal.Exchange{MessageID: uint16(len(g.gateways))}, message))
	g.gateways = append(g.gateways, gateway)
}

func (g *goDevice) receive(text string) {
	datagram, err := hex.DecodeString(text)
	check(err)
	exchange, answer, err := seal.ParseAck(datagram)
	check(err)
	var reply checkin.Reply
	gateway := g.gateways[exchange.MessageID]
	result := g.client.Receive(answer, gateway, &reply)
	if result.Send != nil {
		g.send(gateway, result.Send)
	}
	if kept := g.client.Kept(); result.Changed {
		file := keptFile{Key: kept.Key, Revocation: kept.Revocation}
		if kept.Directory != nil {
			file.Directory = kept.Directory.Signed
		}
		b, err := json.Marshal(file)
		check(err)
		g.write("kept", b)
		g.NoteDirectory(g.now, kept.LastTheft())
	}
	if result.Theft {
		g.NoteTheft(g.now, gateway)
	}
	if result.Late {
		g.NoteLateReply(g.now)
	}
	if result.Replied {
		g.Receive(g.now, gateway, &reply)
	}
}
