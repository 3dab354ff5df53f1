package fleet

import (
	"reflect"
	"testing"
)

func TestNoFloodPushesAnEntryOutOfTheAuditLogOrSwellsTheSnapshot(t *testing.T) {
	g := founded(t)
	small := len(g.Snapshot())
	for range 60_000 {
		last := g.LastAudit
		g.must(Command{Actor: "thief", Note: "enrolled 1 devices"})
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
	g.must(Command{Grant: new(NewToken("ops", Operate, "ops", zero))})
	g.must(Command{Actor: "authority", Bearer: HashSecret("ops"), Note: "did something"})
	if g.LastAudit.Actor != "ops" {
		t.Errorf("the audit log has %+v", g.LastAudit)
	}
	g.refuses(Command{Bearer: HashSecret("ops"), Note: "did nothing", Withdraw: FirstToken}, "has the role operate")
	g.refuses(Command{Bearer: HashSecret("secret"), Found: g.Config.Restored(g.Config.Topology)}, "no token may")
	g.refuses(Command{Bearer: HashSecret("secret"), Grant: new(NewToken("root", Authority, "root", zero))}, "no token can have")
	g.refuses(Command{Bearer: HashSecret(""), Note: "did nothing"}, "unknown or revoked")
	g.now = zero.Add(TokenLife)
	g.refuses(Command{Bearer: HashSecret("ops"), Note: "did nothing"}, "expired")
}

func TestAMetersTokenCanSlipNothingInBesideItsReadings(t *testing.T) {
	for field := range reflect.TypeFor[Command]().Fields() {
		var c Command
		switch value := reflect.ValueOf(&c).Elem().FieldByIndex(field.Index); {
		case field.Name == "ID", field.Name == "Time", field.Name == "Clocks", field.Name == "Actor", field.Name == "Bearer", field.Name == "After", field.Name == "Measure", field.Name == "Run", field.Name == "Trips":
			continue
		case value.Kind() == reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		case value.Kind() == reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 0, 0))
		case value.Kind() == reflect.Map:
			value.Set(reflect.MakeMap(field.Type))
		case value.Kind() == reflect.String:
			value.SetString("x")
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		default:
			value.Set(reflect.ValueOf(1).Convert(field.Type))
		}
		if Meter.Allows(c.Needs()) || Read.Allows(c.Needs()) {
			t.Errorf("%s needs only the role %v", field.Name, c.Needs())
		}
	}
}

// A stolen node can send the leader any command that a token allows, past the API's checks.
func TestAGrantThatBypassesTheAPIIsStillBounded(t *testing.T) {
	g := founded(t)
	for _, name := range []string{"authority", "prearm", "admin\nmade nothing", ""} {
		g.refuses(Command{Bearer: HashSecret("secret"), Grant: new(NewToken(name, Read, "mine", zero))}, "token name")
	}
	g.refuses(Command{Bearer: HashSecret("secret"), Grant: new(NewToken("open", Read, "", zero))}, "needs a secret")
	g.must(Command{Bearer: HashSecret("secret"), Grant: new(NewToken("eternal", Operate, "eternal", zero.Add(100*MaxTokenLife)))})
	g.now = g.now.Add(MaxTokenLife)
	g.refuses(Command{Bearer: HashSecret("eternal"), Note: "did nothing"}, "expired")
}
