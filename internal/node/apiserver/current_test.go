package apiserver_test

import (
	"sync"
	"testing"
	"time"

	"prearm/api/client"
	"prearm/internal/sys/depth"
)

// Promise 6. The client takes a 4xx as final, and asks no other node.
func TestACutOffNodeDoesNotDenyADeviceOfANewShard(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 6, func(w *world) {
		defer w.bench.Net.Heal()
		w.isolate(6, 1, 2, 3, 4, 5)
		time.Sleep(10 * time.Second)
		w.addRegion("hill", 0)
		h := w.homes("hill", 1)[0]
		if _, err := w.At(5).Device(w.ctx, h.ID); isFinal(err) {
			w.Errorf("the node denies an enrolled device: %v", err)
		}
	})
}

// stallConfig has one follower take 15 s to store each fleet config, and returns it and the leader, as the client numbers them.
func (w *world) stallConfig() (stalled, leader int) {
	first, follower, _ := w.roles()
	w.stop(follower)
	disk := w.slowFiles(dataOf(follower), "fleet-config")
	w.start(follower)
	w.awaitHealth()
	time.Sleep(5 * time.Second)
	disk.set(15 * time.Second)
	return int(follower - 1), int(first - 1)
}

// Promise 6.
func TestANodeWithAStalledDiskHonoursNoRevokedToken(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		stolen := w.token("stolen", "read")
		stalled, leader := w.stallConfig()
		w.ok(w.At(leader).RevokeToken(w.ctx, "stolen"))
		time.Sleep(4 * time.Second)
		if _, err := stolen.At(stalled).Devices(w.ctx, client.DeviceFilter{}); err == nil {
			w.Error("the revoked token still reads the roster")
		}
	})
}

// Promise 6.
func TestANodeThatLacksTheNewestConfigDoesNotDenyAConfirmedToken(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		stalled, leader := w.stallConfig()
		fresh := w.with(must(w.At(leader).CreateToken(w.ctx, "fresh", "read")).Secret)
		if _, err := fresh.At(stalled).Whoami(w.ctx); isFinal(err) {
			w.Errorf("the node denies a confirmed token: %v", err)
		}
	})
}

// Promise 6. The fleet config reaches the node before its replica has been refilled.
func TestAWipedNodeAnswersNothingFromItsEmptyReplica(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		w.meterLive()
		_, follower, _ := w.roles()
		wiped := w.At(int(follower - 1))
		if len(must(wiped.Frequency(w.ctx)).Samples) == 0 {
			w.Fatal("the node never had the meter's samples")
		}
		w.bench.Net.SetDelay(20 * time.Millisecond)
		w.stop(follower)
		w.startFrom("nothing", follower)
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
			if trace, err := wiped.Frequency(w.ctx); err == nil && len(trace.Samples) == 0 {
				w.Fatal("the wiped node says that there are no samples")
			}
		}
	})
}

// Promise 6. None of these may leave out the new region, or deny it.
func TestACutOffNodeAnswersNoReadThatNeedsAQuorum(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 6, func(w *world) {
		defer w.bench.Net.Heal()
		w.isolate(6, 1, 2, 3, 4, 5)
		time.Sleep(10 * time.Second)
		w.addRegion("hill", 0)
		cut := w.At(5)
		_, byRegion := cut.Devices(w.ctx, client.DeviceFilter{Region: "hill"})
		_, all := cut.Devices(w.ctx, client.DeviceFilter{})
		_, moves := cut.Moves(w.ctx)
		for read, err := range map[string]error{"the region's devices": byRegion, "all devices": all, "the moves": moves} {
			if err == nil || isFinal(err) {
				w.Errorf("asked for %s, the node gave a final answer: %v", read, err)
			}
		}
	})
}

// Each refusal of a token takes the leader's word, which takes an entry.
func TestAFloodOfBadTokensAddsLittleToTheLog(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		applied := func() uint64 { return must(w.Cluster(w.ctx)).Groups[0].Seats[0].Applied }
		stranger, before := w.with("no such token").At(1), applied()
		var calls sync.WaitGroup
		for range 500 {
			time.Sleep(2 * time.Millisecond)
			calls.Go(func() {
				if _, err := stranger.Whoami(w.ctx); !isFinal(err) {
					w.Errorf("a bad token got %v", err)
				}
			})
		}
		calls.Wait()
		if added := applied() - before; added > 50 {
			w.Errorf("500 bad tokens added %d entries", added)
		}
	})
}
