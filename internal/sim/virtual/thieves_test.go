package virtual

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/core/fleet"
	"prearm/internal/node/nodedir"
	"prearm/internal/sim/history"
	"prearm/internal/sim/thief"
	"prearm/internal/sys/udp"
)

// The last of the five machines is the one that is stolen, and a sixth replaces it.
const (
	stolenMachine    = 4
	successorMachine = 5
)

// thieves turns the attacks of package thief into chores.
type thieves struct {
	token *thief.Token
	node  *thief.Node
	// heard is how many requests the stolen node had heard when every home was armed again.
	heard int64
}

func (o *operator) target() *thief.Target {
	port := uint16(1000)
	target := &thief.Target{
		Operator: o.client, Scale: 1,
		Connect: func(token string) (*client.Client, error) {
			profile := o.profile
			profile.Token = token
			return o.dial(profile)
		},
		Listen: func() (udp.Conn, error) {
			port++
			return o.udp.listen(netip.AddrPortFrom(attacker, port), nil), nil
		},
	}
	for i := range target.Gateways {
		target.Gateways[i] = netip.MustParseAddrPort(site(i).Gateway)
	}
	return target
}

// untilLastDip returns the context of attacks that go on in the background. They must end before the run does.
func (o *operator) untilLastDip() context.Context {
	ctx, cancel := context.WithCancel(o.ctx)
	time.AfterFunc(time.Until(o.zero.Add(lastDipAt+time.Second)), cancel)
	return ctx
}

func (th *thieves) stealToken(role fleet.Role) chore {
	return func(o *operator) (err error) {
		th.token, err = thief.StealToken(o.ctx, o.target(), role)
		return err
	}
}

func (th *thieves) misuseToken(o *operator) error {
	err := th.token.DoItsWorst(o.untilLastDip())
	if !th.token.SoldAt.IsZero() {
		o.noteSale(th.token.Sold, th.token.SoldAt)
	}
	return err
}

func (th *thieves) tokenHasDoneHarm(o *operator) error { return th.token.HasDoneHarm(o.ctx) }

func (th *thieves) tokenIsShutOut(o *operator) error { return th.token.IsShutOut(o.ctx, 2*time.Second) }

// noteSale tells the checker of a contract that the scenario does not have.
func (o *operator) noteSale(c api.Contract, at time.Time) {
	o.afterwards = append(o.afterwards, func(record history.Folder) error { return thief.RecordSale(record, c, at) })
}

func (th *thieves) stealNode(o *operator) (err error) {
	m := o.machines[stolenMachine]
	m.Kill()
	o.robbed = true
	socket := o.udp.listen(netip.MustParseAddrPort(site(stolenMachine).Gateway), nil)
	th.node, err = thief.StealNode(o.ctx, o.target(), m.identity, m.disk, nodedir.DataPath(folder, m.name), socket)
	if err != nil {
		return err
	}
	o.afterwards = append(o.afterwards, th.node.Confess)
	return m.WipeDisk()
}

func (th *thieves) use(tactic thief.Tactic) chore {
	return func(*operator) error {
		th.node.Use(tactic)
		return nil
	}
}

func (th *thieves) impersonate(*operator) error {
	th.node.Impersonate()
	return nil
}

// flood lasts only a few seconds, since handshakes cost as much to play as to make.
func (th *thieves) flood(o *operator) error {
	ctx, cancel := context.WithCancel(o.ctx)
	time.AfterFunc(3*time.Second, cancel)
	return th.node.Flood(ctx)
}

func (th *thieves) misleadTheOperator(o *operator) error {
	listener, err := o.tcp.Host(o.machines[stolenMachine].id).Listen(site(stolenMachine).API)
	if err != nil {
		return err
	}
	return th.node.MisleadTheOperator(o.ctx, listener, o.authority, th.token)
}

func (th *thieves) joinMesh(o *operator) error {
	host := o.tcp.Host(o.machines[stolenMachine].id)
	listener, err := host.Listen(site(stolenMachine).Mesh)
	if err != nil {
		return err
	}
	return th.node.JoinMesh(o.untilLastDip(), listener, host.Dial)
}

func (th *thieves) bypassTheAPI(o *operator) error { return th.node.BypassTheAPI(o.ctx, th.token) }

func (th *thieves) isGivenSecrets(want bool) chore {
	return func(o *operator) error { return th.node.IsGivenSecrets(o.ctx, want) }
}

// shutOutNode is prearm cluster replace --stolen.
func (th *thieves) shutOutNode(o *operator) error {
	request := api.JoinRequest{Site: site(successorMachine), Replaces: site(stolenMachine).Name, Stolen: true}
	err := admit(successorMachine, request)(o)
	th.node.NoteShutOut()
	return err
}

func (th *thieves) noteHeard(*operator) error {
	th.heard = th.node.Heard.Load()
	return nil
}

// demandHeardOnlyUntilShutOut demands that the stolen node did harm, and that no home went back to it.
func (th *thieves) demandHeardOnlyUntilShutOut(t *testing.T, o outcome) {
	t.Helper()
	heard, swallowed := th.node.Heard.Load(), th.node.Swallowed.Load()
	o.demand(t, heard > int64(o.Devices) && swallowed > 20, "the thief heard only %d requests and %d reports", heard, swallowed)
	o.demand(t, heard == th.heard, "the thief heard %d requests after it was shut out", heard-th.heard)
}
