package ocpp

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyTheOwnersCardsMayCharge(t *testing.T) {
	file := filepath.Join(t.TempDir(), "first-card")
	for _, c := range []struct {
		name           string
		config         Config
		shown, refused string
	}{
		{"the first card", Config{}, "04A1 04a1 FFFF", "FFFF"},
		{"after a restart", Config{}, "FFFF 04A1", "FFFF"},
		{"a list", Config{Cards: []string{"04B2", "04C3"}}, "04A1 04B2 04C3", "04A1"},
		{"any card", Config{AnyCard: true}, "FFFF 04B2", ""},
	} {
		c.config.Listen, c.config.Identity, c.config.Password, c.config.FirstCardFile = "127.0.0.1:0", "garage", "secret", file
		central, err := Listen(c.config)
		if err != nil {
			t.Fatal(err)
		}
		for card := range strings.FieldsSeq(c.shown) {
			for _, action := range []string{"Authorize", "StartTransaction"} {
				answer, err := central.answer(action, []byte(`{"connectorId": 1, "idTag": "`+card+`"}`))
				if err != nil || (answer.(object)["idTagInfo"].(object)["status"] == "Accepted") == (card == c.refused) {
					t.Errorf("%s: %s of %s gets %v, %v", c.name, action, card, answer, err)
				}
			}
		}
		central.Close()
		if note := central.cards.note(); !strings.Contains(note, c.refused) || (note == "") != (c.refused == "") {
			t.Errorf("%s: the owner is told %q", c.name, note)
		}
	}
}
