package cli

import (
	"os"
	"strings"
	"testing"

	"prearm/internal/sys/command"
)

func TestABadContractIsRefusedWithItsLine(t *testing.T) {
	const block = "blocks:\n- from: 2130-01-01T00:00Z\n  to: 2130-01-01T04:00Z\n"
	o := newOperator(t)
	o.awaits("the founding is in the audit log", func() bool { return strings.Contains(o.types("audit", command.ExitOK), "founded cluster") })
	for text, want := range map[string]string{
		block + "shares_mw: {north: 5}":                     "[4:1] shares_mw may have lost its indent",
		block + "  shares_mw: {north: 5}\nproduct: droop":   "[5:1] product may have lost its indent",
		block + "  shares_mw:\n    coast: 1\n    north: -5": "[6:5] block 1: region",
		block + "  product: nordic-ffr":                     "[4:3] homes would refuse nordic-ffr",
		block + "- to: 2130-01-02T00:00Z":                   "[4:3] block 2 needs both from and to",
		block + block[len("blocks:\n"):]:                    "[4:3] block 2 starts before block 1 ends",
		"sustain: 15m\nlease: 1s":                           "[2:1] a lease of 1s",
		"lease: 2m\nsustain: 1s":                            "[2:1] homes would refuse a sustain time",
		"fallback_percent: 21":                              "[1:1] fallbacks of 21%",
		"cover_percent:\n  north: 1001":                     "[2:3] region",
		"shares_mw:\n  north: 1\n  north.east: 1":           "[3:3] unknown region",
		"products:\n  coast: nordic-ffr":                    "[2:3] homes would refuse nordic-ffr",
		"lease: 2m\nproduct: statik":                        "[2:10] unknown product",
		"product:\n  name: ours\n  nominal_hz: 55":          "[3:3] product",
	} {
		o.writes("c.yaml", text)
		o.types("contract set c.yaml --dry-run", command.ExitFailed, "c.yaml: "+want)
		o.types("contract set c.yaml --oversell", command.ExitFailed, "c.yaml: "+want)
	}
	if after := o.types("audit", command.ExitOK); !strings.HasSuffix(strings.TrimSpace(after), `founded cluster "prearm"`) {
		t.Errorf("something was changed:\n%s", after)
	}
	for _, text := range []string{
		"shares_mw: {north: 5}\n" + block,
		block + "  shares_mw: {north: 5}\nshares_mw: {north: 6}",
		"blocks:\n- {from: 2130-01-01T00:00Z, to: 2130-01-01T04:00Z, product: droop}\nshares_mw: {north: 6}",
		"product: &p droop\nproducts: {north: *p}",
	} {
		o.writes("c.yaml", text)
		o.types("contract set c.yaml --dry-run", command.ExitOK)
	}
}

func TestABadClusterFileIsRefusedWithItsLine(t *testing.T) {
	t.Chdir(t.TempDir())
	o := operator{T: t}
	for _, c := range []struct{ good, bad, want string }{
		{"10.0.0.2:5683", "10.0.0.2:56830000", "[5:38] node"},
		{"mw: 3,", "mw: -3,", "[11:19] region"},
		{"mw: 3,", "mw: 3000000,", "[11:19] region"},
		{"name: coast", "name: null", "[11:12] this has no value"},
		{"name: coast", "name: north", "[11:6] region"},
		{"cover_percent: 100", "cover_percent: 1001", "[11:26] region"},
		{"cover_percent: 25", "cover_percent: -1", "[13:"},
		{"lease: 120s", "lease: 1s", "[13:21] a lease of 1s"},
		{"lease: 4m", "lease: 1m", "[15:4] homes would refuse a lease"},
		{"silence: 40s", "silence: 1s", "[15:"},
	} {
		o.writes("c.yaml", strings.Replace(exampleCluster, c.good, c.bad, 1))
		o.types("init c.yaml --out new", command.ExitFailed, "c.yaml: "+c.want)
	}
	if _, err := os.Stat("new"); err == nil {
		t.Error("a folder was made")
	}
}
