package virtual

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/node"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/scenario"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

func discardKeys(o *operator) error {
	_, err := o.client.RotateKeys(o.ctx, api.Rotation{Discard: true})
	return err
}

// allRenewed demands that every device comes to hold a key of the newest epoch.
func allRenewed(within time.Duration) chore {
	return func(o *operator) error {
		return o.insist(within, func() error {
			keys, err := o.client.Keys(o.ctx)
			if err != nil || len(keys.Secrets) == 0 {
				return errors.Join(err, errors.New("there is no secret"))
			}
			newest, epochs := keys.Secrets[len(keys.Secrets)-1].Epoch, o.devices.Epochs()
			if epochs[newest] != o.devices.Stats().Devices {
				return fmt.Errorf("the devices' keys are of the epochs %v, and not all of %d", epochs, newest)
			}
			return nil
		})
	}
}

// withoutHellos demands that no device begins a handshake during some chores.
func withoutHellos(chores ...chore) chore {
	return func(o *operator) error {
		before := o.devices.Stats().Hellos
		for _, do := range chores {
			if err := do(o); err != nil {
				return err
			}
		}
		if hellos := o.devices.Stats().Hellos - before; hellos > 0 {
			return fmt.Errorf("the devices sent %d hellos", hellos)
		}
		return nil
	}
}

func TestKeysRotateWithNobodyDisarmedAndNeverInAStorm(t *testing.T) {
	t.Parallel()
	const secondDip, secondStormOver = 22500 * time.Millisecond, 26 * time.Second
	play(t, upkeep("rotate"), crash,
		at(8*time.Second), rotateKeys, allRenewed(5*time.Second),
		at(14*time.Second), discardKeys, allRenewed(5*time.Second),
		at(secondDip), withoutHellos(rotateKeys, at(secondStormOver)), allRenewed(8*time.Second),
	).demandNoLapse(t)
}

func TestNeitherABlackoutNorWrongClocksCostAHandshake(t *testing.T) {
	t.Parallel()
	all := []int{0, 1, 2, 3, 4}
	setClock := func(ahead time.Duration) chore {
		return on(func(m *machine) error { return m.SetClock(ahead) }, all...)
	}
	play(t, upkeep("blackout"), powerLoss,
		at(7*time.Second), withoutHellos(
			on(kill, all...), setClock(72*time.Hour), on(start, all...),
			at(14*time.Second), setClock(0), at(40*time.Second),
		),
	).demandHistory(t)
}

// A year away is, to a device, that its epoch is gone and the directory has changed.
func TestAWholeFleetThatWasAwayGetsBackIn(t *testing.T) {
	t.Parallel()
	s := upkeep("long-away")
	s.Duration = 70 * time.Second
	for _, region := range s.Regions {
		s.Faults = append(s.Faults, scenario.Fault{At: 8 * time.Second, Do: scenario.CutRegion, Region: region.Name, For: new(30 * time.Second)})
	}
	play(t, s, crash,
		at(9*time.Second), discardKeys, add(5, ""), add(6, ""), drain(0), drain(1), spread(12*time.Second, 2, 3, 4, 5, 6),
		remove(0), remove(1), discardKeys,
		at(38*time.Second), allRenewed(12*time.Second),
	).demandHistory(t)
}

// A thief has a node's identity and disk, and answers homes at its address.
type thief struct {
	*operator
	// stolen has the cluster's secret, and own one that the thief made up.
	stolen, own *handshaketest.Cluster
	homes       []api.Device
	socket      *socket
	// heard counts requests, and swallowed the reports that it said were saved.
	heard, swallowed atomic.Int64
}

func (th *thief) steal(i int) chore {
	return func(o *operator) error {
		m := o.machines[i]
		keys, err := o.client.Keys(o.ctx) // all of this is on the disk too
		page, pageErr := o.client.Devices(o.ctx, client.DeviceFilter{Limit: 10_000})
		m.Kill()
		secrets, diskErr := node.ReadSecrets(m.disk, nodedir.DataPath(folder, m.name))
		listed, openErr := directory.Open(keys.Authority, keys.Directory)
		if err := errors.Join(err, pageErr, diskErr, openErr, m.WipeDisk()); err != nil {
			return err
		}
		o.robbed = true
		th.operator, th.homes = o, page.Devices
		th.stolen, th.own = handshaketest.New("unused"), handshaketest.New("unused")
		th.stolen.Secret = secrets[0]
		th.own.Secret.Epoch = secrets[0].Epoch + 2 // that which the cluster will end up in
		th.own.Directory = listed
		th.own.Signer = handshake.Signer{Node: uint16(m.id), Key: m.identity.SigningKey.Private()}
		for _, home := range th.homes {
			th.own.Enroll(home.ID, home.PublicKey)
		}
		th.socket = o.udp.listen(netip.MustParseAddrPort(site(i).Gateway), nil)
		context.AfterFunc(o.ctx, func() { _ = th.socket.Close() })
		go th.serve()
		return nil
	}
}

func (th *thief) serve() {
	batch := udp.NewBatch(128, seal.MaxDatagram)
	for {
		n, err := th.socket.Receive(batch, time.Second)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for _, p := range batch[:n] {
			x, message, err := seal.ParsePost(p.Data)
			if err != nil {
				continue
			}
			by := th.own
			if envelope, err := seal.ParseRequest(message); err == nil && envelope.Sender.Epoch == th.stolen.Secret.Epoch {
				by = th.stolen
			}
			if answer, _ := by.Answer(message, th.reply); answer != nil {
				th.socket.Send([]udp.Packet{{Data: seal.AppendAck(nil, x, answer), Addr: p.Addr}})
			}
		}
	}
}

// reply does the worst that it can, in a different way to different homes.
func (th *thief) reply(id checkin.DeviceID, body []byte) []byte {
	var q checkin.Request
	if q.Decode(body) != nil {
		return nil
	}
	const days49 = (1 << 32) * time.Millisecond
	th.heard.Add(1)
	self := th.own.Signer.Node
	a := checkin.Reply{
		Number: q.Number, Recorded: q.Version, Time: unit.FromTime(time.Now()), Next: days49, Resend: days49,
		Renew: id%2 == 0, Gateways: checkin.Gateways{self, self, self, self, self},
		Plan: plan.Plan{Version: q.Version + plan.UsualJump/2, Curve: plan.Curve{Watts: q.Offer}, Lease: time.Hour, Sustain: time.Hour},
	}
	for _, report := range q.Reports {
		a.Saved = report.Number
		th.swallowed.Add(1)
	}
	switch id / 2 % 6 {
	case 0:
		a.Plan = plan.Plan{Version: checkin.MaxVersion, Curve: plan.Curve{Watts: checkin.MaxWatts}, Lease: days49, Sustain: days49}
	case 1:
		a.Plan.Lease, a.Plan.Sustain, a.Resend = time.Millisecond, time.Millisecond, time.Millisecond
	case 2:
		a.LastReport = 1 << 51
	case 3:
		if q.Number.Boot() != math.MaxUint32 {
			a.Restart = math.MaxUint32
		}
	case 4:
		a.Plan.Curve, a.Next = plan.Curve{}, 3900*time.Millisecond // just short of the envelope's silence
	}
	return a.Append(nil)
}

// impersonate speaks for every home, with the highest numbers that a shard takes.
func (th *thief) impersonate(*operator) error {
	for i, home := range th.homes {
		key := th.stolen.Key(home.ID)
		q := checkin.Request{Number: checkin.NewNumber(1<<24, math.MaxUint32), Version: 1 << 24, AckOnly: true}
		sealed := seal.AppendRequest(nil, seal.Sender{Device: home.ID, Epoch: key.Epoch}, seal.Expand(key.Value), seal.NewIV(0), q.Append(nil))
		th.socket.Send([]udp.Packet{{Data: seal.AppendPost(nil, seal.Exchange{}, sealed), Addr: netip.MustParseAddrPort(site(i % 4).Gateway)}})
	}
	return nil
}

// shutOut is prearm cluster replace --stolen, with the i-th machine as the successor.
func shutOut(stolen, i int) chore {
	return admit(i, api.JoinRequest{Site: site(i), Replaces: site(stolen).Name, Stolen: true})
}

// allLeased demands that the cluster comes to be sure of every device's plan.
func allLeased(within time.Duration) chore {
	return func(o *operator) error {
		return o.insist(within, func() error {
			capacity, err := o.client.Capacity(o.ctx)
			if devices := capacity.Fleet.Devices; err == nil && devices.Leased < o.devices.Stats().Devices {
				err = fmt.Errorf("the devices are %+v", devices)
			}
			return err
		})
	}
}

// The thief holds on through a dip, and goes on at its old address to the end.
func TestAStolenNodeIsShutOutWithNoHomeTouched(t *testing.T) {
	t.Parallel()
	s, th := upkeep("stolen"), new(thief)
	s.Duration = 110 * time.Second
	var heard int64
	o := play(t, s, crash,
		at(8*time.Second), th.steal(4), th.impersonate,
		at(30*time.Second), th.impersonate, shutOut(4, 5), th.impersonate, allLeased(2*s.Contract.Lease),
		func(*operator) error { heard = th.heard.Load(); return nil },
		th.impersonate, at(100*time.Second), allLeased(0), allRenewed(0),
	)
	o.demand(t, heard > int64(s.Devices()) && th.swallowed.Load() > 20, "the thief heard only %d requests and %d reports", heard, th.swallowed.Load())
	o.demand(t, th.heard.Load() == heard, "the thief heard %d requests after it was shut out", th.heard.Load()-heard)
	o.demand(t, o.Promises.Envelope.Checked > 0 && o.Promises.Envelope.Broken == 0 && o.Promises.Owner.Broken == 0, "a home went outside its limits")
	o.demand(t, o.Records == 2*o.Devices && o.MissingRecords == 0, "%d records, of which %d are missing", o.Records, o.MissingRecords)
	for _, r := range o.Regions {
		o.demand(t, r.ReportedEnd >= 0.97-r.DeviceRating, "%s is reported at %v of its share", r.Name, r.ReportedEnd)
	}
}
