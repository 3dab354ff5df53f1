package agent

import (
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/protocol/handshake"
)

func TestARestartNeedsNoHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := armedHome(t)
		before := h.now().hellos
		h.kill()
		h.start()
		h.pass(10 * time.Second)
		if got := h.now().hellos; before != 2 || got != before || h.status().Mode != Armed {
			t.Errorf("%d hellos, and %d after a restart, with the status %+v", before, got, h.status())
		}
	})
}

func TestANewCredentialTakesOver(t *testing.T) {
	dir, kept := folder(t.TempDir()), handshake.Kept{Directory: cluster.Directory, Key: cluster.Key(enrolled.ID)}
	if err := dir.saveKept(enrolled, kept); err != nil {
		t.Fatal(err)
	}
	if got := dir.loadKept(enrolled); got.Key != kept.Key || got.Directory.Serial != kept.Directory.Serial {
		t.Errorf("it kept %+v", got)
	}
	moved := enrolled
	moved.Gateways = []string{"elsewhere"}
	if got := dir.loadKept(moved); got != (handshake.Kept{}) {
		t.Errorf("under a new credential it kept %+v", got)
	}
}

func TestACredentialForAnotherKeyIsRefused(t *testing.T) {
	dir := installed(t)
	if _, err := MakeKey(filepath.Join(dir, "other.key")); err != nil {
		t.Fatal(err)
	}
	if err := start(t, dir, batteryFile+"key: other.key"); err == nil || !strings.Contains(err.Error(), "is not for the key") {
		t.Errorf("got %v", err)
	}
}
