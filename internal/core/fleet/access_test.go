package fleet

import "testing"

func TestNoFloodPushesAnEntryOutOfTheAuditLogOrSwellsTheSnapshot(t *testing.T) {
	g := founded(t)
	small := len(g.Snapshot())
	for range 60_000 {
		last := g.LastAudit
		g.must(Command{Actor: "thief", Change: &Ordering{Note: "enrolled 1 devices"}})
		if !g.LastAudit.Follows(last) {
			t.Fatalf("%+v does not follow %+v", g.LastAudit, last)
		}
	}
	if size := len(g.Snapshot()); size > small+100 {
		t.Errorf("the snapshot grew from %d bytes to %d", small, size)
	}
}

// The hash is that of: printf '\n1\n1800000000000\nadmin\nbegan a backup' | sha256sum
func TestAnAuditEntrysHashCoversAllOfItAndAllBefore(t *testing.T) {
	first := AuditEntry{}.Next(zero, "admin", "began a backup")
	if first.Hash != "d786cde353516a06debd2af403ee23cb0b924d72e0cddb524ae2e74ee25da93d" {
		t.Errorf("the hash is %s, which is not as documented", first.Hash)
	}
	second := first.Next(zero, "admin", "began a backup")
	for what, edit := range map[string]func(e *AuditEntry){
		"number": func(e *AuditEntry) { e.Number++ },
		"time":   func(e *AuditEntry) { e.Time++ },
		"actor":  func(e *AuditEntry) { e.Actor = "other" },
		"action": func(e *AuditEntry) { e.Action = "" },
	} {
		edited := second
		edit(&edited)
		if edited.Follows(first) {
			t.Errorf("an entry's %s can be edited", what)
		}
	}
	if second.Follows(AuditEntry{}.Next(zero, "admin", "did nothing")) {
		t.Error("an earlier entry can be rewritten")
	}
}

func TestACommandIsAuditedUnderItsTokensNameAndNeedsItsRole(t *testing.T) {
	g := founded(t)
	g.must(Command{Change: &Grant{Token: NewToken("ops", Operate, "ops", zero)}})
	g.must(Command{Actor: "authority", Bearer: HashSecret("ops"), Change: &Ordering{Note: "did something"}})
	if g.LastAudit.Actor != "ops" {
		t.Errorf("the audit log has %+v", g.LastAudit)
	}
	g.refuses(Command{Bearer: HashSecret("ops"), Change: &Withdraw{Name: FirstToken}}, "has the role operate")
	g.refuses(Command{Bearer: HashSecret("secret"), Change: &Founding{Config: *g.Config.Restored(g.Config.Topology)}}, "no token may")
	g.refuses(Command{Bearer: HashSecret("secret"), Change: &Grant{Token: NewToken("root", Authority, "root", zero)}}, "no token can have")
	g.refuses(Command{Bearer: HashSecret(""), Change: &Ordering{Note: "did nothing"}}, "unknown or revoked")
	g.now = zero.Add(TokenLife)
	g.refuses(Command{Bearer: HashSecret("ops"), Change: &Ordering{Note: "did nothing"}}, "expired")
}

func TestAMetersTokenCanSlipNothingInBesideItsReadings(t *testing.T) {
	for name, x := range everyField() {
		if name == "Measure" || name == "Measure.Samples" || name == "Measure.Trips" {
			continue
		}
		if c := (Command{Change: x}); Meter.Allows(c.Needs()) || Read.Allows(c.Needs()) {
			t.Errorf("%s needs only the role %v", name, c.Needs())
		}
	}
}

// A stolen node can send the leader any command that a token allows, past the API's checks.
func TestAGrantThatBypassesTheAPIIsStillBounded(t *testing.T) {
	g := founded(t)
	for _, name := range []string{"authority", "prearm", "admin\nmade nothing", ""} {
		g.refuses(Command{Bearer: HashSecret("secret"), Change: &Grant{Token: NewToken(name, Read, "mine", zero)}}, "token name")
	}
	g.refuses(Command{Bearer: HashSecret("secret"), Change: &Grant{Token: NewToken("open", Read, "", zero)}}, "needs a secret")
	g.must(Command{Bearer: HashSecret("secret"), Change: &Grant{Token: NewToken("eternal", Operate, "eternal", zero.Add(100*MaxTokenLife))}})
	g.now = g.now.Add(MaxTokenLife)
	g.refuses(Command{Bearer: HashSecret("eternal"), Change: &Ordering{Note: "did nothing"}}, "expired")
}
