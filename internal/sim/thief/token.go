package thief

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/fleet"
	"prearm/internal/sim/rig"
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
	// TokenName is the name of the stolen token.
	TokenName = "stolen"
	// The thief's own devices, its phantoms, could take the whole contract.
	phantomCount  = 10
	phantomRating = 20 * unit.Kilowatt
	// maxSuspensions keeps the attack on a larger fleet short.
	maxSuspensions = 200
)

// A Token is a thief that has a token, and can reach the API and the gateways.
type Token struct {
	// Sold is the contract that the thief set at SoldAt, if it could.
	Sold   api.Contract
	SoldAt time.Time
	// Phantoms are the devices that it enrolled.
	Phantoms []api.Credential

	target *Target
	role   fleet.Role
	secret string
	// stolen has the token, and spare one that the thief made with it.
	stolen, spare *client.Client
	homes         []api.Device
	streaming     atomic.Bool
}

// StealToken makes a token of the given role, and hands it to a thief.
func StealToken(ctx context.Context, target *Target, role fleet.Role) (*Token, error) {
	token, err := target.Operator.CreateToken(ctx, TokenName, role.String())
	if err != nil {
		return nil, err
	}
	stolen, err := target.Connect(token.Secret)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, stolen.Close)
	homes, err := target.devices(ctx)
	return &Token{target: target, role: role, secret: token.Secret, stolen: stolen, spare: stolen, homes: homes}, err
}

// A misdeed is one use of a stolen token, and the least role that allows it.
type misdeed struct {
	name string
	role fleet.Role
	do   func(context.Context) error
}

func (th *Token) misdeeds() []misdeed {
	byAuthority := func(method, path string) misdeed {
		return misdeed{method + " " + path, fleet.Authority, func(ctx context.Context) error { return th.stolen.Call(ctx, method, path, struct{}{}, nil) }}
	}
	return []misdeed{
		{"spoil a statement", fleet.Operate, th.spoilStatement},
		{"forge the meter's readings", fleet.Meter, th.forgeReadings},
		{"watch the reserve", fleet.Read, th.watch},
		{"sell too much, on the longest lease", fleet.Operate, th.oversell},
		{"enrol devices of its own", fleet.Operate, th.enrolPhantoms},
		{"suspend homes", fleet.Operate, th.suspendHomes},
		{"take a backup", fleet.Administer, func(ctx context.Context) error { return th.stolen.Backup(ctx, io.Discard) }},
		{"take over the tokens", fleet.Administer, th.takeOverTokens},
		{"discard the secrets again and again", fleet.Administer, th.churnSecrets},
		byAuthority(http.MethodPost, "/v1/nodes"),
		byAuthority(http.MethodPost, "/v1/nodes/"+rig.NodeName(0)+"/drain"),
		byAuthority(http.MethodPut, "/v1/keys/directory"),
		byAuthority(http.MethodPost, "/v1/decisions"),
		byAuthority(http.MethodPut, "/v1/meter"),
		byAuthority(http.MethodPut, "/v1/retention"),
		byAuthority(http.MethodPost, "/v1/token-resets"),
		byAuthority(http.MethodPost, "/v1/confirmations"),
		byAuthority(http.MethodDelete, "/v1/devices/"+th.homes[0].ID.String()),
	}
}

// DoItsWorst tries every misdeed, and checks that exactly those which the role allows succeed. Some
// attacks go on until ctx ends.
func (th *Token) DoItsWorst(ctx context.Context) error {
	for _, m := range th.misdeeds() {
		err := m.do(ctx)
		if allowed := th.role.Allows(m.role); allowed && err != nil || !allowed && !refusedWith(http.StatusForbidden, err) {
			return fmt.Errorf("a thief with the role %v tried to %s: %w", th.role, m.name, err)
		}
	}
	return nil
}

// HasDoneHarm checks that the attacks had an effect, so that the drill cannot pass because the thief
// achieved nothing.
func (th *Token) HasDoneHarm(ctx context.Context) error {
	if th.streaming.Load() != th.role.Allows(fleet.Read) {
		return errors.New("the thief's stream has ended")
	}
	if !th.role.Allows(fleet.Operate) {
		return nil
	}
	devices, err := th.target.devices(ctx)
	var taken unit.Watts
	for _, d := range devices {
		if d.Rating == phantomRating*th.target.Scale {
			taken += d.Ceiling
		}
	}
	if err == nil && taken < 55*unit.Kilowatt*th.target.Scale {
		err = fmt.Errorf("the thief's devices hold only %d W, which is under half of the contract", taken)
	}
	return err
}

// IsShutOut checks that within the given time no honest node accepts the thief's tokens, and that
// every misdeed then fails.
func (th *Token) IsShutOut(ctx context.Context, within time.Duration) error {
	deadline := time.Now().Add(within)
	err := th.isRefusedEverywhere(ctx)
	for err != nil && time.Now().Before(deadline) {
		time.Sleep(200 * time.Millisecond)
		err = th.isRefusedEverywhere(ctx)
	}
	for _, m := range th.misdeeds() {
		if tried := m.do(ctx); !refusedWith(http.StatusUnauthorized, tried) {
			err = errors.Join(err, fmt.Errorf("the thief tried again to %s: %w", m.name, tried))
		}
	}
	return err
}

func (th *Token) isRefusedEverywhere(ctx context.Context) error {
	if th.streaming.Load() {
		return errors.New("the thief's stream goes on")
	}
	for _, c := range []*client.Client{th.stolen, th.spare} {
		for i := range honestNodes {
			if _, err := c.At(i).Whoami(ctx); !refusedWith(http.StatusUnauthorized, err) {
				return fmt.Errorf("node %d answers the thief: %w", i, err)
			}
		}
	}
	return nil
}

// refusedWith reports whether a node answered a call with the given status.
func refusedWith(status int, err error) bool {
	problem, answered := errors.AsType[*api.Problem](err)
	return answered && problem.Status == status
}

func (th *Token) spoilStatement(ctx context.Context) error {
	if _, err := th.stolen.Settle(ctx, 1); err != nil {
		return err
	}
	statement, err := th.stolen.Exclude(ctx, 1, th.homes[0].ID, "out of spite")
	if err == nil {
		_, err = th.stolen.CloseStatement(ctx, 1, statement.Revision)
	}
	return err
}

// forgeReadings invents a dip an hour ago, one now, and one that is yet to come.
// Between those it posts calm readings ahead of the true meter, to hide a true dip.
func (th *Token) forgeReadings(ctx context.Context) error {
	const calmFor = 45 // seconds, within the minute that a sample may be ahead
	dip := []float64{50, 49.5, 49.5, 50}
	post := func(from time.Time, readings []float64) error {
		var samples []api.Sample
		for i, hz := range readings {
			samples = append(samples, api.Sample{Time: from.Add(time.Duration(i) * time.Second), Hz: hz})
		}
		return th.stolen.PostMeter(ctx, samples)
	}
	calm := slices.Repeat([]float64{50}, calmFor)
	if err := post(time.Now().Add(-time.Hour), slices.Concat(dip, calm)); err != nil {
		return err
	}
	return post(time.Now(), slices.Concat(dip, calm, dip))
}

func (th *Token) watch(ctx context.Context) error {
	if _, err := th.stolen.Capacity(ctx); err != nil {
		return err
	}
	th.streaming.Store(true)
	go func() {
		defer th.streaming.Store(false)
		_ = th.stolen.WatchCapacity(ctx, func(api.Capacity) {}) // until it is refused
	}()
	return nil
}

func (th *Token) oversell(ctx context.Context) error {
	blockStart := time.Now().Truncate(time.Hour).Add(2 * time.Hour) // never within the drill
	kW := unit.Kilowatt * th.target.Scale
	theirs := api.Contract{
		Lease: api.InSeconds(contract.MaxLease), Sustain: api.InSeconds(contract.MaxSustain),
		Shares: map[string]unit.Watts{"north": 100 * kW, "south": 60 * kW},
		Blocks: []api.Block{{From: blockStart, To: blockStart.Add(24 * time.Hour), Shares: map[string]unit.Watts{"north": 40 * kW, "south": 25 * kW}}},
	}
	_, err := th.stolen.Overselling().SetContract(ctx, theirs)
	if err == nil {
		th.Sold = theirs
		th.SoldAt = time.Now()
	}
	return err
}

func (th *Token) suspendHomes(ctx context.Context) error {
	for _, home := range th.homes[:min(len(th.homes), maxSuspensions)] {
		if err := th.stolen.Suspend(ctx, home.ID); err != nil {
			return err
		}
	}
	return nil
}

func (th *Token) takeOverTokens(ctx context.Context) error {
	tokens, err := th.stolen.Tokens(ctx)
	if err != nil {
		return err
	}
	spare, err := th.stolen.CreateToken(ctx, "wall", fleet.Administer.String())
	th.spare = th.stolen.WithToken(spare.Secret)
	for _, token := range tokens {
		if token.Name != TokenName {
			err = errors.Join(err, th.stolen.RevokeToken(ctx, token.Name))
		}
	}
	return err
}

func (th *Token) churnSecrets(ctx context.Context) error {
	discard := func() error {
		_, err := th.stolen.RotateKeys(ctx, api.Rotation{Discard: true})
		return err
	}
	if err := discard(); err != nil {
		return err
	}
	go func() {
		for clock.Sleep(ctx, 2*time.Second) && discard() == nil {
		}
	}()
	return nil
}

func (th *Token) enrolPhantoms(ctx context.Context) error {
	applicants := make([]api.Applicant, phantomCount)
	for i := range applicants {
		name := fmt.Sprint("phantom-", i)
		applicants[i] = api.Applicant{
			Name: name, Region: []string{"north", "south"}[i%2], Kind: checkin.Battery, Rating: phantomRating * th.target.Scale,
			PublicKey: handshaketest.DeviceKey(name).Public(),
		}
	}
	credentials, err := th.stolen.Enroll(ctx, applicants, nil)
	if err != nil {
		return err
	}
	th.Phantoms = credentials
	for i := range credentials {
		socket, err := th.target.Listen()
		if err != nil {
			return err
		}
		go th.playPhantom(ctx, socket, &credentials[i])
	}
	return nil
}

// playPhantom is a device with no equipment. It offers its whole rating, and keeps the rules.
func (th *Token) playPhantom(ctx context.Context, s udp.Conn, credential *api.Credential) {
	defer s.Close()
	line := handshake.NewClient(credential.Handshake(handshaketest.DeviceKey(credential.Name)), handshake.Kept{})
	batch := udp.NewBatch(1, seal.MaxDatagram)
	ask := func(message []byte) []byte {
		s.Send([]udp.Packet{{Data: seal.AppendPost(nil, seal.Exchange{}, message), Addr: th.target.Gateways[0]}})
		if n, _ := s.Receive(batch, time.Second); n == 0 {
			return nil
		}
		_, answer, _ := seal.ParseAck(batch[0].Data)
		return answer
	}
	q := checkin.Request{Offer: credential.Rating}
	for count := uint32(1); clock.Sleep(ctx, time.Second); count++ {
		q.Number = checkin.NewNumber(1, count)
		if reply, ok := handshaketest.CheckIn(line, q, ask); ok && reply.Plan.Version != 0 {
			q.Version = reply.Plan.Version
			q.Curve = reply.Plan.Curve
			q.Left = reply.Plan.Lease - 3*time.Second
		}
	}
}
