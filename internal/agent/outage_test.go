package agent

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/device"
	"prearm/internal/agent/driver"
	"prearm/internal/node"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/virtual"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/depth"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

// Homes run the shipped agent, over UDP that works. Then the cluster loses its quorum. The operating guide says that
// any one node answers prearm status, with or without a quorum, and decide, skip and replace are all calls to the API.
// In the control the homes have no HTTPS address.
//
// To keep the test cheap only one node is up, with more homes than it can keep connections for.
// Computing takes no virtual time, so this shows only the limit on connections, and not the cost of the handshakes.
func TestAnOutageDoesNotLockTheOperatorOut(t *testing.T) {
	depth.SkipUnlessLong(t)
	for name, https := range map[string]bool{"control": false, "agents": true} {
		t.Run(name, func(t *testing.T) {
			virtual.OnBench(t, func(t *testing.T, bench *virtual.Bench) { playOutage(t, bench, 11_000, 1, https) })
		})
	}
}

func playOutage(t *testing.T, bench *virtual.Bench, homes, left int, https bool) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const folder = "/cluster"
	spec := bootstrap.Spec{Regions: []bootstrap.RegionSpec{{Name: "north", Devices: homes, MW: 8}}}
	for i := 1; i <= 5; i++ {
		at := fmt.Sprintf("127.0.1.%d:", i)
		spec.Nodes = append(spec.Nodes, topology.Site{Name: fmt.Sprint("n", i), Mesh: at + "1", Gateway: at + "2", API: at + "3"})
	}
	must(bootstrap.InitOn(bench.Disk, spec, folder))
	wire := new(datagrams)
	var nodes []*node.Node
	for _, site := range spec.Nodes {
		n, err := bench.Start(nodedir.IdentityPath(folder, site.Name), nodedir.DataPath(folder, site.Name), func(c *node.Config) { c.World.ListenUDP = wire.listen })
		must(err)
		nodes = append(nodes, n)
	}
	file, err := bench.Disk.Open(bootstrap.ProfilePath(folder))
	must(err)
	var profile client.Profile
	must(json.NewDecoder(file).Decode(&profile))
	// Like each run of the command line, this opens its own connections.
	command := func(do func(*client.Client) error) error {
		c, err := client.NewWithDialer(profile, bench.Dial)
		must(err)
		defer c.Close()
		return do(c)
	}
	time.Sleep(5 * time.Second)

	applicants := make([]api.Applicant, homes)
	for i := range applicants {
		name := fmt.Sprint("home-", i)
		applicants[i] = api.Applicant{Name: name, Region: "north", Kind: checkin.Battery, Rating: 3000, PublicKey: handshaketest.DeviceKey(name).Public()}
	}
	var credentials []api.Credential
	must(command(func(c *client.Client) (err error) {
		credentials, err = c.Enroll(t.Context(), applicants, nil)
		return err
	}))

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var dialled atomic.Int64
	for i, credential := range credentials {
		w := world{
			markHolding: func(bool) {}, markLate: func(*shortfall) {},
			clock: clock.NewRuntime(), log: slog.New(slog.DiscardHandler), sensor: idleHome{}, equipment: idleHome{}, udp: wire.send,
			save: func([]byte) error { return nil }, saveKept: func(handshake.Kept) error { return nil },
		}
		if https {
			w.https = overBench(t, func(ctx context.Context, _, addr string) (net.Conn, error) {
				dialled.Add(1)
				return bench.Net.Host(topology.Nobody).Dial(ctx, addr)
			})
		}
		s := setup{key: handshaketest.DeviceKey(credential.Name), credential: credential, state: device.State{}, seed: uint64(i)}
		running.Go(func() {
			time.Sleep(time.Duration(i) * 10 * time.Second / time.Duration(homes))
			newAgent(w, s).run(ctx)
		})
	}
	time.Sleep(15 * time.Second)
	must(command(func(c *client.Client) error {
		capacity, err := c.Capacity(t.Context())
		if leased := capacity.Fleet.Devices.Leased; err == nil && (leased < homes*99/100 || dialled.Load() > 0) {
			err = fmt.Errorf("before the outage %d homes hold a plan, and %d have tried HTTPS", leased, dialled.Load())
		}
		return err
	}))

	for _, n := range nodes[left:] {
		n.Close()
	}
	began := time.Now()
	time.Sleep(35 * time.Second)
	for range 2 {
		asked := time.Since(began)
		err := command(func(c *client.Client) error {
			_, err := c.At(0).Cluster(t.Context())
			return err
		})
		if err != nil {
			t.Errorf("%.0f s into the outage, the operator asks a node that is up, and gets: %v", asked.Seconds(), err)
		}
	}
	t.Logf("in %.0f s, %d homes dialled the API's port %d times", time.Since(began).Seconds(), homes, dialled.Load())
}

// overBench is overHTTPS, on the bench's network.
func overBench(t *testing.T, dial client.Dialer) transport {
	web := &http.Client{Transport: &http.Transport{
		DialContext: func(_ context.Context, network, addr string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(t.Context(), plan.SlowRequestLife)
			defer cancel()
			return dial(ctx, network, addr)
		},
		// X25519 alone only makes the test cheaper.
		TLSClientConfig:     &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}, //nolint:gosec // as the agent does
		TLSHandshakeTimeout: plan.SlowRequestLife,
		MaxIdleConns:        1,
		IdleConnTimeout:     time.Minute,
	}}
	t.Cleanup(web.CloseIdleConnections)
	return func(ctx context.Context, to *directory.Node, message []byte, accept func([]byte) bool) {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+to.HTTPS+"/c", bytes.NewReader(message))
		if err != nil {
			return
		}
		response, err := web.Do(request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		if reply, err := io.ReadAll(io.LimitReader(response.Body, seal.MaxDatagram)); err == nil {
			accept(reply)
		}
	}
}

// An idleHome has nothing to offer, which keeps the test cheap. Its agent checks in all the same.
type idleHome struct{}

func (idleHome) Close() error                                            { return nil }
func (idleHome) Release(context.Context) error                           { return nil }
func (idleHome) Hold(context.Context, unit.Watts, time.Duration) error   { return nil }
func (idleHome) Reclaim(context.Context, time.Duration, time.Time) error { return nil }
func (idleHome) Read(context.Context) (driver.State, error)              { return driver.State{}, nil }

func (idleHome) Frequency(ctx context.Context) (unit.Millihertz, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

// datagrams carries packets between homes and gateways, and loses none.
type datagrams struct {
	gateways sync.Map // address to *gatewaySocket
	homes    sync.Map // netip.AddrPort to chan []byte
	ports    atomic.Uint32
}

// send is overUDP, but listens for only a few seconds.
func (w *datagrams) send(ctx context.Context, to *directory.Node, message []byte, accept func([]byte) bool) {
	gateway, up := w.gateways.Load(to.UDP)
	if !up {
		return
	}
	n := w.ports.Add(1)
	from, replies := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)}), 5683), make(chan []byte, 1)
	w.homes.Store(from, replies)
	defer w.homes.Delete(from)
	select {
	case gateway.(*gatewaySocket).inbox <- udp.Packet{Data: seal.AppendPost(nil, seal.Exchange{}, message), Addr: from}:
	default:
	}
	select {
	case packet := <-replies:
		if _, answer, err := seal.ParseAck(packet); err == nil {
			accept(answer)
		}
	case <-ctx.Done():
	case <-time.After(2 * time.Second):
	}
}

type gatewaySocket struct {
	wire   *datagrams
	addr   string
	inbox  chan udp.Packet
	closed chan struct{}
	once   sync.Once
}

func (w *datagrams) listen(addr string) (udp.Conn, error) {
	s := &gatewaySocket{wire: w, addr: addr, inbox: make(chan udp.Packet, 8192), closed: make(chan struct{})}
	w.gateways.Store(addr, s)
	return s, nil
}

func (s *gatewaySocket) Receive(batch []udp.Packet, wait time.Duration) (int, error) {
	select {
	case p := <-s.inbox:
		for n := 0; ; p = <-s.inbox {
			batch[n] = udp.Packet{Data: append(batch[n].Data[:0], p.Data...), Addr: p.Addr}
			if n++; n == len(batch) || len(s.inbox) == 0 {
				return n, nil
			}
		}
	case <-s.closed:
		return 0, net.ErrClosed
	case <-time.After(wait):
		return 0, nil
	}
}

func (s *gatewaySocket) Send(batch []udp.Packet) {
	for _, p := range batch {
		if replies, listening := s.wire.homes.Load(p.Addr); listening {
			select {
			case replies.(chan []byte) <- bytes.Clone(p.Data):
			default:
			}
		}
	}
}

func (s *gatewaySocket) LocalAddr() netip.AddrPort { return netip.MustParseAddrPort(s.addr) }

func (s *gatewaySocket) Close() error {
	s.once.Do(func() {
		s.wire.gateways.Delete(s.addr)
		close(s.closed)
	})
	return nil
}
