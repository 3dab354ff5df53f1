package main

// This file plays and judges products, an auction's results and standing down (docs/guides/sell.md).

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"time"
)

// products has each region sell another product. One dip is too shallow for all but one of them, and one for the timed one.
// A region is cut off for over a lease, and then changes its product.
func (t *trial) products() {
	t.lease, t.cover, t.calm, t.Amends = 24, 100, 42, true
	t.regions[0].mw, t.regions[0].product, t.regions[1].product = 0.8, "nordic-fcr-d-up", "nordic-ffr"
	for i, hz := range []float64{49.45, 49.84, 49.75, 49.6} {
		at := []float64{8, 58, 86, 128}[i] + t.between(0, 4)
		storm := t.dip(at, t.between(3, 8), hz)
		t.blow(storm+t.between(0, 0.4), t.between(1, 5), t.leader())
		if hz < 49.7 { // the timed product has a storm of its own
			t.blow(at+31+t.between(0, 1), t.between(1, 4), oneOf(t, t.some(2), `"leader:south"`))
		}
	}
	t.cut(t.between(30, 36), t.between(30, 40), "east")
	change := t.between(104, 112)
	t.amendments = append(t.amendments, fmt.Sprintf("  - {at: %.3fs, mw: {east: 0.4}, products: {east: %s}}\n", change, oneOf(t, "droop", "nordic-fcr-d-up", "nordic-fcr-d-up-static")))
	t.blow(change+t.between(-0.3, 0.5), t.between(1, 4), `"leader:east"`)
	t.drizzle(168, t.QuietAt, 3)
}

// A standDown is the time for which the operator disarms a region.
type standDown struct {
	Region      string
	From, Until float64
}

type arming struct {
	Armed   bool     `json:"armed"`
	Regions []string `json:"regions"`
}

func (s story) standDownStory(d standDown) {
	for i, at := range []float64{d.From, d.Until} {
		s.sleep(time.Until(s.due(at)))
		r := change(http.MethodPut, arming{i == 1, []string{d.Region}}, "contract/arming")
		s.insist(r.named(fmt.Sprint("arming ", d.Region, at)))
		s.everywhere(get("contract"))
	}
}

// A pause is a stand-down as it was played: when it was first asked for and was confirmed, and the same of its end.
type pause struct {
	region                         int
	asked, down, recalled, rearmed int64
}

func (r *record) pauses() (all []pause) {
	for _, d := range r.StandDowns {
		p := pause{slices.IndexFunc(r.run.Regions, func(o runRegion) bool { return o.Name == d.Region }), never, never, never, never}
		for _, c := range r.calls {
			if c.Path != "contract/arming" || c.void() {
				continue
			}
			a, asked, confirmed := decode[arming](c.Body), &p.asked, &p.down
			if a.Armed {
				asked, confirmed = &p.recalled, &p.rearmed
			}
			if a.Regions[0] == d.Region {
				if *asked = min(*asked, c.Start); c.ok() {
					*confirmed = min(*confirmed, c.End)
				}
			}
		}
		all = append(all, p)
	}
	return all
}

// withPauses writes each stand-down into a history as two changes of contract, so that both checkers hold the homes to it.
// The trial has no other change, and its stand-downs do not overlap.
func (r *record) withPauses(path string) error {
	var run map[string]json.RawMessage
	if err := readJSON(path, &run); err != nil || r.StandDowns == nil {
		return err
	}
	var changes []object
	for _, p := range r.pauses() {
		for i, times := range [][2]int64{{p.asked, p.down}, {p.recalled, p.rearmed}} {
			var shares []int64
			for _, region := range r.run.Regions {
				shares = append(shares, region.Share)
			}
			shares[p.region] *= int64(i)
			changes = append(changes, object{"at_ns": times[0] - r.run.Zero, "taken_ns": times[1] - r.run.Zero, "shares_w": shares, "droop": run["droop"], "products": run["products"]})
		}
	}
	run["changes"], _ = json.Marshal(changes)
	text, _ := json.Marshal(run)
	return os.WriteFile(path, text, 0o644)
}

// reachesShards is how long a confirmed stand-down may take to reach the shards of a working cluster.
const reachesShards = 2 * second

func (j *judge) standingDown() {
	for _, c := range j.each("PUT contract/arming") {
		a := decode[arming](c.Body)
		j.write(c, 116, "stand-down "+a.Regions[0], yes(!a.Armed))
	}
	for _, c := range j.confirmed("GET contract", "PUT contract", "PUT contract/arming") {
		status, shown, read := decode[contractStatus](c.Answer), map[string]string{}, j.read
		for _, name := range status.StoodDown {
			shown[name] = "yes"
		}
		if c.Method == http.MethodGet {
			read = j.readLocal
		}
		j.readAll(c, read, "stand-down ", shown)
		for _, p := range j.pausesPlayed {
			region := j.run.Regions[p.region]
			j.check(116, status.Contract.Shares[region.Name] == region.Share, "standing down changed what was sold", "%s in %s", region.Name, j.name(c))
		}
	}
	for _, p := range j.pausesPlayed {
		if !j.check(116, p.down < p.recalled && p.rearmed < never, "a region could not be stood down, or armed again", "%s", j.run.Regions[p.region].Name) {
			continue
		}
		from := p.down
		for from < p.recalled && !j.working(from, from+reachesShards) {
			from += second / 4
		}
		for id, h := range j.homes {
			if h.region == p.region {
				j.stopsAtNextCheckIn(id, h, from+reachesShards, p.recalled)
			}
		}
	}
}

// stopsAtNextCheckIn judges a home's grants while its region stands down. A check-in is a request and its acknowledgement,
// so its first reply may restate a plan from before, for the rest of that plan's lease.
func (j *judge) stopsAtNextCheckIn(id string, h *home, from, to int64) {
	var last reply
	for _, r := range h.replies {
		if r.version <= last.version || r.asked < from || r.at > to {
			continue
		}
		restates := last.watts == 0 && slices.ContainsFunc(h.replies, func(o reply) bool { return o.asked < from && r.watts <= o.watts && r.expires <= o.expires })
		j.check(117, r.watts == 0 || restates, "a home was granted a share while its region stood down", "%s got %d W, asked at %.3f s", id, r.watts, j.at(r.asked))
		if last = r; !h.older && r.asked > from+j.run.Lease/3 {
			j.check(122, r.fallback == 0, "a fallback did not follow its share down", "%s got one of %d W, asked at %.3f s", id, r.fallback, j.at(r.asked))
		}
	}
}

// soldWhileDown returns the share that a region has sold, if it may have been standing down during a call, and else 0.
func (j *judge) soldWhileDown(name string, c *Call) int64 {
	for _, p := range j.pausesPlayed {
		if region := j.run.Regions[p.region]; region.Name == name && p.asked < c.End && (p.rearmed >= c.Start-settling || !j.inTouch(c.Node, c.Start)) {
			return region.Share
		}
	}
	return 0
}

// contracted reports whether one of the trial's contracts gives a region that share. The operators' own regions have none.
func (j *judge) contracted(name string, share int64, c *Call) bool {
	i := slices.IndexFunc(j.run.Regions, func(o runRegion) bool { return o.Name == name })
	if i < 0 {
		return share == 0
	}
	return share == j.run.Regions[i].Share || share == 0 && j.soldWhileDown(name, c) > 0 ||
		slices.ContainsFunc(j.run.Changes, func(change runChange) bool { return share == change.Shares[i] })
}

type result struct {
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	Region  string    `json:"region"`
	Share   int64     `json:"share_w"`
	Price   string    `json:"price,omitempty"`
	Product string    `json:"product,omitempty"`
}

// auctionStory books two regions' results for one hour of a later year, and then another's. One file in three has a bad last row.
func (s story) auctionStory() {
	from := s.zero.UTC().AddDate(1, 6, 0).Truncate(time.Hour).Add(time.Duration(s.serial.Add(1)) * time.Hour)
	row := func(region string) result {
		return result{From: from, To: from.Add(30 * time.Minute), Region: region, Share: s.standing.Shares[region] + s.serial.Add(1)}
	}
	book := func(rows ...result) request {
		return change(http.MethodPost, object{"results": rows}, "contract/results")
	}
	if s.IntN(3) == 0 {
		s.try(book(row(s.regions[0]), row("nowhere")).tagged(noEffect))
		s.everywhere(get("contract"))
		return
	}
	for _, r := range []request{book(row(s.regions[0]), row(s.regions[1])), book(row(s.regions[2]))} {
		s.insist(r)
		s.everywhere(get("contract"))
	}
}

func (j *judge) auctions() {
	key := func(from time.Time, region string) string { return from.UTC().Format(time.RFC3339) + " " + region }
	var files [][]result
	for _, c := range j.each("POST contract/results") {
		if c.Tag == pricing { // promise 150 judges those
			continue
		}
		rows := decode[struct{ Results []result }](c.Body).Results
		if files = append(files, rows); c.Tag == noEffect {
			j.check(118, !c.ok(), "a file with a bad row was booked", "%s", j.name(c))
			refused := *c
			refused.Status, c = http.StatusBadRequest, &refused
		}
		for _, r := range rows {
			j.write(c, 118, "result "+key(r.From, r.Region), fmt.Sprint(r.Share))
		}
	}
	if files == nil {
		return
	}
	for _, c := range j.confirmed("GET contract", "POST contract/results") {
		status, shown, read := decode[contractStatus](c.Answer), map[string]string{}, j.read
		for _, b := range status.Contract.Blocks {
			for region, share := range b.Shares {
				if share != status.Contract.Shares[region] {
					shown[key(b.From, region)] = fmt.Sprint(share)
				}
			}
		}
		if c.Method == http.MethodGet {
			read = j.readLocal
		}
		j.readAll(c, read, "result ", shown)
		for _, rows := range files {
			first, last := shown[key(rows[0].From, rows[0].Region)], shown[key(rows[0].From, rows[len(rows)-1].Region)]
			j.check(118, (first == "") == (last == ""), "a part of a file is booked", "%v in %s", rows[0].From, j.name(c))
		}
	}
}

// loansKeepToProducts judges the loans that capacity lists, while no product is changing.
func (j *judge) loansKeepToProducts() {
	for _, c := range j.confirmed("GET capacity") {
		if slices.ContainsFunc(j.run.Changes, func(change runChange) bool { return j.run.Zero+change.At-j.run.Lease < c.End }) {
			continue
		}
		for _, loan := range decode[struct {
			Loans []struct{ Lender, Borrower string }
		}](c.Answer).Loans {
			j.check(114, j.productOf(loan.Lender) == j.productOf(loan.Borrower), "a region covers for one that sells another product", "%+v in %s", loan, j.name(c))
		}
	}
}

// productOf returns the definition of a region's first product, or "" if all regions have the same.
func (r *record) productOf(name string) string {
	if i := slices.IndexFunc(r.run.Regions, func(o runRegion) bool { return o.Name == name }); i >= 0 && r.run.Products != nil {
		return string(r.run.Products[i])
	}
	return ""
}

// An account is one region's hour or month. A figure that cannot be known is nil.
type account struct {
	Region    string `json:"region"`
	Sold      *int64 `json:"sold_wh"`
	Held      int64  `json:"held_wh"`
	Delivered *int64 `json:"delivered_mj"`
	Payable   *int64 `json:"payable_wh"`
}

func (a account) String() string {
	text, _ := json.Marshal(a)
	return string(text)
}

func sumOf(region string, hours []account) account {
	add := func(a, b *int64) *int64 {
		if a == nil || b == nil {
			return nil
		}
		sum := *a + *b
		return &sum
	}
	sum := account{region, new(int64), 0, new(int64), new(int64)}
	for _, h := range hours {
		if h.Region == region {
			sum = account{region, add(sum.Sold, h.Sold), sum.Held + h.Held, add(sum.Delivered, h.Delivered), add(sum.Payable, h.Payable)}
		}
	}
	return sum
}

// months compares each node's month with the revisions that it names. Promise 51 fails if those could not be read.
func (j *judge) months() {
	energy := map[revision]float64{}
	for _, c := range j.kept("GET events/*/statements") {
		for _, s := range decode[[]statement](c.Answer) {
			energy[revision{s.Event, s.Revision}] = s.Energy
		}
	}
	for _, c := range j.confirmed("GET months/*") {
		month := decode[struct {
			Events         []struct{ Event, Revision int }
			Regions, Hours []account
		}](c.Answer)
		var settled, delivered float64
		whole, empty, read := true, false, true
		for _, e := range month.Events {
			joules, known := energy[revision{e.Event, e.Revision}]
			settled, whole, read = settled+joules, whole && e.Revision > 0, read && known
		}
		for _, r := range month.Regions {
			sum := sumOf(r.Region, month.Hours)
			j.check(123, r.String() == sum.String(), "a region's month is not the sum of its hours", "%v, of %v, in %s", r, sum, j.name(c))
		}
		for _, h := range month.Hours {
			j.check(123, slices.ContainsFunc(month.Regions, func(r account) bool { return r.Region == h.Region }), "a region is left out of a month's totals", "%s in %s", h.Region, j.name(c))
			if j.check(123, h.Payable == nil || *h.Payable <= h.Held, "more is payable than was held", "%v in %s", h, j.name(c)); h.Delivered == nil {
				empty = true
			} else {
				delivered += float64(*h.Delivered) / 1000
			}
		}
		j.check(123, whole != empty && (!whole || !read || math.Abs(settled-delivered) < 0.01), "a month's energy is not its statements'", "%.3f J, of %.3f J, in %s", delivered, settled, j.name(c))
	}
}

// addEnergy adds a file's millijoules, times a sign, to each home's in each region.
func (r *record) addEnergy(sums map[string]int64, file string, sign int64) {
	table, _ := csv.NewReader(bytes.NewReader(r.files[file])).ReadAll()
	for _, row := range table[min(1, len(table)):] {
		cell := func(column string) string { return row[slices.Index(table[0], column)] }
		sums[cell("device")+" in "+cell("region")] += sign * int64(math.Round(1000*decode[float64]([]byte(cell("energy_j")))))
	}
}

// earnings compares each node's energy.csv with the records of the revisions that its month had just named.
func (j *judge) earnings() {
	records, named := map[revision]string{}, map[int][]statement{}
	for _, c := range j.kept("GET events/*/statements/*/records.csv") {
		records[keyOf(c)] = c.File
	}
	for _, c := range j.confirmed("GET months/*", "GET months/*/energy.csv") {
		if c.File == "" {
			named[c.Node] = decode[struct{ Events []statement }](c.Answer).Events
			continue
		}
		excess, read := map[string]int64{}, true
		j.addEnergy(excess, c.File, 1)
		for _, s := range named[c.Node] {
			file := records[revision{s.Event, s.Revision}]
			read = read && (file != "" || s.Revision == 0)
			j.addEnergy(excess, file, -1)
		}
		for home, millijoules := range excess {
			if read {
				j.check(130, millijoules == 0, "a home's energy in a month is not its records'", "%s has %+d mJ in %s", home, millijoules, j.name(c))
			}
		}
	}
}
