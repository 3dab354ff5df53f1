package apiserver_test

import (
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/internal/sys/depth"
)

// deafToANewRegion has the sixth node take no calls while a token is revoked, and a region is added with three homes.
func (w *world) deafToANewRegion() (revoked *client.Client, added []*home) {
	revoked = w.token("leaked", "read")
	w.bench.Net.Deafen(6)
	time.Sleep(5 * time.Second)
	w.ok(w.At(0).RevokeToken(w.ctx, "leaked"))
	w.addRegion("hill", 0)
	return revoked, w.homes("hill", 3)
}

// Promise 6. A node that can call its peers, but cannot be called, hears none of their offers.
func TestANodeThatCannotBeCalledServesNoOldConfig(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 6, func(w *world) {
		defer w.bench.Net.Heal()
		revoked, added := w.deafToANewRegion()
		deaf := w.At(5)
		if _, err := revoked.At(5).Devices(w.ctx, client.DeviceFilter{}); err == nil {
			w.Error("a revoked token reads the roster")
		}
		if _, err := deaf.Device(w.ctx, added[0].ID); isFinal(err) {
			w.Errorf("it denies an enrolled device: %v", err)
		}
		if page, err := deaf.Devices(w.ctx, client.DeviceFilter{}); err == nil && len(page.Devices) != len(added) {
			w.Errorf("it lists %d devices of %d", len(page.Devices), len(added))
		}
		time.Sleep(time.Second)
		regions := len(must(w.At(0).Capacity(w.ctx)).Regions)
		if got := len(must(deaf.Capacity(w.ctx)).Regions); got != regions {
			w.Errorf("its capacity has %d regions of %d", got, regions)
		}
		if got := len(must(deaf.Telemetry(w.ctx)).Regions); got != regions {
			w.Errorf("its telemetry has %d regions of %d", got, regions)
		}
	})
}

// Promise 4.
func TestANodeThatCannotBeCalledSettlesEveryShard(t *testing.T) {
	depth.SkipUnlessLongOrRace(t)
	inWorld(t, 6, func(w *world) {
		defer w.bench.Net.Heal()
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		_, added := w.deafToANewRegion()
		time.Sleep(10 * time.Second)
		w.dip()
		if s := must(w.At(5).Settle(w.ctx, 1)); s.Records != len(added) && len(s.Lacking) == 0 {
			w.Errorf("the statement has %d records of %d, and lacks no shard", s.Records, len(added))
		}
	})
}
