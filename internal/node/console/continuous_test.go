package console_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

// The demo's homes offer no continuous product, so all that is sold of it is short.
func TestAContinuousSaleThatNobodyHoldsIsShownAsSuchEverywhere(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s, dir := newShift(t, 1000), t.TempDir()
	s.Visit(s.demo.URL + "/#token=" + s.demo.Token)
	s.Await("#verdict", "^Covered$")
	s.want("the link is hidden", s.Eval(`document.getElementById("continuous-link").hidden`), "true")

	s.run("envelope", "widen", "nordic-fcr-n", "--authority", s.authority())
	from, results := time.Now().UTC().Truncate(time.Second), filepath.Join(dir, "results.csv")
	rows := fmt.Sprintf("from,to,region,product,mw\n%s,%s,north,nordic-fcr-n,0.05\n", from.Format(time.RFC3339), from.Add(time.Hour).Format(time.RFC3339))
	if err := os.WriteFile(results, []byte(rows), 0o600); err != nil {
		t.Fatal(err)
	}
	s.run("contract", "book", results, "--oversell")
	s.Await("#continuous-link:not([hidden])", "")
	s.Click("#continuous-link")
	s.Await("#continuous tbody tr", `^north\s+50\.00\s+0\.00\s+0\.0%`)
	s.Await("#quarters tbody tr", `all\s+0\.0%`)
	s.Photograph("console-continuous")
	s.open("contract")
	s.Click("#book")
	if choices := s.Await("dialog select", "static"); strings.Contains(choices, "fcr-n") {
		t.Errorf("a block for dips may be of %q", choices)
	}

	s.seeAContinuousPlan()

	if said := s.run("quarters"); !regexp.MustCompile(`nordic-fcr-n +[1-9]\d* +0 `).MatchString(said) {
		t.Errorf("prearm quarters said\n%s", said)
	}
	for command, want := range map[string]string{"log": "DateTime,InsAcPow,GridFreq,", "records": "from,device,name,region,status,"} {
		path := s.run("quarters", command, "--region", "north", "--from", from.Format(time.RFC3339), "--out", dir)
		if file, err := os.ReadFile(strings.TrimSpace(path)); err != nil || !strings.HasPrefix(string(file), want) {
			t.Errorf("%s has %.200q: %v", path, file, err)
		}
	}
}

// No home of the demo has such a plan, so the node's answer is given one on its way.
func (s shift) seeAContinuousPlan() {
	s.Eval(`(() => {
		const plain = fetch;
		window.fetch = async (url, options) => {
			const answer = await plain(url, options);
			if (!answer.ok || !/devices\/[0-9a-f]{16}$/.test(url)) return answer;
			const continuous = { product: "nordic-fcr-n", held_w: 1200, sent_w: 900, armed_w: 800, reach_w: 3000, lease_left_s: 25 };
			return Response.json({ ...(await answer.json()), continuous });
		};
	})()`)
	s.open("devices")
	s.Await("#roster tbody a", "")
	s.Click("#roster tbody a")
	s.Await("#continuous-plan tbody tr", `^nordic-fcr-n\s+1\.20\s+0\.90\s+0\.80\s+3\.00\s+25`)
}
