package host

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"runtime"
	"strings"
	"sync"

	"prearm/api"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
)

// Key returns a simulated device's own key. It is derived from the device's seed, so that a host that
// is run again enrols the same devices. Never make a real device's key this way.
func Key(seed uint64) handshake.DeviceKey {
	return sha256.Sum256(fmt.Append(nil, "simulated device ", seed))
}

// makeKeys gives each device its key, and each applicant the public half.
func makeKeys(members []*member, applicants []api.Applicant) {
	var workers sync.WaitGroup
	cores := runtime.GOMAXPROCS(0)
	for first := range cores {
		workers.Go(func() {
			for i := first; i < len(members); i += cores {
				members[i].keys.Key = Key(members[i].seed)
				applicants[i].PublicKey = members[i].keys.Key.Public()
			}
		})
	}
	workers.Wait()
}

// An addressBook lets many devices share one copy of their gateways and directory.
type addressBook struct {
	firstGateways map[string][]*directory.Node // by their addresses
	directories   sync.Map                     // by the authority's key and the signed bytes
}

// share returns a credential's gateways. Only the goroutine that enrols may call it.
func (b *addressBook) share(c *api.Credential) ([]*directory.Node, error) {
	list := strings.Join(c.Gateways, " ")
	if gateways, known := b.firstGateways[list]; known {
		return gateways, nil
	}
	if b.firstGateways == nil {
		b.firstGateways = make(map[string][]*directory.Node)
	}
	b.firstGateways[list] = c.Addresses()
	_, err := Resolve(c.Gateways)
	return b.firstGateways[list], err
}

// openDirectory is directory.Open, but checks the same signature only once.
func (b *addressBook) openDirectory(authority checkin.PublicKey, signed []byte) (*directory.Directory, error) {
	key := string(authority[:]) + string(signed)
	if d, known := b.directories.Load(key); known {
		return d.(*directory.Directory), nil
	}
	d, err := directory.Open(authority, signed)
	if err == nil {
		b.directories.Store(key, d)
	}
	return d, err
}

// address returns where one of a site's gateways is. It is not valid if the name does not resolve.
func (l *lane) address(s *site, gateway int) netip.AddrPort {
	if fixed := l.host.config.Gateways; len(fixed) > 0 {
		return fixed[gateway%len(fixed)]
	}
	node := s.client.Gateway(gateway)
	addr, known := l.addresses[node]
	if !known {
		if found, err := Resolve([]string{node.UDP}); err == nil {
			addr = found[0]
		}
		l.addresses[node] = addr
	}
	return addr
}

// gatewayAt returns which of a site's gateways has an address. A node with several addresses may
// answer from another, and is then assumed to be the gateway that was tried last.
func (l *lane) gatewayAt(s *site, addr netip.AddrPort) int {
	for i := range s.config.Gateways {
		if gateway := (s.gateway + i) % s.config.Gateways; l.address(s, gateway) == addr {
			return gateway
		}
	}
	return s.gateway
}

// Epochs returns how many devices hold a traffic key of each epoch.
func (h *Host) Epochs() map[checkin.Epoch]int {
	total := make(map[checkin.Epoch]int)
	for _, l := range h.lanes {
		l.statsMu.Lock()
		for epoch, devices := range l.epochs {
			total[epoch] += devices
		}
		l.statsMu.Unlock()
	}
	return total
}

// noteKey updates the lane's count of devices by epoch, if the site has a traffic key of a new epoch.
func (l *lane) noteKey(s *site) {
	key := s.client.Kept().Key
	if key == (handshake.TrafficKey{}) || s.keyed && s.epoch == key.Epoch {
		return
	}
	l.statsMu.Lock()
	defer l.statsMu.Unlock()
	if s.keyed {
		l.epochs[s.epoch]--
	}
	l.epochs[key.Epoch]++
	s.keyed = true
	s.epoch = key.Epoch
}
