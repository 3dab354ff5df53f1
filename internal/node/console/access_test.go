package console_test

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"prearm/api/client"
	"prearm/internal/cli/clitest"
	"prearm/internal/node/console/browser"
	"prearm/internal/sys/depth"
)

func newShift(t *testing.T, devices int) shift {
	s := shift{T: t, Tab: browser.Open(t), devices: devices}
	s.demo = clitest.StartDemo(t, devices)
	return s
}

// kill presses the demo's button from outside the browser.
func (s shift) kill(node string) {
	s.Helper()
	request, _ := http.NewRequestWithContext(s.Context(), http.MethodPost, s.demo.URL+"/demo/nodes/"+node+"/kill", nil) // the address is valid
	request.Header.Set("Authorization", "Bearer "+s.demo.Token)
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		s.Fatal(err)
	}
	answer.Body.Close()
}

func TestTheConsoleMovesOnWhenItsNodeDies(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	s := newShift(t, 1000)
	profile, err := client.LoadProfile(s.demo.Profile)
	if err != nil {
		t.Fatal(err)
	}
	s.Visit("https://" + profile.Nodes[0] + "/#token=" + s.demo.Token)
	s.Await("#whereabouts", "node-0")
	s.kill("1")
	s.Await("#whereabouts", "node-[1-4]")
	s.Await("#node-1.alarm", "down")
	s.Await("#verdict", "^Covered$")
	s.Click(`#alarms [data-code="node_unreachable"]`)
	s.Await("#alarms.seen", "acknowledged by admin")
	s.Click("#leave")
	s.Await("#login", "Token")
}

// startProvider returns the provider's address, and a way to stop it.
func startProvider(t *testing.T, console string) (issuer string, stop func()) {
	provider := exec.Command("node", "testdata/provider.js", console)
	out, _ := provider.StdoutPipe() // it fails only if the stream is already set
	if err := provider.Start(); err != nil {
		t.Fatal(err)
	}
	stop = func() {
		_ = provider.Process.Kill()
		_ = provider.Wait()
	}
	t.Cleanup(stop)
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "http") {
			return lines.Text(), stop
		}
	}
	t.Fatal("the provider did not start")
	return "", nil
}

func (s shift) signInAs(login string) {
	s.Click("#provider")
	s.Type("[name=login]", login)
	s.Type("[name=password]", "any")
	s.Click("form:has([name=login]) button")
	s.Click("form:has([value=consent]) button")
}

func TestPeopleSignInThroughARealProvider(t *testing.T) {
	depth.SkipUnlessLong(t)
	t.Parallel()
	if _, err := os.Stat("testdata/node_modules/oidc-provider"); err != nil {
		t.Skip("needs Node.js and oidc-provider: npm ci --prefix internal/node/console/testdata")
	}
	s := newShift(t, 1000)
	issuer, stopProvider := startProvider(t, s.demo.URL+"/")
	s.run("sign-in", "set", issuer, "--client-id", "console", "--role", "control-room=operate,visitors=read", "--authority", s.authority())

	s.Visit(s.demo.URL + "/?code=a-strangers&state=x")
	s.Await("#refusal", "did not begin in this tab")
	s.Eval(`sessionStorage.setItem("prearm.sign-in", JSON.stringify({state: "x", nonce: "n", verifier: "v".repeat(43), redirect_uri: location.origin + "/"}))`)
	s.Visit(s.demo.URL + "/?code=a-guess&state=x")
	s.Await("#refusal", "does not vouch.*invalid_grant")
	s.Eval(`sessionStorage.setItem("prearm.sign-in", JSON.stringify({state: "x"}))`)
	s.Visit(s.demo.URL + "/?error=invalid_scope")
	s.Await("#refusal", "The provider says: invalid_scope")
	s.Await("#provider", ".")
	s.Photograph("console-sign-in")
	s.signInAs("eve canteen")
	s.Await("#refusal", "eve@example.com is in no group")

	s.signInAs("bob visitors")
	s.Click(`nav a[href="#/contract"]`)
	s.Await(".standing td", "")
	s.want("buttons for a reader", s.Eval(`document.querySelectorAll("main button:not([hidden], .choice)").length`), "0")
	s.run("token", "revoke", "oidc:bob@example.com")

	s.signInAs("ann visitors control-room")
	s.Await("#whereabouts", "oidc:ann@example.com")
	s.want("the address", s.Eval("location.search + location.hash"), "#/contract")
	stopProvider()
	s.kill("5")
	s.Click(`#alarms [data-code="node_unreachable"]`)
	s.Await("#alarms.seen", "acknowledged by oidc:ann@example.com")
	if audit := s.run("audit"); !strings.Contains(audit, "signed in, with the role operate") {
		t.Errorf("the audit log is:\n%s", audit)
	}

	s.kill("4")
	s.kill("3")
	s.Click(`nav a[href="#/"]`)
	s.Await("#margin", "^No quorum$")
	s.Click("#leave")
	s.Type("#token", s.demo.Token)
	s.Click("#enter")
	s.Await("#margin", "^No quorum$")
}
