package console_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/cli/clitest"
	"prearm/internal/sys/command"
	"prearm/internal/sys/depth"
)

func TestTheConsoleTellsItsOperatorWhatIsSo(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	s.run("time-zone", "Asia/Kolkata")
	s.signInByADoubleClick()
	s.standDownWhatIsSold()
	s.lengthenTheSustainTime()
	s.bookBlocksPastAndFuture()
	s.turnPagesByADoubleClick()
	s.tagAsPeopleType()
	s.mistypeAddresses()
	s.closeDespiteAGap()
	s.readCaveats()
	s.useALaptop()
	s.findAnOutageInTheHistory()
}

func (s shift) decode(into any, args ...string) {
	s.Helper()
	if err := json.Unmarshal([]byte(s.run(append(args, "--json")...)), into); err != nil {
		s.Fatal(err)
	}
}

func (s shift) open(page string) { s.Eval(`location.hash = "#/` + page + `"`) }

func (s shift) signInByADoubleClick() {
	s.Visit(s.demo.URL)
	s.Type("#token", s.demo.Token)
	s.holdRequests("whoami")
	s.DoubleClick("#enter", func() {})
	s.want("questions after a double click", s.Eval("held.length"), "1")
	s.Type("#token", s.demo.Token+"\r")
	s.Eval("letGo()")
	s.Await("#verdict", "^Covered$")
	s.want("consoles", s.Eval(`document.querySelectorAll("#alarms > div").length`), "1")
}

func (s shift) standDownWhatIsSold() {
	sold := s.Await(".verdict dd", "")
	status := regexp.MustCompile(`of \S+ MW sold`).FindString(s.run("status"))
	s.run("disarm", "north")
	s.Await(".regions tbody tr", `^north stood down\s+0\.0%`)
	s.Await("#verdict", "^Short$")
	s.Await(".verdict .note", `^[1-8]\d\.\d% of the contract.*W of it is stood down`)
	s.want("the contract", s.Await(".verdict dd", ""), sold)
	s.Await("#alarms.critical", "")
	said, err := exec.CommandContext(s.Context(), clitest.Program(s.T), "status", "--check", "--profile", s.demo.Profile).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != command.ExitBroken || !strings.Contains(string(said), status) || !strings.Contains(string(said), "north (stood down)") {
		s.Errorf("status --check gave %v, and said\n%s", err, said)
	}
	s.run("arm", "north")
	s.Await("#verdict", "^Covered$")
}

func (s shift) lengthenTheSustainTime() {
	s.open("contract")
	s.Click("#edit")
	s.Type("#sustain", "960\r")
	s.Await("#preview .warning", "shorter sustain time.*less than is sold may count as armed")
	s.Click(".confirm")
	s.Await(".standing dd", "^16 min$")
	var status struct{ Capacity api.Capacity }
	for changing := true; changing; changing = status.Capacity.Fleet.Armed < status.Capacity.Fleet.Share {
		status.Capacity = api.Capacity{}
		s.decode(&status, "status")
		for _, w := range status.Capacity.Warnings {
			if w.Severity == api.Critical {
				s.Fatalf("a longer sustain time raises %+v", w)
			}
		}
	}
}

func (s shift) bookBlocksPastAndFuture() {
	s.Click("#book")
	s.Eval(`document.getElementById("from").value = "2020-01-01T10:00", document.getElementById("to").value = "2020-01-01T11:00"`)
	s.Type(`[data-share="coast"]`, "0.01\r")
	s.Await("#preview .warning", "2020-01-01 11:00 IST is in the past")
	s.Click("dialog:has(#preview) .dismiss")
	s.Eval(`document.getElementById("from").value = "2040-01-01T10:00", document.getElementById("to").value = "2040-01-01T09:00"`)
	s.Click(".onward")
	s.wantOwnWords(s.Await("dialog .alarm", "."))
	s.Eval(`document.getElementById("to").value = "2040-01-01T11:00"`)
	s.Click(".onward")
	s.Click(".confirm")
	s.Await("#blocks td", `^coast: 10\.00 kW of static$`)

	// Someone else changes the contract between a preview and its confirmation.
	s.Click("#edit")
	s.Type("#lease", "150\r")
	s.Await("#preview", "lease changes")
	s.run("disarm", "islands")
	s.Click(".confirm")
	s.wantOwnWords(s.Await("dialog .alarm", "has changed since"))
	s.run("arm", "islands")
}

func (s shift) wantOwnWords(refusal string) {
	s.Helper()
	if regexp.MustCompile(`--\w|\dT\d`).MatchString(refusal) {
		s.Errorf("a refusal has a flag, or a time in UTC: %s", refusal)
	}
}

func (s shift) turnPagesByADoubleClick() {
	s.open("devices")
	s.Await("#pages", "1 to 100 of")
	s.DoubleClick("#next", func() { s.Await("#pages", "101 to 200 of") })
	s.Eval(`[0, 1].forEach(() => document.getElementById("next")?.click())`) // as by a key, before the answer has come
	s.Await("#pages", "201 to 300 of")
	s.Click("#previous")
	s.Await("#pages", "101 to 200 of")
	s.Click("#previous")
	s.Await("#pages", `\s1 to 100 of`)
}

func (s shift) tagAsPeopleType() {
	long := "Site=" + strings.Repeat("Long", 26)
	s.Click("#roster tbody a")
	s.Click("#tag")
	s.Type("#value", "SunCo sunco SunCo "+long+"\r")
	s.Await(".tags", `^SunCo\s+`+long+"$")
	s.Click(".tags a:last-child")
	s.Await("#roster tbody:has(tr:only-child)", "SunCo")
}

func (s shift) mistypeAddresses() {
	for _, query := range []string{"last=abc", "last=-5", "last=1e99", "from=yesterday", "to=2027-01-01", "from=2027-01-02&to=2027-01-01"} {
		s.open("regions")
		s.Await("#telemetry", "")
		s.open("history?" + query)
		s.Await("main .alarm", "address")
	}
}

func (s shift) closeDespiteAGap() {
	s.Click("#trip")
	s.Click("#running")
	s.Await(".statement header", "revision 1, provisional")
	var events []api.Event
	s.decode(&events, "events")
	from := events[0].Crossing.Add(2 * time.Second)
	s.run("meter", "erase", "--authority", s.authority(), "--reason", "a service", "--from", from.Format(time.RFC3339Nano), "--to", from.Add(4*time.Second).Format(time.RFC3339Nano))
	s.Eval("window.confirm = () => true")
	s.Click("#close")
	s.wantOwnWords(s.Await("dialog .warning", "with a reason"))
	s.Click(".confirm")
	s.Await("dialog .alarm", "Give a reason")
	s.Type("#reason", "the meter was serviced\r")
	s.Await(".statement header", "closed")
	if shown := s.Await(".statement", "Not measured"); strings.Contains(shown, "Settle again") {
		s.Errorf("a closed statement says\n%s", shown)
	} else {
		s.wantOwnWords(shown)
	}
	s.want("the reason is in the audit log", fmt.Sprint(strings.Contains(s.run("audit"), "the meter was serviced")), "true")
}

// S10 and C770. The node's own answers are given those caveats on their way.
func (s shift) readCaveats() {
	s.Eval(`(() => {
		const plain = fetch;
		window.addNoMore = () => (window.fetch = plain);
		window.fetch = async (url, options) => {
			const answer = await plain(url, options);
			if (!answer.ok || !/months\/|events\/1$/.test(url)) return answer;
			const body = await answer.json();
			if (body.statement) body.statement.stayed_off_w = 45000;
			else body.missed_dips = [{ first_crossing: "2030-01-09T08:00:00Z", homes: 3 }];
			return Response.json(body);
		};
	})()`)
	s.open("books")
	s.Await("#month .stale", "Homes reported 1 dip that the meter missed or hid, first at 2030-01-09 13:30")
	s.open("events/1")
	s.Await(".statement", "Loads with 45 kW were shed three times")
	s.Eval("addNoMore()")
}

func (s shift) useALaptop() {
	s.Resize(1280, 720)
	const cut = `[...document.querySelectorAll("html, main *:not(.plot *, .plot, .gauge)")].filter((e) => e.checkVisibility() && e.clientWidth > 0
		&& (e.scrollWidth > e.clientWidth + 1 || e.matches(".panel") && e.scrollHeight > e.clientHeight + 1)).map((e) => e.id || e.className || e.tagName).join()`
	var devices []api.Device
	s.decode(&devices, "device", "list", "sunco")
	for _, page := range [][2]string{
		{"alarms", "#past td"},
		{"events", "main td"},
		{"events/1", "#totals td"},
		{"devices", "#roster td"},
		{fmt.Sprint("devices/", devices[0].ID), "#records td"},
		{"contract", "#blocks td"},
		{"history", ".history canvas"},
		{"books", "#month td"},
		{"regions", "#telemetry td"},
		{"", ".events td"},
	} {
		s.open(page[0])
		s.Await(page[1], "")
		s.Photograph("laptop-" + strings.ReplaceAll(page[0], "/", "-"))
		s.want("what is cut off on /"+page[0], s.Eval(cut), "")
	}
}

func (s shift) findAnOutageInTheHistory() {
	for _, margin := range []string{"^Can lose 1 node$", "^Can lose no node$", "^No quorum$"} {
		s.Click("#kill")
		s.Await("#margin", margin)
	}
	from := time.Now()
	time.Sleep(12 * time.Second)
	s.Click("#mend")
	s.Await("#margin", "^Can lose 2 nodes$")
	time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(70 * time.Second))) // a minute is recorded once it has ended
	var history api.History
	s.decode(&history, "history", "--from", from.Add(-time.Hour).Format(time.RFC3339))
	if gap := history.Gaps[len(history.Gaps)-1]; gap.From.After(from) || gap.To.Before(from.Add(12*time.Second)) || gap.Unknown < 12 {
		s.Errorf("with no quorum for 12 s from %v, the history's gaps are %+v", from, history.Gaps)
	}
	s.open("history?last=3600")
	s.Await("#gaps", `not known for \d+ (s|min) of the shaded time`)
	s.Photograph("laptop-gap")
}

func TestATabThatHasFailedOverAndBackIsSignedOut(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	profile, err := client.LoadProfile(s.demo.Profile)
	if err != nil {
		t.Fatal(err)
	}
	// Only the nodes that a pattern matches answer the page.
	reach := func(pattern string) {
		s.Eval(`window.plain ??= fetch, window.fetch = (url, options) =>
			/` + pattern + `/.test(new URL(url, location).host) ? plain(url, options) : Promise.reject(new TypeError("unreachable"))`)
	}
	failOver := func(token string, order ...int) {
		s.Type("#token", token+"\r")
		s.Await("#verdict", "^Covered$")
		s.Await("#whereabouts", "node-0")
		s.open("contract")
		for _, node := range order {
			reach("^" + profile.Nodes[node] + "$")
			s.Await("#whereabouts", fmt.Sprint("node-", node))
		}
		reach(".")
	}
	s.Visit("https://" + profile.Nodes[0] + "/#/")
	failOver(s.demo.Token, 1, 0)
	s.Click("#leave")
	for i, order := range [][]int{{1, 0}, {1}} {
		s.Await("#login", "Token")
		s.open("")
		name := fmt.Sprint("wall-", i)
		failOver(strings.TrimSpace(s.run("token", "create", name, "--role", "read")), order...)
		s.run("token", "revoke", name)
		s.Await("#refusal", "You were signed out")
	}
}
