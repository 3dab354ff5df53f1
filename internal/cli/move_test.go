package cli

import (
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/internal/node/bootstrap"
	"prearm/internal/sys/command"
	"prearm/internal/sys/depth"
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
