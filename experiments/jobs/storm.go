package main

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"prearm/internal/node/nodedir"
	"prearm/protocol/checkin"
	"prearm/protocol/handshake"
	"prearm/protocol/unit"
)

// pairKeys has each home's, by its name. Homes tag their reports only in a run with a storm, since making these is slow.
var pairKeys map[string]*[nodes]handshake.PairKey

// pairHomes makes pairKeys from the nodes' identities. It runs before the enrolment, so that the storm can follow that at once.
func (c *cluster) pairHomes() {
	var pairings [nodes]func(checkin.PublicKey) handshake.PairKey
	for i := range pairings {
		identity := must(nodedir.LoadIdentity(vfs.Default, fmt.Sprintf("%s/n%d/identity.json", c.root, i)))
		pairings[i] = identity.SigningKey.Pairing()
	}
	names := make([]string, *homes)
	pairKeys = make(map[string]*[nodes]handshake.PairKey, *homes)
	for i := range names {
		names[i] = fmt.Sprint("home-", i)
		pairKeys[names[i]] = new([nodes]handshake.PairKey)
	}
	confine(allCores)
	defer confine(*cores)
	var pairing sync.WaitGroup
	for some := range slices.Chunk(names, 10_000) {
		pairing.Go(func() {
			for _, name := range some {
				public := keyOf(name).Public()
				for i, pair := range pairings {
					pairKeys[name][i] = pair(public)
				}
			}
		})
	}
	pairing.Wait()
}

func (h *home) tag(body []byte) []byte {
	keys := pairKeys[h.Name]
	if keys == nil {
		return body
	}
	var tags [nodes]checkin.Tag
	for i, key := range keys {
		tags[i] = key.Tag(h.ID, body)
	}
	return checkin.WithTags(body, checkin.Seats{1, 2, 3, 4, 5}, tags)
}

// storm times one report from every home, while the nodes keep to their cores.
func (c *cluster) storm() {
	due := time.Now().Add(*stormAfter)
	check(c.run("clock trust wall --authority c/operator/authority.json"))
	confine(allCores)
	defer confine(*cores)
	all := readHomes(*homes)
	time.Sleep(time.Until(due))
	dip := checkin.Report{Crossing: unit.FromTime(time.Now().Add(-7 * time.Second)), Duration: 6 * time.Second}
	c.timed("storm", func() error { return report(all, []checkin.Report{dip}) })
}
