package cli

import (
	"strings"
	"testing"
)

func TestTheDemoSaysWhyItsFleetIsSmall(t *testing.T) {
	var said strings.Builder
	if n := suitableFleet(2, &said); n != 6000 || !strings.Contains(said.String(), "2 cores here, so it plays 6000") {
		t.Errorf("on two cores it plays %d devices, and says %q", n, &said)
	}
	if help := demoCommand().Flag("devices"); help.DefValue != "0" || !strings.Contains(help.Usage, "3000 for each core") {
		t.Errorf("its help gives the default %s, and says %q", help.DefValue, help.Usage)
	}
}
