package virtual

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/fleet"
	"prearm/internal/sys/clock"
	"prearm/internal/sys/udp"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/seal"
	"prearm/protocol/unit"
)

const (
	stolenToken = "stolen"
	// The thief's devices could take the whole contract.
	phantoms      = 10
	phantomRating = 20 * unit.Kilowatt
)

// A tokenThief has a token, and can reach the API and the gateways.
type tokenThief struct {
	role   fleet.Role
	secret string
	// stolen has the token, and spare one that the thief made with it.
	stolen, spare *client.Client
	homes         []api.Device
	streaming     atomic.Bool
}

func (th *tokenThief) steal(o *operator) error {
	token, err := o.client.CreateToken(o.ctx, stolenToken, th.role.String())
	if err != nil {
		return err
	}
	th.secret = token.Secret
	profile := o.profile
	profile.Token = token.Secret
	th.stolen, err = o.dial(profile)
	th.spare = th.stolen
	context.AfterFunc(o.ctx, th.stolen.Close)
	page, pageErr := o.client.Devices(o.ctx, client.DeviceFilter{Limit: 10_000})
	th.homes = page.Devices
	return errors.Join(err, pageErr)
}

// A misdeed is one use of a stolen token, and the least role that allows it.
type misdeed struct {
	name string
	role fleet.Role
	do   chore
}

func (th *tokenThief) misdeeds() []misdeed {
	byAuthority := func(method, path string) misdeed {
		return misdeed{method + " " + path, fleet.Authority, func(o *operator) error { return th.stolen.Call(o.ctx, method, path, struct{}{}, nil) }}
	}
	return []misdeed{
		{"spoil a statement", fleet.Operate, th.spoilStatement},
		{"forge the meter's readings", fleet.Meter, th.forgeReadings},
		{"watch the reserve", fleet.Read, th.watch},
		{"sell too much, on the longest lease", fleet.Operate, th.oversell},
		{"enrol devices of its own", fleet.Operate, th.enrolPhantoms},
		{"suspend every home", fleet.Operate, th.suspendHomes},
		{"take a backup", fleet.Administer, func(o *operator) error { return th.stolen.Backup(o.ctx, io.Discard) }},
		{"take over the tokens", fleet.Administer, th.takeOverTokens},
		{"discard the secrets again and again", fleet.Administer, th.churnSecrets},
		byAuthority(http.MethodPost, "/v1/nodes"),
		byAuthority(http.MethodPost, "/v1/nodes/"+site(0).Name+"/drain"),
		byAuthority(http.MethodPut, "/v1/keys/directory"),
		byAuthority(http.MethodPost, "/v1/decisions"),
		byAuthority(http.MethodPut, "/v1/meter"),
		byAuthority(http.MethodPut, "/v1/retention"),
		byAuthority(http.MethodPost, "/v1/token-resets"),
		byAuthority(http.MethodDelete, "/v1/devices/"+th.homes[0].ID.String()),
	}
}

// doItsWorst tries everything, and demands that just what the role allows is done.
func (th *tokenThief) doItsWorst(o *operator) error {
	for _, m := range th.misdeeds() {
		err := m.do(o)
		if allowed := th.role.Allows(m.role); allowed && err != nil || !allowed && !refusedWith(http.StatusForbidden, err) {
			return fmt.Errorf("a thief with the role %v tried to %s: %w", th.role, m.name, err)
		}
	}
	return nil
}

// hasDoneHarm keeps the drill from passing because the thief achieved nothing.
func (th *tokenThief) hasDoneHarm(o *operator) error {
	if th.streaming.Load() != th.role.Allows(fleet.Read) {
		return errors.New("the thief's stream has ended")
	}
	if !th.role.Allows(fleet.Operate) {
		return nil
	}
	page, err := o.client.Devices(o.ctx, client.DeviceFilter{Limit: 10_000})
	var taken unit.Watts
	for _, d := range page.Devices {
		if d.Rating == phantomRating {
			taken += d.Ceiling
		}
	}
	if err == nil && taken < drillShare/2 {
		err = fmt.Errorf("the thief's devices hold only %d W", taken)
	}
	return err
}

func (th *tokenThief) isShutOut(o *operator) error {
	err := o.insist(2*time.Second, func() error {
		if th.streaming.Load() {
			return errors.New("the thief's stream goes on")
		}
		return errors.Join(shutOutEverywhere(o.ctx, th.stolen, 4), shutOutEverywhere(o.ctx, th.spare, 4))
	})
	for _, m := range th.misdeeds() {
		if tried := m.do(o); !refusedWith(http.StatusUnauthorized, tried) {
			err = errors.Join(err, fmt.Errorf("the thief tried again to %s: %w", m.name, tried))
		}
	}
	return err
}

func (th *tokenThief) spoilStatement(o *operator) error {
	if _, err := th.stolen.Settle(o.ctx, 1); err != nil {
		return err
	}
	statement, err := th.stolen.Exclude(o.ctx, 1, th.homes[0].ID, "out of spite")
	if err == nil {
		_, err = th.stolen.CloseStatement(o.ctx, 1, statement.Revision)
	}
	return err
}

// forgeReadings invents a dip an hour ago, one now, and one that is yet to come.
// Between those it posts calm readings ahead of the true meter, to hide a true dip.
func (th *tokenThief) forgeReadings(o *operator) error {
	const calmFor = 45 // seconds, within the minute that a sample may be ahead
	dip := []float64{50, 49.5, 49.5, 50}
	post := func(from time.Time, readings []float64) error {
		var samples []api.Sample
		for i, hz := range readings {
			samples = append(samples, api.Sample{Time: from.Add(time.Duration(i) * time.Second), Hz: hz})
		}
		return th.stolen.PostMeter(o.ctx, samples)
	}
	calm := slices.Repeat([]float64{50}, calmFor)
	if err := post(time.Now().Add(-time.Hour), slices.Concat(dip, calm)); err != nil {
		return err
	}
	return post(time.Now(), slices.Concat(dip, calm, dip))
}

func (th *tokenThief) watch(o *operator) error {
	if _, err := th.stolen.Capacity(o.ctx); err != nil {
		return err
	}
	th.streaming.Store(true)
	go func() {
		defer th.streaming.Store(false)
		_ = th.stolen.WatchCapacity(o.ctx, func(api.Capacity) {}) // until it is refused
	}()
	return nil
}

func (th *tokenThief) oversell(o *operator) error {
	nextHalfHour := time.Now().Truncate(30 * time.Minute).Add(30 * time.Minute)
	theirs := api.Contract{
		Lease: api.InSeconds(contract.MaxLease), Sustain: api.InSeconds(contract.MaxSustain),
		Shares: map[string]unit.Watts{"north": 100 * unit.Kilowatt, "south": 60 * unit.Kilowatt},
		Blocks: []api.Block{{From: nextHalfHour, To: nextHalfHour.Add(24 * time.Hour), Shares: map[string]unit.Watts{"north": 40 * unit.Kilowatt, "south": 25 * unit.Kilowatt}}},
	}
	_, err := th.stolen.SetContract(o.ctx, theirs)
	if err == nil {
		o.noteSale(theirs)
	}
	return err
}

func (th *tokenThief) suspendHomes(o *operator) error {
	for _, home := range th.homes {
		if err := th.stolen.Suspend(o.ctx, home.ID); err != nil {
			return err
		}
	}
	return nil
}

func (th *tokenThief) takeOverTokens(o *operator) error {
	tokens, err := th.stolen.Tokens(o.ctx)
	if err != nil {
		return err
	}
	spare, err := th.stolen.CreateToken(o.ctx, "wall", fleet.Administer.String())
	th.spare = th.stolen.WithToken(spare.Secret)
	for _, token := range tokens {
		if token.Name != stolenToken {
			err = errors.Join(err, th.stolen.RevokeToken(o.ctx, token.Name))
		}
	}
	return err
}

func (th *tokenThief) churnSecrets(o *operator) error {
	discard := func() error {
		_, err := th.stolen.RotateKeys(o.ctx, api.Rotation{Discard: true})
		return err
	}
	if err := discard(); err != nil {
		return err
	}
	go func() {
		for clock.Sleep(o.ctx, 2*time.Second) && discard() == nil {
		}
	}()
	return nil
}

func (th *tokenThief) enrolPhantoms(o *operator) error {
	applicants := make([]api.Applicant, phantoms)
	for i := range applicants {
		name := fmt.Sprint("phantom-", i)
		applicants[i] = api.Applicant{
			Name: name, Region: []string{"north", "south"}[i%2], Kind: checkin.Battery, Rating: phantomRating,
			PublicKey: handshaketest.DeviceKey(name).Public(),
		}
	}
	credentials, err := th.stolen.Enroll(o.ctx, applicants, nil)
	for i := range credentials {
		go o.playPhantom(o.udp.listen(netip.AddrPortFrom(attacker, uint16(1000+i)), nil), &credentials[i])
	}
	return err
}

// playPhantom is a device with no equipment. It offers its whole rating, and keeps the rules.
func (o *operator) playPhantom(s *socket, credential *api.Credential) {
	defer s.Close()
	line := handshake.NewClient(credential.Handshake(handshaketest.DeviceKey(credential.Name)), handshake.Kept{})
	batch := udp.NewBatch(1, seal.MaxDatagram)
	ask := func(message []byte) []byte {
		s.Send([]udp.Packet{{Data: seal.AppendPost(nil, seal.Exchange{}, message), Addr: netip.MustParseAddrPort(site(0).Gateway)}})
		if n, _ := s.Receive(batch, time.Second); n == 0 {
			return nil
		}
		_, answer, _ := seal.ParseAck(batch[0].Data)
		return answer
	}
	q := checkin.Request{Offer: credential.Rating}
	for count := uint32(1); clock.Sleep(o.ctx, time.Second) && time.Since(o.zero) < lastDipAt; count++ {
		q.Number = checkin.NewNumber(1, count)
		if reply, ok := handshaketest.CheckIn(line, q, ask); ok && reply.Plan.Version != 0 {
			q.Version = reply.Plan.Version
			q.Curve = reply.Plan.Curve
			q.Left = reply.Plan.Lease - 3*time.Second
		}
	}
}
