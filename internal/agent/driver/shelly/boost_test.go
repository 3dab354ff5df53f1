package shelly

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"prearm/internal/agent/driver/emulator"
)

func await(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !ok(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

// listening returns a relay whose notifications are heard, and a way to have the owner begin a boost just before its next command.
func listening(t *testing.T, password string) (relay *Relay, peer *emulator.Relay, boostNext *atomic.Bool) {
	peer = emulator.NewRelay(t)
	peer.SetSocketPassword(password)
	relay, err := Listen(Config{URL: peer.URL, Password: password})
	must(t, err)
	relay.noticeDelay = time.Minute
	t.Cleanup(func() { must(t, relay.Close()) })
	await(t, "it listens", func() bool { return peer.Listeners() == 1 && relay.checkHeard() == nil })
	boostNext = new(atomic.Bool)
	behind(t, relay, func(r *http.Request) {
		if r.Method == http.MethodPost && boostNext.Swap(false) {
			peer.PressFor(true, time.Hour)
		}
	})
	read(t, relay)
	return relay, peer, boostNext
}

// Promise 7.
func TestABoostThatACommandWipedIsSetAgain(t *testing.T) {
	for _, password := range []string{"", "secret"} {
		for _, command := range []string{"first", "renewal", "release"} {
			relay, _, boostNext := listening(t, password)
			if command != "first" {
				must(t, relay.Hold(t.Context(), 0, time.Minute))
			}
			if boostNext.Store(true); command == "release" {
				must(t, relay.Release(t.Context()))
			} else {
				_ = relay.Hold(t.Context(), 0, time.Minute)
			}
			await(t, "the boost is back after the "+command, func() bool { return read(t, relay).RevertIn > time.Minute })
			must(t, relay.Release(t.Context()))
			if s := read(t, relay); s.Draw == 0 || s.RevertIn < 59*time.Minute || s.RevertIn > time.Hour {
				t.Errorf("after the %s it is %+v", command, s)
			}
		}
	}
}

func TestABoostThatItsOwnerEndedIsNotSetAgain(t *testing.T) {
	for name, steps := range map[string]func(relay *Relay, peer *emulator.Relay, boostNext *atomic.Bool){
		"before a response": func(relay *Relay, peer *emulator.Relay, _ *atomic.Bool) {
			peer.PressFor(true, time.Hour)
			peer.Press(true)
			await(t, "it is heard", func() bool { return relay.boost.Load() != nil })
			relay.lookTimeout = time.Minute
			must(t, relay.Hold(t.Context(), 0, time.Minute))
		},
		"after it was wiped": func(relay *Relay, peer *emulator.Relay, boostNext *atomic.Bool) {
			boostNext.Store(true)
			must(t, relay.Hold(t.Context(), 0, time.Minute))
			peer.Press(false)
			await(t, "it is heard", func() bool { return relay.boost.Load() != nil })
		},
	} {
		relay, peer, boostNext := listening(t, "")
		steps(relay, peer, boostNext)
		if s := read(t, relay); s.Draw != 0 {
			t.Errorf("ended %s, it is %+v", name, s)
		}
	}
}
