package fleet

import "testing"

func TestNoTokenOutlivesForgottenEntriesUnlessItIsConfirmed(t *testing.T) {
	for _, lost := range []bool{false, true} {
		g := founded(t)
		note := Command{Bearer: HashSecret("secret"), Change: &Ordering{Note: "a change"}}
		g.must(note)
		g.goBack(g.Snapshot(), lost)
		g.refuses(note, "may have been revoked")
		g.refuses(Command{Change: &Confirmation{Tokens: []string{FirstToken, "nobody"}, Roster: true}}, "none was confirmed")
		g.refuses(note, "may have been revoked")

		g.must(Command{Change: &Confirmation{Tokens: []string{FirstToken}}})
		g.must(note)
		g.refuses(Command{Bearer: note.Bearer, Change: &Confirmation{Roster: true}}, "no token may")
		if !g.Config.RosterUnconfirmed {
			t.Error("the roster is confirmed, though nobody did that")
		}
		if g.must(Command{Change: &Confirmation{Roster: true}}); g.Config.RosterUnconfirmed {
			t.Error("the roster is still unconfirmed")
		}
	}
}
