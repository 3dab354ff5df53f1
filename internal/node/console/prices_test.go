package console_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"prearm/internal/sys/depth"
)

// W3900 and W3901. The form has no field for a price, so it must never cost one unseen.
func TestABlockFromTheConsoleKeepsThePriceOrSaysWhatBecomesOfIt(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	file := filepath.Join(s.TempDir(), "contract.yaml")
	if err := os.WriteFile(file, []byte(`prices: {north: 5 EUR, coast: 6 EUR}
blocks:
  - from: 2090-01-01T10:00:00Z
    to: 2090-01-01T11:00:00Z
    shares_mw: {south: 0.002, east: 0.002}
    prices: {south: 7 EUR, east: 0.001 MW at 1 EUR + 0.001 MW at 2 EUR}
`), 0o600); err != nil {
		t.Fatal(err)
	}
	s.run("contract", "set", file, "--oversell")
	s.Visit(s.demo.URL + "/?again#token=" + s.demo.Token)
	s.Click(`nav a[href="#/contract"]`)
	preview := func(region, mw, product string) {
		s.Await("body:not(:has(dialog[open]))", "")
		s.Click("#book")
		s.Eval(`import("./time.js").then(({ toInput }) => ["from", "to"].forEach((id, i) => (document.getElementById(id).value = toInput(Date.UTC(2090, 0, 1, 10 + i) / 1000))))`)
		s.Type(`[data-share="`+region+`"]`, mw)
		s.Eval(`document.querySelector("[data-product=` + region + `]").value = "` + product + `"`)
		s.Click(".onward")
	}
	confirm := func(says, listed string) {
		s.Await("#preview", says)
		s.Click(".confirm")
		s.Await("#blocks", listed)
	}
	refused := func(says string) {
		s.Await("dialog .alarm", says)
		s.Click(".dismiss")
	}

	preview("south", "0.003", "")
	confirm("the price of south stays 7 EUR", `south: (3\.0|0\.003).* at 7 EUR`)
	preview("north", "0.004", "")
	confirm("the price of north stays 5 EUR", "north: .* at 5 EUR")
	preview("south", "0.003", "droop")
	refused("7 EUR is for static")
	preview("east", "0.003", "")
	refused("nothing says what 0.003 MW would earn")
	preview("coast", "0.003", "droop")
	confirm("the price of coast, 6 EUR, ends", "coast: .* of droop, with no price")

	_, blocks, _ := strings.Cut(s.run("contract", "show"), "blocks:")
	for _, want := range []string{"south: 0.003", "south: 7 EUR", "north: 5 EUR", "east: 0.002", "0.001 MW at 2 EUR"} {
		if !strings.Contains(blocks, want) {
			t.Errorf("%q is not in\n%s", want, blocks)
		}
	}
}
