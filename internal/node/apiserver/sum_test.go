package apiserver_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"prearm/api"
	"prearm/internal/node/bootstrap"
	"prearm/internal/node/nodedir"
	"prearm/internal/sys/depth"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/handshake/handshaketest"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// A sumRun is an operator who does what a seed says, and keeps books of their own.
type sumRun struct {
	*world
	ownBooks
	dice   *rand.Rand
	zone   *time.Location
	began  time.Time
	backup *sumBackup
}

// PREARM_SEEDS=100-199 plays others.
func TestStatementsAndPayAreAPlainSum(t *testing.T) {
	first, last := 1, depth.Choose(1, 8, 200)
	var seeds []int
	if named := os.Getenv("PREARM_SEEDS"); named != "" {
		must(fmt.Sscanf(named, "%d-%d", &first, &last))
	} else if last > first {
		seeds = []int{223, 281, 301} // these book overlapping blocks again after a second restore
	}
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				r := &sumRun{world: w, dice: rand.New(rand.NewPCG(uint64(seed), 0))}
				r.begin()
				r.play(40)
			}, func(spec *bootstrap.Spec) {
				spec.Regions = nil
				for _, name := range sumRegions {
					spec.Regions = append(spec.Regions, bootstrap.RegionSpec{Name: name, Devices: 10, MW: 0.006})
				}
			})
		})
	}
}

func pick[T any](r *sumRun, from ...T) T { return from[r.dice.IntN(len(from))] }

func (r *sumRun) say(format string, args ...any) {
	r.Helper()
	r.Logf("%s "+format, append([]any{time.Now().UTC().Format("15:04:05.0")}, args...)...)
}

var forever = time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)

// begin goes to some minutes before the end of one of the market's hours, which may end a month.
func (r *sumRun) begin() {
	r.zone = must(time.LoadLocation(pick(r, "UTC", "Atlantic/Azores", "Asia/Kathmandu", "Asia/Kolkata")))
	r.ok(r.authority.TrustClock(r.ctx, api.TrustWall))
	r.ok(r.SetTimeZone(r.ctx, r.zone.String()))
	for _, region := range sumRegions {
		r.orders = append(r.orders, order{period: period{to: forever}, deal: deal{watts: 6000}, region: region})
		for _, h := range r.homes(region, 3) {
			r.members = append(r.members, &member{home: h, steps: []step{{region: region}}})
		}
	}
	edge := time.Date(2000, pick(r, time.January, time.February), 1, 0, 0, 0, 0, r.zone)
	if edge.Month() == time.January {
		edge = edge.Add(9 * time.Hour)
	}
	r.began = edge.Add(-time.Hour)
	r.skipTo(edge.Add(-time.Duration(60+r.dice.IntN(400)) * time.Second))
	r.pass(lease)
}

func (r *sumRun) play(steps int) {
	for range steps {
		pick(r, r.setStanding, r.setStanding, r.book, r.book, r.standDown, r.silence, r.strike, r.strike, r.strike, r.strike,
			r.moveOne, r.moveOne, r.revokeOne, r.sendLate, r.exclude, r.exclude, r.settleOne, r.closeOne, r.closeOne, r.reopen, r.exportOld,
			r.backUp, r.goBack, r.goBack, r.declare, r.overrule, r.checkPay)()
		if r.pass(pick[time.Duration](r, 1, 1, 4, 12, 35) * time.Second); r.Failed() {
			return
		}
	}
	r.checkPay()
	r.declare()
	for _, d := range r.dips {
		r.settle(d)
	}
	r.checkPay()
}

// nextSecond waits for it, so that the books' times are whole.
func nextSecond() time.Time {
	time.Sleep(time.Until(time.Now().Add(time.Second - 1).Truncate(time.Second)))
	return time.Now()
}

// call is an exchange that may get no reply, as while a home is moved.
func (r *sumRun) call(m *member, q checkin.Request) (checkin.Reply, bool) {
	m.number++
	q.Number, q.Offer, q.Version, q.Calm = m.number, m.Rating, m.plan.Version, plan.QuietAfter
	if left := time.Until(m.expires); left > 0 {
		q.Curve, q.Left = m.plan.Curve, left
	}
	return handshaketest.CheckIn(m.client, q, func(message []byte) []byte {
		_, body := r.request(http.MethodPost, "/c", "", message)
		return body
	})
}

func (r *sumRun) renew(m *member, region string) {
	sent := time.Now()
	reply, ok := r.call(m, checkin.Request{})
	if !ok || reply.Plan.Version == 0 {
		return
	}
	m.era, m.plan, m.expires = reply.Era, reply.Plan, sent.Add(reply.Plan.Lease-time.Second)
	held := deal{m.plan.Curve.Shape == plan.Line || m.plan.Curve.Level > 0, float64(m.plan.Curve.Watts)}
	m.holdings = append(m.holdings, holding{period{time.Now(), m.expires}, held, region})
	r.call(m, checkin.Request{AckOnly: true})
}

// enrolled returns the homes that have not been revoked.
func (r *sumRun) enrolled() []*member {
	return slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return m.regionAt(forever) == "" })
}

// pass has the homes renew their plans for a while.
func (r *sumRun) pass(d time.Duration) {
	for end := nextSecond().Add(d); time.Now().Before(end); nextSecond() {
		for _, m := range r.enrolled() {
			if !m.silent && time.Until(m.expires) < lease-5*time.Second {
				r.renew(m, m.regionAt(forever))
			}
		}
		time.Sleep(time.Millisecond)
	}
}

func (d deal) product() contract.Product {
	return map[bool]contract.Product{false: contract.Static, true: contract.Droop}[d.droop]
}

func (r *sumRun) anyDeal() deal {
	return deal{r.dice.IntN(3) == 0, pick(r, 0.0, 3000, 4500, 6000, 9000)}
}

func (r *sumRun) setStanding() {
	now := nextSecond()
	for range 1 + r.dice.IntN(2) {
		o := order{period{now, forever}, r.anyDeal(), pick(r, sumRegions...), standingOrder, now}
		r.orders = append(r.orders, o)
		r.say("%s sells %+v", o.region, o.deal)
	}
	r.sendStanding()
}

func (r *sumRun) sendStanding() {
	c := api.Contract{Lease: api.InSeconds(lease), Sustain: 900, Shares: map[string]unit.Watts{}, Products: map[string]contract.Product{}}
	for _, o := range r.orders {
		if o.rank == standingOrder {
			c.Shares[o.region], c.Products[o.region] = unit.Watts(o.watts), o.product()
		}
	}
	must(r.authority.SetContract(r.ctx, c))
}

func (r *sumRun) book() {
	now := nextSecond()
	from := now.Add(pick(r, lease, 2*lease, 3*lease)).Truncate(lease) // no piece may be shorter than a lease
	o := order{period{from, from.Add(pick[time.Duration](r, 60, 120, 300) * time.Second)}, r.anyDeal(), pick(r, sumRegions...), bookedOrder, now}
	for _, other := range r.orders {
		if other.rank == bookedOrder && other.region == o.region && other.watts > 0 && other.to.After(o.from) {
			o.droop = other.droop // a region sells one product at a time
		}
	}
	r.orders = append(r.orders, o)
	r.say("%s books %+v from %v for %v", o.region, o.deal, from.UTC().Format(time.TimeOnly), o.to.Sub(from))
	r.sendBooking(o)
}

func (r *sumRun) sendBooking(o order) {
	result := api.Result{From: o.from, To: o.to, Region: o.region, Share: unit.Watts(o.watts)}
	if o.watts > 0 {
		result.Product = new(o.product())
	}
	_, err := r.authority.Book(r.ctx, []api.Result{result})
	r.ok(err)
}

func (r *sumRun) standDown() {
	regions, armed := sumRegions, len(must(r.Contract(r.ctx)).StoodDown) > 0
	if !armed {
		regions = []string{pick(r, sumRegions...)}
	}
	r.say("%v armed: %v", regions, armed)
	must(r.SetArmed(r.ctx, armed, regions...))
}

// silence cuts a region's homes off, so that it borrows, or ends that.
func (r *sumRun) silence() {
	region := pick(r, sumRegions...)
	if slices.ContainsFunc(r.members, func(m *member) bool { return m.silent }) {
		region = "none"
	}
	r.say("silent: %s", region)
	for _, m := range r.members {
		m.silent = m.regionAt(time.Now()) == region
	}
}

// spareHome returns one that its region can do without, if there is one.
func (r *sumRun) spareHome() *member {
	m, now := pick(r, r.enrolled()...), time.Now()
	if m.silent || !slices.ContainsFunc(r.members, func(o *member) bool { return o != m && o.regionAt(now) == m.regionAt(now) }) {
		return nil
	}
	return m
}

func (r *sumRun) moveOne() {
	m, to := r.spareHome(), pick(r, sumRegions...)
	if m == nil || to == m.regionAt(forever) {
		return
	}
	r.say("%s moves to %s", m.Name, to)
	r.ok(r.authority.Move(r.ctx, []checkin.DeviceID{m.ID}, to))
	for deadline := time.Now().Add(10 * lease); len(must(r.Moves(r.ctx))) > 0; r.pass(time.Second) {
		if m.silent = m.holdingAt(time.Now()).watts == 0; time.Now().After(deadline) {
			r.Fatal("it has not arrived")
		}
	}
	m.silent, m.steps = false, append(m.steps, step{time.Now(), to})
	r.undate(m)
}

func (r *sumRun) revokeOne() {
	if m := r.spareHome(); m != nil && len(r.enrolled()) > 6 {
		r.say("%s is revoked", m.Name)
		r.ok(r.authority.Revoke(r.ctx, m.ID))
		// Its plan still runs, but the cluster can no longer count on it.
		r.dark = append(r.dark, period{time.Now(), m.expires})
		m.steps = append(m.steps, step{time.Now(), ""})
		r.undate(m)
	}
}

func (d *trueDip) trace() (samples []api.Sample) {
	for after := -7 * time.Second; after <= 12*time.Second; after += 50 * time.Millisecond {
		hz := 50.0
		if after >= 0 && after <= 5*time.Second {
			hz = 49.4
		}
		samples = append(samples, api.Sample{Time: d.crossing.Add(after), Hz: hz})
	}
	return samples
}

// strike plays a dip. All homes may give a little too little, and one may report late.
func (r *sumRun) strike() {
	r.pass(8 * time.Second)
	time.Sleep(time.Second / 2)
	d := &trueDip{crossing: time.Now(), answers: map[*member]answer{}, undated: map[*member]bool{}, filed: newlyFiled()}
	r.dips = append(r.dips, d)
	vigour, late := pick(r, 1, 1, 0.96, 0.94), r.dice.IntN(3*len(r.members))
	r.say("dip %d, answered with %v", len(r.dips), vigour)
	for _, m := range r.enrolled() {
		if h := m.holdingAt(d.crossing); h.region != "" {
			report, given := m.report(checkin.ReportNumber(len(r.dips)), d.crossing), unit.Watts(h.watts*vigour)
			report.Duration, report.Energy = answerLasts, given.For(answerLasts)
			report.Power = []checkin.Breakpoint{{}, {After: 100 * time.Millisecond, Watts: given}, {After: answerLasts, Watts: given}}
			d.answers[m] = answer{h.deal, float64(given), report}
		}
	}
	time.Sleep(12 * time.Second)
	r.ok(r.PostMeter(r.ctx, d.trace()))
	for i, m := range r.enrolled() {
		if i != late {
			r.send(d, m)
		}
	}
	if r.dice.IntN(2) == 0 {
		r.settle(d)
	}
}

func newlyFiled() filed { return filed{saved: map[*member]bool{}, excluded: map[*member]bool{}} }

func (r *sumRun) send(d *trueDip, m *member) {
	a, answered := d.answers[m]
	if !answered || m.silent {
		return
	}
	r.await("a report is taken", func() bool {
		_, ok := r.call(m, checkin.Request{AckOnly: true, Reports: []checkin.Report{a.report}})
		return ok
	})
	d.saved[m] = true
}

// sendLate has each home send all its reports, whether or not they are saved.
func (r *sumRun) sendLate() {
	r.say("homes send their reports")
	for _, d := range r.dips {
		for _, m := range r.enrolled() {
			r.send(d, m)
		}
	}
}

// withDip acts on one of the dips that have not been exported, and that are closed or not.
func (r *sumRun) withDip(closed bool, act func(*trueDip)) {
	if some := slices.DeleteFunc(slices.Clone(r.dips), func(d *trueDip) bool { return d.closed != closed || d.exported }); len(some) > 0 {
		act(pick(r, some...))
	}
}

func (r *sumRun) event(d *trueDip) api.Event {
	r.Helper()
	events := must(r.Events(r.ctx))
	i := slices.IndexFunc(events, func(e api.Event) bool { return e.Crossing.Sub(d.crossing).Abs() < time.Second })
	if i < 0 || len(events) != len(r.dips) {
		r.Fatalf("after %d dips, one at %v, the events are %+v", len(r.dips), d.crossing, events)
	}
	return events[i]
}

func (r *sumRun) settleOne() { r.withDip(r.dice.IntN(4) == 0, r.settle) }

func (r *sumRun) settle(d *trueDip) {
	r.say("dip %d is settled", slices.Index(r.dips, d)+1)
	s, err := r.Settle(r.ctx, r.event(d).ID)
	r.ok(err)
	r.checkStatement(d, s)
}

func (r *sumRun) exclude() {
	r.withDip(false, func(d *trueDip) {
		m := pick(r, r.members...)
		if m.regionAt(d.crossing) == "" {
			return
		}
		r.say("%s excluded from dip %d: %v", m.Name, slices.Index(r.dips, d)+1, !d.excluded[m])
		if d.excluded[m] = !d.excluded[m]; d.excluded[m] {
			r.checkStatement(d, must(r.Exclude(r.ctx, r.event(d).ID, m.ID, "its meter is wrong")))
		} else {
			r.checkStatement(d, must(r.Include(r.ctx, r.event(d).ID, m.ID)))
		}
	})
}

func (r *sumRun) closeOne() { r.withDip(false, r.closeDip) }

// closeDip first tries the revision that there is, which must be refused if another sale has been declared since.
func (r *sumRun) closeDip(d *trueDip) {
	r.say("dip %d is closed", slices.Index(r.dips, d)+1)
	try := func() (err error) {
		s, err := r.CloseDespiteGap(r.ctx, r.event(d).ID, d.latest.revision, "some homes have not reported")
		if d.closed = err == nil; d.closed && (float64(s.Share) != r.sheetOf(d).sold || s.ShareSource == api.ShareAssumed) {
			r.Errorf("%+v was closed, though %v W were sold", s, r.sheetOf(d).sold)
		}
		return err
	}
	if d.latest == nil || try() != nil {
		r.settle(d)
		if err := try(); err != nil && r.event(d).Statement.ShareSource != api.ShareAssumed {
			r.Errorf("it cannot be closed: %v", err)
		}
	}
}

func (r *sumRun) reopen() {
	r.withDip(true, func(d *trueDip) {
		r.say("dip %d is reopened", slices.Index(r.dips, d)+1)
		r.ok(r.authority.ReopenStatement(r.ctx, r.event(d).ID))
		d.closed = false
	})
}

// exportOld closes the old dips, and has their reports deleted, and every node's cache of earnings.
// A dip that lies just after an export can no longer change either.
func (r *sumRun) exportOld() {
	for _, d := range r.dips {
		if !d.closed && time.Since(d.crossing) > 2*time.Minute {
			r.closeDip(d)
		}
	}
	r.ok(r.PostMeter(r.ctx, recording(nextSecond(), 50)))
	must(r.authority.SetRetention(r.ctx, 90*time.Second))
	next := must(r.NextExport(r.ctx))
	if next.Plan == nil {
		return
	}
	r.say("all before %v is exported", next.Plan.Before)
	_, receipt := r.download(*next.Plan)
	must(r.authority.ConfirmExport(r.ctx, receipt))
	for _, d := range r.dips {
		if d.exported = d.exported || d.crossing.Before(next.Plan.Before.Add(time.Minute)); d.exported && !d.closed {
			r.Errorf("the dip at %v is exported, and not closed", d.crossing)
		}
	}
	for n := range 5 {
		r.ok(r.bench.Disk.RemoveAll(fmt.Sprintf("%s/n%d/data/%s", folder, n+1, nodedir.EarningsDir)))
	}
}

// A sumBackup is a backup, and what the cluster had been told by then.
type sumBackup struct {
	file      bytes.Buffer
	at        time.Time
	filed     []filed
	forgotten []period
	// logs are the copies of the audit log since then, one for each cluster, and missed says that one of those was not kept.
	logs   [][]api.AuditEntry
	missed bool
}

func (r *sumRun) backUp() {
	r.say("backup")
	r.backup = &sumBackup{at: nextSecond(), forgotten: slices.Clone(r.forgotten)}
	r.ok(r.Backup(r.ctx, &r.backup.file))
	for _, d := range r.dips {
		r.backup.filed = append(r.backup.filed, d.clone())
	}
}

// goBack restores the backup, and takes the guide's steps. It may leave the declarations and the homes' reports for later.
func (r *sumRun) goBack() {
	b := r.backup
	if b == nil {
		r.backUp()
		return
	}
	b.logs, b.missed = append(b.logs, must(r.Audit(r.ctx, 0))), b.missed || r.dice.IntN(2) == 0
	r.say("restore, with the audit log: %v", !b.missed)
	stopped := time.Now()
	for _, d := range r.dips[len(b.filed):] {
		d.forgotten = true
	}
	for _, m := range r.members {
		m.silent = false
	}
	if b.missed {
		r.restore(b.file.Bytes())
		r.repeatByHand(b.at)
	} else {
		r.restore(b.file.Bytes(), b.logs[0]...)
		r.replay(b.logs)
	}
	r.confirm()
	r.ok(r.authority.Confirm(r.ctx, api.Confirmation{PlansEnd: &api.PlansEnd{Epoch: must(r.Cluster(r.ctx)).Epoch, Within: api.InSeconds(lease)}}))
	r.sendStanding()
	for _, o := range r.orders {
		if o.rank == bookedOrder && o.to.After(b.at) {
			r.sendBooking(o)
		}
	}
	for _, o := range r.orders {
		if o.rank == declaredOrder && !o.made.Before(b.at) && o.region == sumRegions[0] {
			r.sendDeclarations(o.period)
		}
	}
	now := nextSecond()
	r.forgotten = append(slices.Clone(b.forgotten), period{b.at.Add(-5 * time.Second), now})
	r.lost, r.dark = append(r.lost, period{b.at, stopped}), append(r.dark, period{b.at.Add(-10 * time.Second), b.at}, period{stopped, now.Add(lease)})
	if r.dice.IntN(2) == 0 {
		r.declare()
	}
	for i, d := range r.dips {
		if d.filed = newlyFiled(); i < len(b.filed) {
			d.filed = b.filed[i].clone()
		} else {
			r.ok(r.authority.ImportMeter(r.ctx, d.trace()))
		}
	}
	if r.dice.IntN(4) > 0 {
		r.sendLate()
	}
}

// replay does what prearm device confirm does, with each copy of the audit log.
func (r *sumRun) replay(logs [][]api.AuditEntry) {
	for _, log := range logs {
		for _, e := range log {
			for _, revoked := range bootstrap.RevocationsIn(e) {
				r.ok(r.authority.RevokeAgain(r.ctx, revoked.Device, false, revoked.Time))
			}
		}
		for some := range slices.Chunk(bootstrap.MovesIn(log), api.MaxPastMoves) {
			r.ok(r.authority.Confirm(r.ctx, api.Confirmation{Moves: some}))
		}
		r.awaitMoves()
	}
	for _, m := range r.members {
		n := len(m.steps)
		stranded := m.steps[n-1].region == "" && m.steps[n-2].at.After(r.backup.at) // a revoked home cannot be moved again
		if stranded || len(r.lost) > 0 && m.steps[n-1].at.After(r.lost[0].to) {
			r.undate(m)
		}
	}
}

// awaitMoves has the homes check in wherever the cluster has them for now, so that they can give up their shares.
func (r *sumRun) awaitMoves() {
	for deadline := time.Now().Add(10 * lease); len(must(r.authority.Moves(r.ctx))) > 0; time.Sleep(2 * time.Second) {
		for _, m := range r.enrolled() {
			r.renew(m, must(r.authority.Device(r.ctx, m.ID)).Region)
		}
		if time.Now().After(deadline) {
			r.Fatalf("these moves do not end: %+v", must(r.authority.Moves(r.ctx)))
		}
	}
}

func (r *sumRun) repeatByHand(since time.Time) {
	for _, m := range r.members {
		for _, s := range m.steps {
			switch {
			case !s.at.After(since):
			case s.region != "":
				r.ok(r.authority.Move(r.ctx, []checkin.DeviceID{m.ID}, s.region))
				r.awaitMoves()
				r.undate(m)
			case r.dice.IntN(2) == 0:
				r.ok(r.authority.RevokeAgain(r.ctx, m.ID, false, s.at))
			default:
				r.ok(r.authority.Revoke(r.ctx, m.ID))
				r.undate(m)
			}
		}
	}
}

func (r *sumRun) undate(m *member) {
	for _, d := range r.dips {
		if d.forgotten {
			d.undated[m] = true
		}
	}
}

func (r *sumRun) declare() {
	for _, p := range r.forgotten {
		r.say("declared from %v", p.from.UTC())
		r.sendDeclarations(p)
	}
	r.forgotten = nil
}

// overrule declares that other watts were sold in a past minute than had been set.
func (r *sumRun) overrule() {
	now := nextSecond()
	from := now.Add(-time.Duration(60+r.dice.IntN(120)) * time.Second)
	p := period{from, from.Add(time.Minute)}
	for _, s := range r.stretches(p) {
		for i, own := range r.dealsAt(s.from) {
			r.orders = append(r.orders, order{s, deal{own.droop, math.Round(own.watts * pick(r, 0.5, 1, 1.05))}, sumRegions[i], declaredOrder, now})
		}
	}
	r.say("the minute from %v is declared as %+v", from.UTC(), r.dealsAt(from))
	r.sendDeclarations(p)
}

func (r *sumRun) sendDeclarations(p period) {
	for _, s := range r.stretches(p) {
		d := api.Declaration{From: s.from, To: s.to, Sustain: 900, Reason: "the market's records", Shares: map[string]unit.Watts{}, Products: map[string]contract.Product{}}
		for i, own := range r.dealsAt(s.from) {
			d.Shares[sumRegions[i]], d.Products[sumRegions[i]], d.Share = unit.Watts(own.watts), own.product(), d.Share+unit.Watts(own.watts)
		}
		r.ok(r.authority.DeclareSale(r.ctx, d))
	}
}
