package agent

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"prearm/api"
	"prearm/device"
	"prearm/protocol/handshake"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := cmp.Or(errs...); err != nil {
		t.Fatal(err)
	}
}

func saveVersion(t *testing.T, f folder, v plan.Version) {
	ring, _, err := f.openState(enrolled.ID)
	must(t, err)
	must(t, ring.Save((&device.State{Version: v}).Append(nil)), ring.Close())
}

func savedVersion(t *testing.T, f folder) plan.Version {
	ring, state, err := f.openState(enrolled.ID)
	must(t, err)
	must(t, ring.Close())
	return state.Version
}

// Promise 10.
func TestAStateIsUsedOnlyWithItsOwnCluster(t *testing.T) {
	const site = batteryFile + "import: {limit_w: 7000, load_w: 0}\n"
	downOnly, both := strings.Replace(site, "c.json", "d.json\nkey: d.key", 1), site+"down: {credential: d.json, key: d.key}"
	for _, released := range []bool{false, true} {
		dir, other, key := folder(installed(t)), handshaketest.New("c"), handshaketest.DeviceKey("down")
		top, inner, down := folder(dir.path("state")), folder(dir.path("state/down")), enrolled
		down.Authority, down.PublicKey, down.Envelope.Side = other.Authority.Public(), key.Public(), plan.High
		probed, err := os.ReadFile(top.path(probeFile))
		must(t, err, dir.writeJSON("d.json", down), dir.write("d.key", fmt.Appendf(nil, "%x", key[:])))
		put(t, inner.path(probeFile), string(probed))
		if released {
			must(t, top.writeJSON(keysFile, keysRecord{Credential: digest(down), Directory: other.Directory.Signed}))
		} else {
			must(t, start(t, string(dir), downOnly)) // it never reaches its cluster
		}
		saveVersion(t, top, 7)
		for i, step := range []struct {
			file       string
			top, inner plan.Version
		}{{both, 0, 7}, {downOnly, 7, 0}, {site, 0, 0}, {both, 0, 7}} {
			must(t, start(t, string(dir), step.file))
			if savedVersion(t, top) != step.top || step.file == both && savedVersion(t, inner) != step.inner {
				t.Fatalf("released %v, step %d: a device has the wrong state", released, i)
			}
		}
		if released && inner.loadKept(down).Directory == nil {
			t.Error("the nodes' addresses did not move with the state")
		}
	}
}

// Promise 7.
func TestAnAgentStartsOnlyInItsOwnFolderAndOnTheSideThatWasProbed(t *testing.T) {
	dir := folder(installed(t))
	top := folder(dir.path("state"))
	refused := func(file, want string) {
		t.Helper()
		if err := start(t, string(dir), file); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	c, _ := parseConfig([]byte(batteryFile))
	put(t, top.path("c/"+probeFile), fmt.Sprintf(`{"hardware": %q}`, c.fingerprint(rating)))
	saveVersion(t, folder(top.path("old-name")), 1)
	refused("state: state\npage: {listen: '127.0.0.1:0'}\ndevices: [{credential: c.json, battery: {url: 'tcp://127.0.0.1:1'}}]", "old-name, with its owner's choices")
	put(t, top.path(stateFile(enrolled.ID+1)), "")
	refused(batteryFile, "another device's folder")
	must(t, top.writeJSON(probeFile, Findings{Hardware: c.fingerprint(rating), Side: new(plan.High)}))
	refused(batteryFile, "tried the answer to a rise")
}

func TestAnUpgradedAgentKeepsTheNodesThatTheFirstReleasesFetched(t *testing.T) {
	read, _ := json.Marshal(enrolled) // it has only what that release knew
	dir, sum, issued := folder(t.TempDir()), sha256.Sum256(read), enrolled
	issued.FallbackLimit, issued.Envelope.Timed, issued.Envelope.SlowRestore, issued.Envelope.Continuous = rating, 30, true, plan.FCRN
	must(t, dir.writeJSON(keysFile, keysRecord{Credential: sum[:], Directory: cluster.Directory.Signed}))
	if dir.loadKept(issued).Directory == nil {
		t.Error("it took its credential for a new one")
	}
	var fields int
	for _, part := range []any{issued, issued.Applicant, issued.Envelope, issued.Fallback} {
		fields += reflect.TypeOf(part).NumField()
	}
	if fields != 31 {
		t.Errorf("a %T has %d fields: fetchedUnder must leave a new one out, as each released agent does", api.Credential{}, fields)
	}
}

func TestNewKeysNeedNoFreeBlock(t *testing.T) {
	dir := folder(t.TempDir())
	must(t, dir.claim(enrolled, dir))
	for range 3 {
		spare, err := os.Stat(dir.path(keysFile + spareSuffix))
		must(t, err, dir.saveKept(enrolled, handshake.Kept{Directory: cluster.Directory}))
		written, err := os.Stat(dir.path(keysFile))
		if must(t, err); !os.SameFile(spare, written) || spare.Size() != written.Size() || dir.loadKept(enrolled).Directory == nil {
			t.Errorf("it wrote %+v, and had %+v", written, spare)
		}
	}
}

func TestKeysAreWrittenOnceTheDiskWorksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHome(t)
		h.start()
		for h.now().hellos == 0 {
			h.pass(ms)
		}
		for _, dead := range []bool{true, false} {
			h.set(func(f *facts) { f.diskDead = dead })
			if h.pass(5 * time.Second); h.now().kept.Directory == nil != dead {
				t.Errorf("dead %v: the disk has %+v", dead, h.now().kept)
			}
		}
	})
}

// Promise 7.
func TestEachNewLimitActsThoughTheDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, hung := armedHome(t), make(chan struct{})
		page := newPage(t.Context(), "", h.agent)
		h.set(func(f *facts) { f.diskHung = hung })
		for _, form := range []string{"reserve_percent=30", "reserve_percent=40", "reserve_percent=90"} {
			request := httptest.NewRequest(http.MethodPost, "http://localhost/limits", strings.NewReader(form))
			request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
			go page.ServeHTTP(httptest.NewRecorder(), request)
			h.grid(dip, time.Second)
		}
		h.wantDelivering(0, "under its new reserve")
		close(hung)
		if h.pass(time.Second); h.now().limits.ReservePercent != 90 {
			t.Errorf("the disk ends with %+v", h.now().limits)
		}
	})
}

// Promises 3 and 10.
func TestOneDamagedFieldOfItsKeysCostsNoState(t *testing.T) {
	damaged := func(b []byte) []byte { return append([]byte{^b[0]}, b[1:]...) }
	authority, sum, listed := enrolled.Authority, digest(enrolled), cluster.Directory.Signed
	authority[0] ^= 1
	for name, keys := range map[string]keysRecord{
		"the authority":               {Authority: authority, Credential: sum, Directory: listed},
		"that, with a new credential": {Authority: authority, Credential: damaged(sum), Directory: listed},
		"a release's directory":       {Credential: sum, Directory: damaged(listed)},
	} {
		dir := folder(installed(t))
		top := folder(dir.path("state"))
		saveVersion(t, top, 7)
		must(t, top.writeJSON(keysFile, keys), start(t, string(dir), batteryFile))
		if v := savedVersion(t, top); v != 7 {
			t.Errorf("%s: the plan's version went from 7 to %d", name, v)
		}
	}
}
