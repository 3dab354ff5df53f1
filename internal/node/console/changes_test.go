package console_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"prearm/api"
	"prearm/internal/sys/depth"
)

func TestTheConsoleChangesOnlyWhatWasMeant(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	s.refuseTokensThatCannotWork()
	s.Visit(s.demo.URL + "/?again#token=" + s.demo.Token)
	s.Click(`nav a[href="#/contract"]`)
	s.sellNumbersAsPeopleTypeThem()
	s.readTheStepUnderThePointer()
	s.bookAndCancelBesideOtherSales()
	s.goBackWhileAChangeIsOnItsWay()
	s.leavePagesThatAreNotAnswered()

	var devices []api.Device
	if err := json.Unmarshal([]byte(s.run("device", "list", "--limit", "1", "--json")), &devices); err != nil {
		t.Fatal(err)
	}
	s.Eval(fmt.Sprintf(`location.hash = "#/devices/%v"`, devices[0].ID))
	s.tagBesideAnotherOperator(devices[0].Name)
	s.suspendByADoubleClick()
}

func TestTheConsoleKeepsTwoProductsOfOneNameApart(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	const own = "{name: own, nominal_hz: 50, side: low, trigger_hz: 49.8, release_hz: 49.85, manner: latch, full_within_s: %d}"
	file := filepath.Join(s.TempDir(), "contract.yaml")
	if err := os.WriteFile(file, fmt.Appendf([]byte(s.run("contract", "show")), "products:\n  north: "+own+"\n  south: "+own+"\n", 2, 3), 0o600); err != nil {
		t.Fatal(err)
	}
	s.run("contract", "set", file)
	s.Visit(s.demo.URL + "/?again#token=" + s.demo.Token)
	s.Click(`nav a[href="#/contract"]`)
	s.Click("#edit")
	s.Type(`[data-share="south"]`, "0.005")
	s.Click(".onward")
	s.Click(".confirm")
	s.Await(".standing tr", `^south\s+own\s+(5\.0|0\.005)`)
	if sold := s.run("contract", "show"); !strings.Contains(sold, "full_within_s: 2") || !strings.Contains(sold, "full_within_s: 3") {
		t.Errorf("the contract is\n%s", sold)
	}
	s.Click("#edit")
	s.Eval(`document.querySelector("[data-product=north]").value = "own, as in south"`)
	s.Click(".onward")
	s.Await("#preview tr", `^north\s+another own → own`)
}

// U1026. A revision lacks what was saved after it was made.
func TestTheConsoleSettlesAgainBeforeItCloses(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	s.Visit(s.demo.URL + "/#token=" + s.demo.Token)
	s.Click("#trip")
	s.Click("#running")
	s.Await(".statement header", "revision 1, provisional")
	s.Eval(`(() => {
		const plain = fetch;
		window.steps = [];
		window.confirm = () => steps.push("ask");
		window.fetch = (url, options) => (options.method === "POST" && steps.push(url.split("/").at(-1)), plain(url, options));
	})()`)
	s.Click("#close")
	s.Await(".statement header", "closed")
	s.want("the steps of closing", s.Eval("steps.join()"), "statements,ask,close")
}

func (s shift) refuseTokensThatCannotWork() {
	s.Visit(s.demo.URL)
	s.Await("#login", "Token")
	s.Eval(`document.getElementById("token").value = "“` + s.demo.Token + `”"`)
	s.Click("#enter")
	s.Await("#refusal", "curly quote")
}

func (s shift) sellNumbersAsPeopleTypeThem() {
	s.Click("#edit")
	for typed, refusal := range map[string]string{
		"1,004": "could mean 1.004 or 1004", "1 500": "not a number", "1.000,5": "not a number", "-1": "not a number", "3kW": "not a number", ",": "not a number",
		"0.0000001": "decimal places",
	} {
		s.Type(`[data-share="north"]`, typed)
		s.Click(".onward")
		s.Await("dialog .alarm", "north: “"+typed+"”.*"+refusal)
	}
	s.Type(`[data-share="north"]`, "0,3")
	s.Type(`[data-share="south"]`, "1.004")
	s.Type(`[data-share="coast"]`, " 0,018750 ")
	s.Type("#sustain", "990,5")
	s.Click(".onward")
	s.Await("#preview", `to 990\.5 s`)
	for _, row := range []string{`^north.*\s0\.30000\s`, `^south.*\s1\.00400\s`, `^coast.*\s0\.01875\s`} {
		s.Await("#preview tr", row)
	}
	s.Click(".confirm")
	s.Await(".standing tr", `^north\s+static\s+0\.30000\s`)
	s.Await(".standing dd", `^990\.5 s$`)
}

// With no block, what is sold is one step, from now until the end of tomorrow.
func (s shift) readTheStepUnderThePointer() {
	at := func(across float64) string {
		s.Hover("nav", 0.5)
		s.Await(".ahead .key:has(> b:empty)", "")
		s.Hover(".ahead .u-over", across)
		return s.Await(".ahead .key > b", "^at ")
	}
	if left, right, later := at(0.1), at(0.9), at(0.1); right != left && right != later {
		s.Errorf("a step that begins %s reads as the one %s", left, right)
	}
	// V3005. An alarm's banner resizes the plot in this way, and that makes a new chart.
	s.Eval(`(() => {
		document.querySelector(".ahead .u-over").classList.add("old");
		document.querySelector(".ahead .key > b").textContent = "";
		document.querySelector(".ahead .plot").style.marginRight = "20px";
	})()`)
	s.Await(".ahead .u-over:not(.old)", "")
	s.Await(".ahead .key > b", "^at ")
}

func (s shift) bookAndCancelBesideOtherSales() {
	book := func(region, mw string) {
		s.Click("#book")
		s.Type(`[data-share="`+region+`"]`, mw)
		s.Eval(`document.querySelector("[data-product=` + region + `]").value = "droop"`)
		s.Click(".onward")
		s.Await("#preview tr", "^"+region+`\s+static → droop`)
		s.Click(".confirm")
		s.Await("#blocks button", "Cancel")
	}
	book("north", "0.011")
	// The node that served the page stays silent for the next change's first question, as a frozen one would.
	s.Eval(`(() => {
		const plain = fetch;
		window.fetch = (url, options) => url !== "healthz" ? plain(url, options)
			: (window.fetch = plain, new Promise((_, fail) => (options.signal.onabort = fail)));
	})()`)
	book("east", "0.012")
	s.Await("body:not(:has(dialog[open]))", "")
	booked := s.run("contract", "show")
	if !strings.Contains(booked, "north: 0.011") || !strings.Contains(booked, "east: 0.012") {
		s.Errorf("after two bookings the contract is\n%s", booked)
	}

	s.Click("#blocks button")
	file := filepath.Join(s.TempDir(), "contract.yaml")
	if err := os.WriteFile(file, []byte(strings.Replace(booked, "0.012", "0.013", 1)), 0o600); err != nil {
		s.Fatal(err)
	}
	s.run("contract", "set", file)
	s.Click(".confirm")
	s.Await("dialog .alarm", "has changed since")
	s.Click(".dismiss")
}

// holdRequests has the page's requests for a path wait, as behind a stalled proxy, until it calls letGo. It lists them in held.
func (s shift) holdRequests(path string) {
	s.Eval(`(() => {
		const plain = fetch, gate = Promise.withResolvers();
		window.held = [];
		window.fetch = (url, options) => url.includes("` + path + `") ? (held.push(options), gate.promise.then(() => plain(url, options))) : plain(url, options);
		window.holdNoMore = () => (window.fetch = plain);
		window.letGo = () => (holdNoMore(), gate.resolve());
	})()`)
}

func (s shift) goBackWhileAChangeIsOnItsWay() {
	confirm := func(button string) {
		s.Click(button)
		s.Eval(`document.getElementById("where").value = "coast"`)
		s.Click(".confirm")
	}
	standDownAndGoBack := func() {
		s.holdRequests("arming")
		confirm("#disarm")
		s.Click(".dismiss")
		s.Await("#left-behind", "Stand down.*may yet take effect")
	}
	standDownAndGoBack()
	s.Eval("letGo()")
	s.Await("#left-behind", "Stand down.*done")
	s.Await(".standing tbody th", "^coast stood down$")
	s.Click("#left-behind button")

	standDownAndGoBack()
	s.Eval("holdNoMore()")
	confirm("#arm")
	s.Await(".standing tbody th", "^coast$")
	s.Eval("letGo()")
	s.Await("#left-behind", "Stand down.*dropped")
}

func (s shift) leavePagesThatAreNotAnswered() {
	s.Click(`nav a[href="#/devices"]`)
	s.Await("#roster td", "")
	s.holdRequests("v1/devices")
	s.Click(`[data-choice="region=coast"]`)
	s.Await("#roster", "^Asking")
	s.Click(`nav a[href="#/"]`)
	s.Await("#verdict", "")
	s.want("reads that outlast their page", s.Eval("held.length > 0 && held.filter((request) => !request.signal.aborted).length"), "0")
	s.Eval("letGo()")
}

func (s shift) tagBesideAnotherOperator(name string) {
	s.Click("#tag")
	s.run("device", "tag", name, "theirs")
	s.Type("#value", "mine")
	s.Click(".confirm")
	s.Await("dialog .alarm", `have changed since.*"theirs"`)
	s.Click(".dismiss")
	s.Await(".tags", "^theirs$")
}

func (s shift) suspendByADoubleClick() {
	s.DoubleClick("#suspend", func() {
		s.Await("#resume", "")
		s.holdRequests("suspension")
	})
	s.want("resuming", s.Eval(`document.getElementById("resume").ariaBusy`), "null")
}

func TestTheConsoleSaysWhatItsOperatorSawAndShowsWhatItWasTold(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	s.Visit(s.demo.URL + "/#token=" + s.demo.Token)
	s.Await("#verdict", "")
	s.Eval(`(() => {
		const plain = fetch;
		const told = {
			"v1/cluster": (cluster) => (delete cluster.nodes[0].newest_format, cluster),
			"v1/alarms": () => [{ id: 9999, code: "trouble", severity: "warning", message: "Trouble.", began: new Date().toISOString() }],
		};
		window.sent = [];
		window.fetch = async (url, options) => {
			if (options.method === "PUT") sent.push(url + " " + options.headers["Prearm-Partial"]);
			const [answer, edit] = [await plain(url, options), told[url.split("?")[0]]];
			return edit ? Response.json(edit(await answer.json())) : answer;
		};
	})()`)
	s.Click(`#alarms [data-code="trouble"]`)
	s.Await("#alarms p", "alarm 9999")
	s.Click(`nav a[href="#/contract"]`)
	s.Click("#edit")
	s.Type("#lease", "180")
	s.Click(".onward")
	s.Click(".confirm")
	s.Await(".standing dd", "^3 min$")
	s.want("the changes", s.Eval("sent.join()"), "v1/alarms/9999/acknowledgement?severity=warning undefined,v1/contract true")
	s.Click(`nav a[href="#/"]`)
	s.Await("#node-1.warning", "congested")
}
