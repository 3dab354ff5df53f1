package cli

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/command"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
)

func TestARegionIsAddedFilledEmptiedAndRetired(t *testing.T) {
	depth.SkipUnlessLong(t)
	o := newOperator(t)
	authority := " --authority " + bootstrap.AuthorityPath(".")
	o.writesDevices("homes.csv", "name,region,kind,rating_w\nrover,north,battery,5000\n")
	o.types("device enroll homes.csv --out keys", command.ExitOK)

	o.types("device move rover hill"+authority, command.ExitFailed, "hill")
	o.types("region add hill"+authority, command.ExitOK)
	o.types("device move rover hill"+authority, command.ExitOK, "moved 1 device to hill")
	o.types("region list", command.ExitOK, "hill")
	o.types("region retire hill"+authority, command.ExitFailed, "device")

	o.writes("hill.txt", o.types("device list --region hill", command.ExitOK, "rover hill"))
	o.types("device move --list hill.txt north"+authority, command.ExitOK, "moved 1 device to north")
	o.types("region retire hill"+authority, command.ExitOK)
	o.awaits("the hill leaves the contract", func() bool { return !strings.Contains(o.types("contract show", command.ExitOK), "hill") })
}

func TestADeviceThatIsRevokedInMidMoveIsNotCalledMoved(t *testing.T) {
	o := newOperator(t)
	authority := " --authority " + bootstrap.AuthorityPath(".")
	o.writesDevices("homes.csv", "name,region,kind,rating_w\nrover,north,battery,5000\n")
	o.types("device enroll homes.csv --out keys", command.ExitOK)
	o.types("region add hill"+authority, command.ExitOK)
	var said strings.Builder
	var moving sync.WaitGroup
	moving.Go(func() {
		command.Execute(o.Context(), rootCommand(), strings.Fields("device move rover hill"+authority), &said, io.Discard)
	})
	time.Sleep(50 * time.Millisecond)
	o.types("device revoke rover"+authority, command.ExitOK)
	moving.Wait()
	// Either command may win.
	if arrived := strings.Contains(o.types("device show rover", command.ExitOK), "hill"); arrived != strings.Contains(said.String(), "moved 1 device") {
		t.Errorf("arrived: %v, but it said: %s", arrived, &said)
	}
}

func TestALongListWithABadLastDeviceChangesNothing(t *testing.T) {
	depth.SkipUnlessLong(t)
	o := newOperator(t)
	var homes strings.Builder
	for i := range api.MaxMove + 1 {
		fmt.Fprintf(&homes, "home-%d,north,battery,5000\n", i)
	}
	o.writesDevices("homes.csv", "name,region,kind,rating_w\n"+homes.String())
	o.types("device enroll homes.csv --out keys", command.ExitOK)
	list := o.types("device list --limit 2000", command.ExitOK)
	o.writes("all.txt", list)
	ids, err := readDeviceIDs("all.txt")
	o.ok(err)
	last := ids[api.MaxMove]
	o.writes("stranger.txt", fmt.Sprintln(list, last^checkin.DeviceID(0xabcde)))
	o.types(fmt.Sprint("device revoke ", last), command.ExitOK)

	o.types("device move --list all.txt coast", command.ExitFailed, "none was moved")
	o.types("device move --list stranger.txt coast", command.ExitFailed)
	o.types("device tag --list stranger.txt pilot", command.ExitFailed)
	o.types("device revoke-list stranger.txt", command.ExitFailed)
	if audit := o.types("audit", command.ExitOK); strings.Contains(audit, "1000 devices") || strings.Contains(audit, "new tags") || strings.Contains(audit, "move") {
		t.Errorf("a part of a list was taken:\n%.2000s", audit)
	}
}
