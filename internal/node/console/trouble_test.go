package console_test

import (
	"fmt"
	"testing"
	"time"

	"prearm/internal/sys/depth"
)

func TestAShiftWithARegionCutOff(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, fleetSize(t))
	s.run("time-zone", "Europe/Stockholm")
	s.Visit(s.demo.URL + "/#token=" + s.demo.Token)
	s.Await("#verdict", "^Covered$")
	cut := s.cutOffARegion()
	s.bookABlock()
	s.changeTheStandingContract()
	time.Sleep(time.Until(cut.Add(time.Minute))) // no lease ends sooner
	s.findAHomeOnItsFallback()
	s.Click("#mend")
	s.standARegionDown()
	s.Click(`nav a[href="#/alarms"]`)
	s.Await("#past tr", `\d+ (s|min)\s+critical[^]*islands[^]*admin`)
}

// The alarm must reach a page that is not about the reserve.
func (s shift) cutOffARegion() (cut time.Time) {
	s.Click(`nav a[href="#/books"]`)
	s.Click("#cut")
	cut = time.Now()
	s.Await("#alarms.critical.unseen", `islands[^]*since \d`)
	s.Logf("the alarm came after %v", time.Since(cut))
	s.Click(`nav a[href="#/"]`)
	s.Await("#alarms button", "Acknowledge")
	s.Await(".regions tbody th", "^islands silent$")
	s.Photograph("console-cut-off")
	s.Click(`#alarms [data-code="region_silent"]`)
	s.Click(`nav a[href="#/alarms"]`)
	s.Await("#standing li", "islands[^]*acknowledged by admin")
	return cut
}

func (s shift) bookABlock() {
	s.Click(`nav a[href="#/contract"]`)
	s.Await(".standing dd", "^static$")
	s.Click("#book")
	s.Eval(`document.getElementById("to").value = "2020-01-01T00:00"`)
	s.Click(".onward")
	s.Await("dialog .alarm", "at least one lease")
	s.Eval(`document.getElementById("to").value = "2040-03-25T02:30"`)
	s.Click(".onward")
	s.Await("dialog .alarm", "Europe/Stockholm skip")
	s.Click(".dismiss")

	s.Click("#book")
	s.Type(`[data-share="north"]`, fmt.Sprint(float64(s.devices)/1600)) // nearly three times its share
	s.Eval(`document.querySelector("[data-product=south]").value = "droop"`)
	s.Photograph("console-block")
	s.Click(".onward")
	s.Await("#preview .warning", "^north would owe")
	s.Photograph("console-preview")
	s.Click(".confirm")
	s.Await("#blocks tbody", `00:00 CES?T.*01:00 CES?T\s+north: [\d.]+ MW of static\s+south: [\d.]+ [kM]W of droop`)
	s.Photograph("console-contract")
	s.Click("#blocks button")
	s.Click(".confirm")
	s.Await("#blocks", "^None")
}

func (s shift) changeTheStandingContract() {
	s.Click("#edit")
	s.Type("#sustain", "1200")
	s.Click(".onward")
	s.Await("#preview p:last-child", "^The sustain time changes from 900 s to 1200 s.$")
	s.Click(".confirm")
	s.Await(".standing dd", "^20 min$")
}

func (s shift) findAHomeOnItsFallback() {
	s.Click(`nav a[href="#/"]`)
	s.Await("#warnings", "islands")
	s.Photograph("console-short")
	s.Click(`.regions a[href$="islands"]`)
	s.Click(`[data-choice="cause=unheard"]`)
	s.Await("#roster tbody tr", `islands.*fallback\s+stopped checking in`)
	s.Photograph("console-fallbacks")
	s.Click("#roster tbody a")
	s.Await("#why", "^stopped checking in$")
	s.Photograph("console-device-on-fallback")
	s.Click(`nav a[href="#/alarms"]`)
	s.Await("#past td", "")
	s.Photograph("console-alarms")
}

func (s shift) standARegionDown() {
	choose := func(button string) {
		s.Click(`nav a[href="#/contract"]`)
		s.Click(button)
		s.Eval(`document.getElementById("where").value = "coast"`)
		s.Click(".confirm")
	}
	choose("#disarm")
	s.Await(".standing tbody th", "^coast stood down$")
	s.Click(`nav a[href="#/"]`)
	s.Await(".regions tbody tr", `^coast stood down\s+0\.0%`)
	s.Photograph("console-stood-down")
	choose("#arm")
	s.Await(".standing tbody th", "^coast$")
}

// U408. All tabs share the browser's six connections to a node, and with no quorum a read of an event holds one for 10 s.
func TestTabsThatWaitForAQuorumLeaveTheOverviewItsAnswers(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	s.Visit(s.demo.URL + "/#token=" + s.demo.Token)
	s.Await("#verdict", "^Covered$")
	s.Eval(`window.tabs = Array.from({ length: 4 }, () => open("#/"))`)
	s.Eval(`(async () => {
		while (!tabs.every((tab) => tab.document.getElementById("margin"))) await new Promise((wake) => setTimeout(wake, 100));
		document.body.classList.add("opened");
	})()`)
	s.Await("body.opened", "")
	for _, margin := range []string{"^Can lose 1 node$", "^Can lose no node$", "^No quorum$"} {
		s.Click("#kill")
		s.Await("#margin", margin)
	}
	s.Eval(`tabs.forEach((tab, i) => (tab.location.hash = "#/events/" + (i + 1)))`)
	s.Eval(`(async () => {
		const { poll } = await import("./api.js");
		let failures = 0;
		for (let i = 0; i < 3; i++) await new Promise((wake) => setTimeout(wake, 1000)).then(() => poll("v1/cluster?shared=true")).catch(() => failures++);
		document.body.append(Object.assign(document.createElement("output"), { innerText: failures }));
	})()`)
	s.want("unanswered reads of the cluster", s.Await("body > output", "."), "0")
}
