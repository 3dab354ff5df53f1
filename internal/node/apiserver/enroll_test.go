package apiserver_test

import (
	"context"
	"crypto/ecdh"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"prearm/api"
	"prearm/api/client"
	"prearm/api/topology"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/unit"
)

// Two operators enrol one name at the same moment, with different keys, each in a list with another home.
// One must be refused, and "after a 4xx nothing has changed".
func TestAnEnrolmentThatLosesARaceChangesNothing(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.bench.Net.SetDelay(time.Millisecond)
		applicant := func(name, region, key string) api.Applicant {
			return api.Applicant{Name: name, Region: region, Rating: share, PublicKey: handshaketest.UnusedKey(key)}
		}
		var errs [2]error
		var both sync.WaitGroup
		for i := range errs {
			list := []api.Applicant{applicant(fmt.Sprint("other-", i), "north", fmt.Sprint("other-", i)), applicant("twin", "coast", fmt.Sprint("twin-", i))}
			both.Go(func() {
				errs[i] = w.At(i).Call(w.ctx, http.MethodPost, "/v1/devices", api.Applications{Devices: list}, nil)
			})
		}
		both.Wait()
		loser := slices.IndexFunc(errs[:], func(err error) bool {
			problem, ok := errors.AsType[*api.Problem](err)
			return ok && problem.Status/100 == 4
		})
		if loser < 0 || errs[1-loser] != nil {
			t.Fatalf("one should be confirmed and one refused: %v", errs)
		}

		other := fmt.Sprint("other-", loser)
		if found := must(w.Devices(w.ctx, client.DeviceFilter{Name: other})).Devices; len(found) > 0 {
			t.Errorf("%s is enrolled, by a request that was refused: %v", other, errs[loser])
		}
		for _, entry := range must(w.Audit(w.ctx, 0)) {
			if strings.Contains(entry.Action, other) {
				t.Errorf("of the refused request, the audit log says: %s", entry.Action)
			}
		}
		// The refusal says to enrol the new key under a new name.
		if _, err := w.Enroll(w.ctx, []api.Applicant{applicant("twin-b", "coast", fmt.Sprint("twin-", loser))}, nil); err != nil {
			t.Errorf("the refused key, which no device has, cannot be enrolled: %v", err)
		}
	})
}

// A region grows: its standing share is raised, a block keeps the old one at night, and more homes are enrolled.
func TestFallbacksKeepToAFifthOfEveryBookedShare(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		must(w.Enroll(w.ctx, applicants("coast", 10), nil))
		sold := must(w.Contract(w.ctx)).Contract
		night := time.Now().Add(time.Hour).Truncate(time.Second)
		sold.Shares["coast"] = 4 * share
		sold.Blocks = []api.Block{{From: night, To: night.Add(time.Hour), Shares: map[string]unit.Watts{"coast": share}}}
		must(w.SetContract(w.ctx, sold))
		w.await("the larger share is ordered", func() bool { return !must(w.Contract(w.ctx)).Changing })
		time.Sleep(2 * time.Second)

		must(w.Enroll(w.ctx, applicants("coast", 40)[10:], nil))
		time.Sleep(2 * time.Second)
		coast := must(w.Capacity(w.ctx)).Regions[1]
		if limit := share.Percent(contract.FallbackPercent); coast.Fallbacks > limit || coast.Devices.Enrolled != 40 {
			w.Errorf("%d homes have fallbacks of %d W, where the night's limit is %d W", coast.Devices.Enrolled, coast.Fallbacks, limit)
		}
	})
}

// A restore has forgotten these homes. They were first enrolled in another order, under a larger contract.
func TestDevicesThatAreEnrolledAgainKeepTheFallbacksThatTheyHold(t *testing.T) {
	list, held := applicants("coast", 10), make(map[string]api.Curve)
	for i := range list {
		list[i].Kind, list[i].Rating = checkin.WaterHeater, share/25
		held[list[i].Name] = api.Curve{Shape: "step"}
	}
	list[9].Kind = checkin.Battery
	held[list[0].Name] = api.Curve{Watts: share / 25, Shape: "step", Level: 9}
	held[list[9].Name] = api.Curve{Watts: share / 30, Shape: "line"}
	inWorld(t, 5, func(w *world) {
		refuses := func(a api.Applicant, fallback api.Curve, reason string) {
			_, err := w.EnrollHolding(w.ctx, []api.Applicant{a}, map[string]api.Curve{a.Name: fallback}, nil)
			if err == nil || !strings.Contains(err.Error(), reason) {
				w.Errorf("holding %+v gives %v, want a refusal with %q", fallback, err, reason)
			}
		}
		large := applicants("coast", 11)[10]
		refuses(large, api.Curve{Watts: share, Shape: "line"}, "over 20%")
		refuses(list[0], api.Curve{Watts: 1, Shape: "line"}, "check its credential")

		for _, c := range must(w.EnrollHolding(w.ctx, list, held, nil)) {
			if got := must(w.Device(w.ctx, c.ID)).Fallback; got != held[c.Name] {
				w.Errorf("%s holds %+v, and is enrolled with %+v", c.Name, held[c.Name], got)
			}
		}
		refuses(list[9], api.Curve{Watts: 1, Shape: "line"}, "another fallback")
	})
}

// A smaller contract waits to hear from another region's shard, and homes are enrolled meanwhile.
func TestFallbacksKeepToAFifthThoughAnEnrolmentRacesASmallerContract(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		must(w.Enroll(w.ctx, withKeys("coast", 10), nil))
		sold := must(w.Contract(w.ctx)).Contract
		sold.BasedOn, sold.Shares["coast"] = "", 10*share
		must(w.SetContract(w.ctx, sold))
		w.await("the larger share is ordered", func() bool { return !must(w.Contract(w.ctx)).Changing })
		time.Sleep(2 * time.Second)

		// North has shards 1 and 2, and coast has 3.
		groups := must(w.Cluster(w.ctx)).Groups
		needed := []int{*groups[0].Leader, *groups[3].Leader}
		slow := slices.IndexFunc(groups, func(g api.Group) bool { return !slices.Contains(needed, *g.Leader) })
		w.isolate(topology.NodeID(*groups[slow].Leader), 1, 2, 3, 4, 5)
		c := w.At(needed[0] - 1)
		sold.Shares["coast"] = share
		var setting sync.WaitGroup
		setting.Go(func() { c.SetContract(w.ctx, sold) }) //nolint:errcheck // it may be refused
		time.Sleep(100 * time.Millisecond)
		must(c.Enroll(w.ctx, withKeys("coast", 40)[10:], nil))
		setting.Wait()

		w.Client, w.profile.Nodes = c, c.Addresses()
		w.live(w.followers("coast", 40), 4*time.Second)
		limit := must(c.Contract(w.ctx)).Contract.Shares["coast"].Percent(contract.FallbackPercent)
		if coast := must(c.Capacity(w.ctx)).Regions[1]; coast.Fallbacks > limit {
			w.Errorf("the fallbacks are %d W, where the limit is %d W", coast.Fallbacks, limit)
		}
	})
}

// The same, but the fleet group's leader stops meanwhile, and another enrols the homes.
func TestFallbacksKeepToAFifthThoughTheLeaderChangesAsASmallerContractIsSet(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
		must(w.Enroll(w.ctx, withKeys("coast", 10), nil))
		sold := must(w.Contract(w.ctx)).Contract
		sold.BasedOn, sold.Shares["coast"] = "", 10*share
		must(w.SetContract(w.ctx, sold))
		w.await("the larger share is ordered", func() bool { return !must(w.Contract(w.ctx)).Changing })
		time.Sleep(2 * time.Second)

		groups := must(w.Cluster(w.ctx)).Groups
		needed := []int{*groups[0].Leader, *groups[3].Leader}
		slow := slices.IndexFunc(groups, func(g api.Group) bool { return !slices.Contains(needed, *g.Leader) })
		w.isolate(topology.NodeID(*groups[slow].Leader), 1, 2, 3, 4, 5)
		asked := 1
		for asked == needed[0] || asked == *groups[slow].Leader {
			asked++
		}
		c := w.At(asked - 1)
		sold.Shares["coast"] = share
		var setting sync.WaitGroup
		setting.Go(func() { c.SetContract(w.ctx, sold) }) //nolint:errcheck // it may be refused
		time.Sleep(50 * time.Millisecond)
		w.stop(topology.NodeID(needed[0]))
		must(c.Enroll(w.ctx, withKeys("coast", 40)[10:], nil))
		setting.Wait()

		w.Client, w.profile.Nodes = c, c.Addresses()
		w.live(w.followers("coast", 40), 4*time.Second)
		limit := must(c.Contract(w.ctx)).Contract.Shares["coast"].Percent(contract.FallbackPercent)
		if coast := must(c.Capacity(w.ctx)).Regions[1]; coast.Fallbacks > limit {
			w.Errorf("the fallbacks are %d W, where the limit is %d W", coast.Fallbacks, limit)
		}
	})
}

// The fleet group refuses the contract after its fallbacks have been checked.
func TestARefusedContractTakesNoFallbackAway(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		sold := must(w.Contract(w.ctx)).Contract
		sold.Shares["coast"], sold.Sustain = share/10, api.InSeconds(5*time.Minute)
		_, err := w.SetContract(w.ctx, sold)
		w.refused(err, 422, "envelope")
		must(w.Enroll(w.ctx, applicants("coast", 10), nil))
		if got, want := must(w.Capacity(w.ctx)).Regions[1].Fallbacks, share.Percent(*sold.Fallback); got != want {
			w.Errorf("the fallbacks are %d W, want %d W", got, want)
		}
	})
}

func TestARefusedContractDoesNotShutOutEnrolmentsThatWaitBriefly(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		sold := must(w.Contract(w.ctx)).Contract
		sold.Shares["coast"], sold.Sustain = share/10, api.InSeconds(5*time.Minute)
		_, err := w.SetContract(w.ctx, sold)
		w.refused(err, 422, "envelope")
		homes := api.Applications{Devices: applicants("coast", 10)}
		for range 5 {
			ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
			err = w.Call(ctx, http.MethodPost, "/v1/devices", homes, nil)
			cancel()
			if err == nil {
				break
			}
		}
		w.ok(err)
		if got, want := must(w.Capacity(w.ctx)).Regions[1].Fallbacks, share.Percent(*sold.Fallback); got != want {
			w.Errorf("the fallbacks are %d W, want %d W", got, want)
		}
	})
}

// refusedContract returns a smaller contract whose fallbacks fit, and that the fleet group then refuses.
func (w *world) refusedContract() api.Contract {
	sold := must(w.Contract(w.ctx)).Contract
	sold.BasedOn, sold.Shares["coast"], sold.Sustain = "", share/10, api.InSeconds(5*time.Minute)
	_, err := w.SetContract(w.ctx, sold)
	w.refused(err, 422, "envelope")
	return sold
}

// One line is written first, so that no device is enrolled without one.
func TestAnEnrolmentThatIsGivenUpIsNotAuditedAsDone(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.refusedContract()
		ctx, cancel := context.WithTimeout(w.ctx, 3*time.Second)
		defer cancel()
		_ = w.Call(ctx, http.MethodPost, "/v1/devices", api.Applications{Devices: applicants("coast", 10)}, nil)
		if must(w.Capacity(w.ctx)).Regions[1].Fallbacks == 0 && w.audited("enrolled 10 devices") > 0 {
			w.Error("no device is enrolled, and the audit log says that ten were")
		}
	})
}

// The coast's shard loses its majority, and the fleet group keeps its own. It may have enrolled devices since it was last heard,
// or be at work out of reach, so its share may grow, but not fall.
func TestAShareDoesNotFallWhileItsShardIsAway(t *testing.T) {
	for _, late := range []bool{false, true} {
		t.Run(fmt.Sprint("a late enrolment: ", late), func(t *testing.T) {
			inWorld(t, 9, func(w *world) {
				w.ok(w.authority.TrustClock(w.ctx, api.TrustWall))
				first := must(w.Enroll(w.ctx, applicants("coast", 10), nil))
				w.ok(w.authority.Revoke(w.ctx, first[0].ID))
				sold := must(w.Contract(w.ctx)).Contract
				sold.BasedOn, sold.Shares["coast"] = "", 10*share
				must(w.SetContract(w.ctx, sold))
				w.await("the larger share is ordered", func() bool { return !must(w.Contract(w.ctx)).Changing })
				time.Sleep(2 * time.Second)

				groups := must(w.Cluster(w.ctx)).Groups
				lost, asked := w.coastsMajority()
				c := w.At(asked - 1)
				if late {
					for _, seat := range groups[3].Seats {
						if seat.Node != *groups[0].Leader {
							w.isolate(topology.NodeID(asked), topology.NodeID(seat.Node))
						}
					}
					must(w.At(*groups[0].Leader-1).Enroll(w.ctx, applicants("coast", 40)[10:], nil))
				}
				w.stop(lost...)
				time.Sleep(5 * time.Second)

				sold.Shares["coast"] = share
				_, err := c.SetContract(w.ctx, sold)
				w.refused(err, http.StatusServiceUnavailable, "the contract is not changed: shard 3")
				if now := must(c.Contract(w.ctx)).Contract.Shares["coast"]; now != 10*share {
					w.Errorf("the coast's share is %d W", now)
				}
				sold.Shares["coast"] = 11 * share
				must(c.SetContract(w.ctx, sold))
			})
		})
	}
}

func TestAKeyIsEnrolledOnceHoweverItIsSpelt(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		list := applicants("north", 2)
		list[1].PublicKey = list[0].PublicKey
		list[1].PublicKey[31] ^= 0x80
		if _, err := w.Enroll(w.ctx, list, nil); err == nil {
			w.Fatal("both were enrolled at once")
		}
		must(w.Enroll(w.ctx, list[:1], nil))
		if _, err := w.Enroll(w.ctx, list[1:], nil); err == nil {
			w.Error("the second was enrolled after the first")
		}
	})
}

func TestAKeyOfLowOrderIsNotEnrolled(t *testing.T) {
	ones := strings.Repeat("ff", 30)
	private := must(ecdh.X25519().NewPrivateKey(make([]byte, 32)))
	for _, text := range []string{
		"00" + strings.Repeat("0", 62), "01" + strings.Repeat("0", 62), "ec" + ones + "7f", "ed" + ones + "7f", "ee" + ones + "7f",
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800", "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	} {
		for _, top := range []byte{0, 0x80} {
			list := applicants("north", 1)
			key := &list[0].PublicKey
			copy(key[:], must(hex.DecodeString(text)))
			key[31] |= top
			if _, err := private.ECDH(must(ecdh.X25519().NewPublicKey(key[:]))); err == nil {
				t.Errorf("%x is sound", *key)
			}
			if api.CheckApplicants(list, []string{"north"}) == nil {
				t.Errorf("%x is taken", *key)
			}
		}
	}
}

func TestNoDeviceIsNamedAsAnothersID(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		list := applicants("coast", 1)
		list[0].Name = w.homes("north", 1)[0].ID.String()
		_, err := w.Enroll(w.ctx, list, nil)
		w.refused(err, 422, "could be the id of another device")
		list[0].Name = "70b3d57ed0001234" // a serial number, which is of no shard
		must(w.Enroll(w.ctx, list, nil))
	})
}

// The inverse of an X25519 key is that key plus the point of order two, so both give the same secrets.
func TestAKeyPlusAPointOfLowOrderIsTheSameKey(t *testing.T) {
	depth.SkipUnlessLong(t)
	inWorld(t, 5, func(w *world) {
		list := withKeys("north", 2)
		key, prime := list[0].PublicKey, new(big.Int).Lsh(big.NewInt(1), 255)
		slices.Reverse(key[:])
		new(big.Int).ModInverse(new(big.Int).SetBytes(key[:]), prime.Sub(prime, big.NewInt(19))).FillBytes(list[1].PublicKey[:])
		slices.Reverse(list[1].PublicKey[:])
		if _, err := w.Enroll(w.ctx, list, nil); err == nil {
			w.Error("one key was enrolled twice")
		}
	})
}
