package agent

import (
	"fmt"
	"strings"
	"testing"
)

const siteFile = `state: s
export: {limit_w: 3680, solar_w: 0}
devices:
  - {credential: car.json, ev_charger: {listen: ':1'}}
  - {credential: battery.json, battery: {url: 'tcp://a:1'}}
  - {credential: second.json, battery: {url: 'tcp://b:1'}, owner: {reserve_percent: 0}, state: old}
`

func TestEachOfASitesDevicesGetsItsOwnSettingsAndTheOneSensor(t *testing.T) {
	c, err := parseConfig([]byte(siteFile))
	if err != nil {
		t.Fatal(err)
	}
	var got string
	for _, d := range c.Each() {
		got += fmt.Sprintln(d.State, d.Owner.ReservePercent, d.Frequency.Inverter == &c.Devices[1].Hardware)
	}
	if got != "s/car 0 true\ns/battery 20 false\nold 0 true\n" {
		t.Error(got)
	}
	alone, _ := parseConfig([]byte("state: s\nbattery: {url: 'tcp://a:1'}"))
	if alone.fingerprint(rating) != c.Each()[1].fingerprint(rating) {
		t.Error("a battery that is moved into a site needs a new probe")
	}
}

func TestAMistakeInASitesFileIsNamed(t *testing.T) {
	for _, c := range [][3]string{
		{"state: s", "state: s\nowner: {reserve_percent: 50}", "under its device"},
		{"state: old", "export: {limit_w: 0, solar_w: 0}", "device second: a device has only"},
		{"state: old", "state: s/car/", "share a state folder"},
		{"':1'}", "':1'}, owner: {reserve_percent: 5}", "device car: owner has a limit for other"},
		{"reserve_percent: 0", "reserve_percent: 12,5", "a comma splits"},
		{", solar_w: 0", "", "export needs"},
		{"solar_w: 0", "solar_w: 4", "are in watts"},
		{"solar_w: 0", "solar_w: 0, meter: {url: 'tcp://m:1'}", "under draw_w"},
	} {
		if _, err := parseConfig([]byte(strings.Replace(siteFile, c[0], c[1], 1))); !strings.Contains(fmt.Sprint(err), c[2]) {
			t.Errorf("with %q: got %v, want %q", c[1], err, c[2])
		}
	}
}

// Promise 7. A new folder would have no opt-out.
func TestADeviceThatIsMovedIntoASiteMustKeepItsFolder(t *testing.T) {
	old := folder(t.TempDir())
	put(t, old.path(enrolled.ID.String()+".state"), "")
	if err := folder(old.path("battery")).isOwn(enrolled.ID); !strings.Contains(fmt.Sprint(err), "give that as its state") {
		t.Errorf("got %v", err)
	}
}
