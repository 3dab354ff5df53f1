package fleet

import (
	"fmt"
	"slices"
	"testing"

	"prearm/internal/core/alarm"
	"prearm/internal/core/settlement"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/unit"
)

// overtaken applies a command that an actor sent at a turn.
func (g *group) overtaken(actor string, sent Turn, c Command) bool {
	c.Actor, c.After = actor, &sent
	refusal := g.Apply(g.entry(c))
	return refusal != nil && refusal.Ground == Overtaken
}

// The log itself judges, so it does not matter where the command was held up.
func TestALateCommandIsRefusedOnlyIfItWouldUndoItsSenderOrTheAuthority(t *testing.T) {
	grant := Command{Change: &Grant{Token: NewToken("meter", Meter, "a", zero)}}
	post := Command{Change: &Measure{Samples: []settlement.Sample{{At: zero, Frequency: 50_000}}}}
	for name, c := range map[string]struct {
		late, next Command
		by         string
		refused    bool
	}{
		"the same token":        {Command{Change: &Withdraw{Name: "meter"}}, grant, "ann", true},
		"another token":         {Command{Change: &Withdraw{Name: "other"}}, grant, "ann", false},
		"a thief's change":      {Command{Change: &Withdraw{Name: "meter"}}, grant, "thief", false},
		"a refused revocation":  {grant, Command{Change: &Withdraw{Name: "meter"}}, "ann", true},
		"a reset":               {grant, Command{Change: &ResetTokens{Token: NewToken("admin", Administer, "b", zero)}}, AuthorityActor, true},
		"one of all":            {suspend(0), suspend(7), "ann", true},
		"another device":        {suspend(8), suspend(7), "ann", false},
		"a reopening":           {Command{Change: &Close{Event: 1}}, Command{Change: &Reopen{Event: 1}}, AuthorityActor, true},
		"another event":         {Command{Change: &Close{Event: 1}}, Command{Change: &Reopen{Event: 11}}, AuthorityActor, false},
		"sign-in, since off":    {Command{Change: &Provider{Issuer: "https://id.example.com"}}, Command{Change: &Provider{}}, AuthorityActor, true},
		"a later time zone":     {Command{Change: &TimeZone{Name: "UTC"}}, Command{Change: &TimeZone{Name: "Europe/Oslo"}}, "ann", true},
		"a later test":          {Command{Change: &StopTest{}}, Command{Change: &Test{Region: "north"}}, AuthorityActor, true},
		"a test, since stopped": {Command{Change: &Test{Region: "north"}}, Command{Change: &StopTest{}}, "ann", true},
		"the meter's next post": {post, post, "ann", false},
	} {
		g := founded(t)
		sent := g.Turn()
		if g.overtaken(c.by, sent, c.next) || g.overtaken("ann", sent, c.late) != c.refused {
			t.Errorf("%s: want refused to be %v", name, c.refused)
		}
		if g.overtaken("ann", g.Turn(), c.late) {
			t.Errorf("%s: it is refused when it is sent again", name)
		}
	}
}

func TestOnlyChangesThatHaveNoOppositePassTheFenceUnjudged(t *testing.T) {
	var unfenced []string
	for _, k := range kinds {
		x := k.empty()
		switch x := x.(type) { // these are about what they name
		case *Grant:
			x.Token.Name = "x"
		case *Withdraw:
			x.Name = "x"
		case *Ordering:
			*x = *suspend(7).Change.(*Ordering)
		case *Extension:
			*x = *everyField()["Extension.Regions"].(*Extension)
		}
		if k.subject(x) == "" {
			unfenced = append(unfenced, nameOf(x))
		}
	}
	if slices.Sort(unfenced); !slices.Equal(unfenced, []string{"Expire", "FileEarnings", "Publish", "Rekey", "Retract", "Revise", "SignIn", "Upgrade"}) {
		t.Errorf("these have no fence: %v", unfenced)
	}
}

func TestALateAcknowledgementDoesNotMuteAnAlarmThatHasGotWorse(t *testing.T) {
	g := founded(t)
	see := func(severity alarm.Severity) {
		g.must(Command{Change: &Seen{Alarms: []alarm.Alarm{{Key: alarm.Key{Code: "trouble"}, Severity: severity, Began: zero}}}})
	}
	see(1)
	sent, seen := g.Turn(), Command{Change: &Acknowledge{Alarm: 1}}
	if see(2); !g.overtaken("ann", sent, seen) || g.Alarms.Find(1).AcknowledgedBy != "" {
		t.Errorf("the alarm is %+v", g.Alarms.Find(1))
	}
	sent = g.Turn()
	if see(2); g.overtaken("ann", sent, seen) || g.Alarms.Find(1).AcknowledgedBy != "ann" {
		t.Errorf("once it has been seen again, the alarm is %+v", g.Alarms.Find(1))
	}
}

func TestATurnThatTheFenceCannotJudgeIsRefused(t *testing.T) {
	g := founded(t)
	first := g.Turn()
	for i := range maxMarks + 1 {
		g.overtaken("bob", g.Turn(), Command{Change: &Withdraw{Name: fmt.Sprint("t", i)}})
	}
	now := g.Turn()
	for _, turn := range []Turn{first, {now.Epoch + 1, now.Number}, {now.Epoch, now.Number + 1}} {
		if !g.overtaken("ann", turn, Command{Change: &Withdraw{Name: "meter"}}) {
			t.Errorf("at %v, %v is taken", now, turn)
		}
	}
	if len(g.Fence.Marks) != maxMarks {
		t.Errorf("%d marks are kept", len(g.Fence.Marks))
	}
}

func TestAnAmendmentOfAnOldConfigMayComeAgainUnderItsID(t *testing.T) {
	g := founded(t)
	c := Command{ID: 1, Change: &Amend{Schedule: g.Config.Schedule, IfVersion: g.Config.Version + 1}}
	g.refuses(c, "try again")
	c.Change.(*Amend).IfVersion = g.Config.Version
	g.must(c)
	if g.must(c); g.Config.Version != c.Change.(*Amend).IfVersion+1 {
		t.Errorf("version %d has become %d", c.Change.(*Amend).IfVersion, g.Config.Version)
	}
}

// repeatUndoes sets a contract, has others change it and do more, and reports whether a repeat of the first then takes effect.
func repeatUndoes(t *testing.T, more func(g *group, id uint64)) bool {
	g := founded(t)
	g.amendTo(1, 300)
	g.amendTo(2, 200)
	for id := range uint64(maxOutcomes + 50) {
		more(g, id+3)
	}
	if n := len(g.Outcomes); n > maxOutcomes+2 {
		t.Errorf("%d outcomes are kept", n)
	}
	g.amendTo(1, 300)
	return g.Config.Schedule.Standing.Shares["north"] != 200
}

func (g *group) amendTo(id uint64, north unit.Watts) {
	g.must(Command{ID: id, Change: &Amend{Schedule: contract.Schedule{Standing: sold(contract.Static, north, 100)}, IfVersion: g.Config.Version}})
}

func TestBulkWorkDoesNotLetARepeatedContractUndoALaterOne(t *testing.T) {
	for name, more := range map[string]func(*group, uint64){
		"suspensions": func(g *group, id uint64) {
			g.must(Command{ID: id, Change: &Ordering{Orders: suspend(checkin.DeviceID(id)).Change.(*Ordering).Orders, Note: "suspended"}})
			g.deliver(1)
		},
		"revocations": func(g *group, id uint64) { g.must(Command{ID: id, Change: &Ordering{Note: "revoked"}}) },
	} {
		if repeatUndoes(t, more) {
			t.Errorf("after many %s, the repeat undid a later contract", name)
		}
	}
}
