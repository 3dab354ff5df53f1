package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"prearm/api"
	"prearm/api/topology"
	"prearm/internal/core/roster"
	"prearm/internal/core/shard"
	"prearm/protocol/checkin"
	"prearm/protocol/unit"
)

type deviceQuery struct {
	Region   string    `query:"region"`
	Name     string    `query:"name" doc:"The whole name. It is found at once, and the filters below are not used."`
	Search   string    `query:"search" maxLength:"128" doc:"Part of a name, of a tag or of a program, or six or more digits of an id, in either case."`
	State    string    `query:"state" doc:"As in a Device."`
	Cause    string    `query:"cause" doc:"As in a Device."`
	Unproved bool      `query:"unproved" doc:"Only the devices with reports_unproved."`
	Since    time.Time `query:"enrolled_since"`
	After    string    `query:"after" doc:"The last page's next."`
	Limit    int       `query:"limit" default:"100" minimum:"1" maximum:"10000"`

	customer string
}

const cursorFormat = "%d-%d" // a shard, and a position in its roster

func (q *deviceQuery) search() (roster.Search, error) {
	state, cause := slices.Index(roster.StateNames[:], q.State), slices.Index(roster.CauseNames[:], q.Cause)
	switch {
	case state < 0:
		return roster.Search{}, invalid("unknown state %q: use one of %s", q.State, strings.Join(roster.StateNames[1:], ", "))
	case cause < 0:
		return roster.Search{}, invalid("unknown cause %q: use one of %s", q.Cause, strings.Join(roster.CauseNames[1:], ", "))
	}
	search := roster.Search{Text: strings.ToLower(strings.TrimSpace(q.Search)), State: roster.State(state), Cause: roster.Cause(cause), Unproved: q.Unproved, Customer: q.customer}
	if !q.Since.IsZero() {
		search.Since = unit.FromTime(q.Since)
	}
	// A move never changes a device's place in the whole list, so its pages have each device once.
	search.Enrolled = q.Region == "" && search.Text == "" && search.Since == 0 && state == 0 && cause == 0 && !q.Unproved && q.customer == ""
	return search, nil
}

// regions returns the region with a name or, if the name is empty, all of them.
func (s *Server) regions(name string) ([]topology.Region, error) {
	config := s.cfg.FleetConfig()
	if name == "" {
		return config.Topology.Regions, nil
	}
	region, ok := config.Topology.Region(name)
	if !ok {
		return nil, invalid("unknown region %q: use one of %v", name, config.Regions())
	}
	return []topology.Region{region}, nil
}

// listDevices has every shard count its matches, and the page's first shard list them too. Only if that
// has too few does it ask again, of the shards that have the rest.
func (s *Server) listDevices(ctx context.Context, in *deviceQuery) (*body[api.DevicePage], error) {
	regions, err := s.regions(in.Region)
	if err != nil {
		return nil, err
	}
	if in.Name != "" {
		page, err := s.findDevice(ctx, in.Name, regions)
		page.Matches = len(page.Devices)
		return reply(page, err)
	}
	search, err := in.search()
	if err != nil {
		return nil, err
	}
	ids := slices.Concat(each(regions, func(r topology.Region) []shard.ID { return r.Shards })...)
	first, position := 0, 0
	if in.After != "" {
		var start shard.ID
		_, err = fmt.Sscanf(in.After, cursorFormat, &start, &position)
		if first = slices.Index(ids, start); err != nil || first < 0 || position < 0 {
			return nil, invalid("after %q: pass the last page's next", in.After)
		}
	}
	found, errs := make([]roster.Found, len(ids)), make([]error, len(ids))
	t := s.cfg.FleetConfig().Topology
	counts := countersOf(t.Routes)
	away, err := s.matchingGuests(ctx, search, ids, counts)
	if err != nil {
		return nil, err
	}
	var asking sync.WaitGroup
	ask := func(ctx context.Context, i, from, limit int) {
		own := searchIn(search, ids, counts[ids[i]], away)
		own.From, own.Limit = from, limit
		asking.Go(func() { found[i], errs[i] = s.cfg.Shards.Search(ctx, ids[i], own) })
	}
	brief, cancel := context.WithTimeout(ctx, longSummaryTimeout)
	defer cancel()
	for i := range ids {
		if i == first {
			ask(ctx, i, position, in.Limit)
		} else {
			ask(brief, i, 0, 0)
		}
	}
	asking.Wait()
	end := first // of the shards that the page needs. The others may be away.
	for wanted := in.Limit; end < len(ids) && wanted > 0; end++ {
		if errs[end] != nil {
			wanted = 0
		}
		n := min(wanted, found[end].Onward)
		if wanted -= n; end > first && n > 0 {
			ask(ctx, end, 0, n)
		}
	}
	asking.Wait()
	if err := cmp.Or(errs[first:end]...); err != nil {
		return nil, err
	}
	var released []checkin.DeviceID
	for i := range found {
		for j := range found[i].Devices {
			if d := &found[i].Devices[j]; d.Released() || (search.Enrolled || away[d.ID]) && t.ShardOf(d.ID) != ids[i] { // a restore revokes it wherever it has been
				released = append(released, d.ID)
			}
		}
	}
	moved, err := s.served(ctx, released...)
	return reply(s.pageOf(t, ids, found, errs, first, moved), err)
}

// searchIn returns one shard's part of a search of several.
func searchIn(search roster.Search, ids []shard.ID, moved, away map[checkin.DeviceID]bool) roster.Search {
	if search.Moved = moved; moved == nil || search.Enrolled {
		return search
	}
	search.Among, search.Away = ids, make(map[checkin.DeviceID]bool)
	for id, counted := range moved {
		if !counted && away[id] {
			search.Away[id] = true
		}
	}
	return search
}

// matchingGuests returns the moved devices that match a filter where they are, and are to be listed where they were enrolled.
// Only the shard that has them can say which they are, so without its answer no page is known to be right.
func (s *Server) matchingGuests(ctx context.Context, search roster.Search, ids []shard.ID, counts map[shard.ID]map[checkin.DeviceID]bool) (map[checkin.DeviceID]bool, error) {
	if search.Enrolled {
		return nil, nil
	}
	hosts := make(map[shard.ID]roster.Search)
	passed := make(map[checkin.DeviceID]bool) // through one of these shards, which may then list it
	for _, id := range ids {
		for device, counted := range counts[id] {
			passed[device] = passed[device] || !counted
		}
	}
	for _, id := range ids {
		for device, counted := range counts[id] {
			if counted && passed[device] {
				hosts[id] = searchIn(search, ids, counts[id], nil)
				break
			}
		}
	}
	guests := make(map[checkin.DeviceID]bool)
	var mu sync.Mutex
	err := inParallel(hosts, func(id shard.ID, own roster.Search) error {
		found, err := s.cfg.Shards.Search(ctx, id, own)
		mu.Lock()
		defer mu.Unlock()
		for _, guest := range found.Guests {
			guests[guest] = true
		}
		return err
	})
	return guests, err
}

// countersOf returns each shard's [roster.Search.Moved]. A device counts in its old region until its move has ended.
func countersOf(routes topology.Routes) map[shard.ID]map[checkin.DeviceID]bool {
	counts := make(map[shard.ID]map[checkin.DeviceID]bool)
	for _, r := range routes {
		for _, id := range r.Shards {
			if counts[id] == nil {
				counts[id] = make(map[checkin.DeviceID]bool)
			}
			counts[id][r.Device] = id == r.At
		}
	}
	return counts
}

// endPage ends a page in the first shard that has more matches than it listed, and returns the cursor there.
// Matches come and go between counting and listing, and a page that went on would pass over some for good.
func endPage(ids []shard.ID, found []roster.Found) (next string) {
	ended := false
	for i := range found {
		switch f := &found[i]; {
		case ended:
			f.Devices = nil
		case len(f.Devices) > 0:
			next, ended = fmt.Sprintf(cursorFormat, ids[i], f.Next), len(f.Devices) < f.Onward
		case f.Onward > 0:
			next, ended = cmp.Or(next, fmt.Sprintf(cursorFormat, ids[i], 0)), true
		}
	}
	return next
}

// pageOf joins the answers that the shards gave under a topology. The page begins in the shard at index first.
func (s *Server) pageOf(t topology.Topology, ids []shard.ID, found []roster.Found, errs []error, first int, moved map[checkin.DeviceID]sighting) api.DevicePage {
	page := api.DevicePage{Devices: []api.Device{}}
	page.Next = endPage(ids[first:], found[first:])
	var tally roster.Tally
	for i := range found {
		if errs[i] != nil {
			page.Unknown++
		}
		f := &found[i]
		tally.Add(&f.Tally)
		page.Matches += f.Before + f.Onward
		page.Skipped += f.Before
		if i < first {
			page.Skipped += f.Onward
		}
		for _, d := range f.Devices {
			seen, elsewhere := moved[d.ID]
			if !elsewhere {
				seen = sightingIn(t, ids[i], d)
			}
			page.Devices = append(page.Devices, s.deviceOf(seen))
		}
	}
	if page.Skipped+len(page.Devices) >= page.Matches && page.Unknown == 0 {
		page.Next = ""
	}
	page.States, page.Causes = s.describeTally(&tally)
	return page
}

func (s *Server) describeTally(t *roster.Tally) (states map[string]int, causes []api.CauseTotal) {
	states = make(map[string]int)
	for state, n := range t.States {
		if n > 0 {
			states[roster.StateNames[state]] = n
		}
	}
	for cause, total := range t.Causes {
		if name := roster.CauseNames[cause]; name != "" && total.Devices > 0 {
			causes = append(causes, api.CauseTotal{Cause: name, Words: api.CauseWordsOn(s.side(), name), Devices: total.Devices, Rating: total.Rating})
		}
	}
	slices.SortStableFunc(causes, func(a, b api.CauseTotal) int { return cmp.Compare(b.Rating, a.Rating) })
	return states, causes
}
