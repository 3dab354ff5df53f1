package fleet

import (
	"crypto/ed25519"
	"testing"
	"time"

	"prearm/internal/core/sales"
	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/directory"
)

func TestWhenSecretsRotateAndRetire(t *testing.T) {
	const day = 24 * time.Hour
	keys := Keys{Secrets: []SecretName{{Epoch: 1}, {Epoch: 2, Made: zero}}}
	for name, c := range map[string]struct {
		calendar, known time.Duration
		lost            bool
		rotate, retire  bool
	}{
		"just made":                      {calendar: time.Hour, known: time.Hour},
		"half a day old":                 {calendar: day / 2, known: day / 2, retire: true},
		"a day old, across restarts":     {calendar: day, known: time.Hour, rotate: true},
		"a day old, by a stopped clock":  {known: day, rotate: true, retire: true},
		"clocks a year ahead, at once":   {calendar: 365 * day, known: time.Minute},
		"clocks a year ahead, for long":  {calendar: 365 * day, known: time.Hour, rotate: true},
		"clocks a year behind, for long": {calendar: -365 * day, known: time.Hour, rotate: true},
		"on its way from a peer":         {known: time.Second, lost: true},
		"lost with its maker":            {known: 3 * time.Second, lost: true, rotate: true},
	} {
		rotate, retire := keys.RotationDue(zero.Add(c.calendar), c.known, !c.lost), keys.RetirementDue(c.known)
		if rotate != c.rotate || retire != c.retire {
			t.Errorf("%s: rotate is %v, and retire %v", name, rotate, retire)
		}
	}
}

func TestASecretMadeBeforeADiscardIsRefused(t *testing.T) {
	g := founded(t)
	for range maxSecrets + 1 {
		g.must(Command{Change: &Rotate{Revision: g.Config.Keys.Revision, Fingerprint: []byte{1}}})
	}
	if secrets := g.Config.Keys.Secrets; len(secrets) != maxSecrets || secrets[0].Epoch != 2 {
		t.Errorf("the secrets are %v", secrets)
	}
	early := &Rotate{Revision: g.Config.Keys.Revision, Fingerprint: []byte{1}}
	g.must(Command{Change: &Rekey{Discard: true}})
	g.refuses(Command{Change: early}, "changed meanwhile")
	if keys := g.Config.Keys; len(keys.Secrets) != 0 || !keys.Wanted {
		t.Errorf("the keys are %+v", keys)
	}
}

func TestADirectoryNeverGoesBack(t *testing.T) {
	g, authority := founded(t), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	g.Config.Keys.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
	publish := func(serial uint64) Command {
		return Command{Change: &Publish{Directory: directory.Directory{Serial: serial, Nodes: []directory.Node{{ID: 1}}}.Sign(authority).Signed}}
	}
	g.must(publish(2))
	g.must(publish(2))
	g.refuses(publish(1), "no newer")
}

func TestOnlyADirectoryThatDropsANodeCallsForANewSecret(t *testing.T) {
	g, authority := founded(t), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	g.Config.Keys.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
	for i, step := range []struct {
		nodes  []directory.Node
		wanted bool
	}{
		{[]directory.Node{{ID: 1}}, true},
		{[]directory.Node{{ID: 1}, {ID: 2}}, false},
		{[]directory.Node{{ID: 2}, {ID: 3}, {ID: 4}}, true},
		{[]directory.Node{{ID: 2, UDP: "elsewhere"}, {ID: 3}, {ID: 4}, {ID: 5}}, true},
	} {
		g.must(Command{Change: &Rotate{Revision: g.Config.Keys.Revision, Fingerprint: []byte{1}}})
		g.must(Command{Change: &Publish{Directory: directory.Directory{Serial: uint64(1 + i), Nodes: step.nodes}.Sign(authority).Signed}})
		if g.Config.Keys.Wanted != step.wanted {
			t.Errorf("after %v, a new secret is wanted: %v", step.nodes, !step.wanted)
		}
	}
}

func TestAnAcceptedLossBarsTheSerialsThatItMayHaveTakenBack(t *testing.T) {
	g, authority := founded(t), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	g.Config.Keys.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
	publish := func(serial uint64) Command {
		return Command{Change: &Publish{Directory: directory.Directory{Serial: serial, Nodes: []directory.Node{{ID: 1}}}.Sign(authority).Signed}}
	}
	g.must(publish(1))
	g.must(Command{Change: &Loss{Group: 1, Number: 1}}) // a shard holds no directory
	g.must(publish(2))
	g.must(Command{Change: &Loss{Number: 1}})
	g.refuses(publish(3), "before the accepted loss")
	g.must(Command{Change: &Loss{Number: 2}})
	g.refuses(publish(202), "before the accepted loss")
	g.must(publish(203))
	g.must(publish(204))

	g.Config.Keys.Skip = 1 << 60 // as a stolen leader might, to keep its replacement out
	g.must(publish(205 + MaxSkip))
}

func TestAContractOutsideTheEnvelopeIsRefused(t *testing.T) {
	g := founded(t)
	g.Config.Envelope.Lease = 5 * time.Minute
	long := g.Config.Schedule.Standing
	long.Lease = 6 * time.Minute
	g.refuses(Command{Change: &Amend{Schedule: contract.Schedule{Standing: long}}}, "outside their envelope")
}

func TestWordOfATheftDestroysTheSecretsAndReachesTheShards(t *testing.T) {
	g, authority := founded(t), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	g.Config.Keys.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
	g.Config.Keys.Secrets = []SecretName{{Epoch: 1}}
	before := g.Config.Assignment(1)
	g.must(Command{Change: &Publish{Directory: directory.Directory{Serial: 2, LastTheft: 2, Nodes: []directory.Node{{ID: 1}}}.Sign(authority).Signed}})
	if after := g.Config.Assignment(1); len(g.Config.Keys.Secrets) > 0 || !after.Supersedes(before) || after.LastTheft != 2 {
		t.Errorf("the keys are %+v, and a shard is told %+v", g.Config.Keys, after)
	}
}

// B1150. The contract was set again, and the tokens were confirmed, before the other restore ran.
func TestCallingHomesBackForgetsAllTimeSinceTheRestore(t *testing.T) {
	g, authority := founded(t), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	g.Config.Keys.Authority = checkin.PublicKey(authority.Public().(ed25519.PublicKey))
	g.doAt(time.Minute, Command{Change: &TrustWall{Trust: true}})
	g.doAt(2*time.Minute, selling(1000))
	g.doAt(3*time.Minute, Command{Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}})
	g.doAt(4*time.Minute, selling(1000))
	g.Config.Tokens = []Token{{Name: "older", Created: zero}, {Name: g.Config.RestoreToken(), Created: zero}, {Name: "newer", Created: g.Time}}

	signed := directory.Directory{Serial: 2, LastTheft: 2, Nodes: []directory.Node{{ID: 1}}}.Sign(authority).Signed
	g.doAt(2*time.Hour, Command{Change: &Publish{Directory: signed, Recalls: true}})
	g.doAt(2*time.Hour+time.Minute, selling(1000))
	if missed := g.Periods(settlement.Span{From: zero.Add(time.Hour), To: zero.Add(90 * time.Minute)}); missed[0].Source != sales.Assumed {
		t.Errorf("the missed half hour is %+v", missed[0])
	}
	for _, token := range g.Config.Tokens {
		if token.Unconfirmed != (token.Name == "older") {
			t.Errorf("token %q is unconfirmed: %v", token.Name, token.Unconfirmed)
		}
	}
	for _, id := range g.Config.Topology.Shards() {
		if orders := g.NextOrders(id); len(orders) != 1 || orders[0].Past[len(orders[0].Past)-1].To != zero.Add(2*time.Hour) {
			t.Errorf("shard %d is told %+v", id, orders)
		}
	}
}
