package settler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
	"prearm/protocol/checkin"
)

const (
	pageTimeout = 30 * time.Second
	// stormPause is the wait before each page is read, while a storm may be coming.
	stormPause = time.Second
	// maxSummaryAge is the age beyond which a shard's summary says nothing of a storm.
	maxSummaryAge = 10 * time.Second

	// sliceBytes bounds the reports that one reader holds, beside a page. A full shard's storm takes a sixth of it.
	// A node of four cores has up to seven readers, and its garbage collector doubles what they hold.
	sliceBytes = 96 << 20
	// maxUndated is how many reports of each home may be of any time, before reading them all is no use.
	maxUndated = 64
)

// noDevices asks for no reports.
var noDevices = shard.DeviceRange{First: 1, End: 1}

// ErrUndated is returned if months of reports may all be of the time that was asked for.
var ErrUndated = errors.New("no meter read the nodes' clocks while they were made")

// Slices visits the reports that a query asks for, with all of one device's together, in order of id. Nearly always one
// slice holds them all. If not, the shard is read again for each, so that memory does not grow with what is stored.
// more says that another slice follows. visit may change q.NoParts for those.
func (s *Settler) Slices(ctx context.Context, id shard.ID, q *shard.Query, visit func(x *shard.Extract, more bool)) error {
	for first := checkin.DeviceID(0); ; {
		x, end, err := s.slice(ctx, id, *q, first)
		if err != nil {
			return err
		}
		q.Through = x.Through
		if end != 0 {
			if err := s.refuseUndated(ctx, id, q.Through, shard.DeviceRange{First: first, End: end}, x.Undated(q.Clocks, maxUndated)); err != nil {
				return err
			}
		}
		if visit(&x, end != 0); end == 0 {
			return nil
		}
		first = end
	}
}

// refuseUndated returns ErrUndated if most of the homes in a range are undated. It counts the homes on the
// roster: a few that lie could be most of those that have reports (promise 8).
func (s *Settler) refuseUndated(ctx context.Context, id shard.ID, through uint64, ids shard.DeviceRange, undated int) error {
	if undated == 0 {
		return nil
	}
	homes, err := s.roster(ctx, id, through)
	if err != nil {
		return err
	}
	if homes = slices.DeleteFunc(homes, func(m shard.Member) bool { return !ids.Holds(m.ID) }); 2*undated <= len(homes) {
		return nil
	}
	return fmt.Errorf("most homes of shard %d have over %d reports that may be of that time, since %w: "+
		"say how far cluster time was out in all of that period, with prearm clock link", id, maxUndated, ErrUndated)
}

// roster returns a shard's members as of a log entry, in order of enrolment.
func (s *Settler) roster(ctx context.Context, id shard.ID, through uint64) ([]shard.Member, error) {
	x, err := s.ExtractPage(ctx, id, shard.Query{Through: through, After: through, Devices: noDevices})
	return x.Members, err
}

// slice reads the reports of as many devices as fit in sliceBytes, from the id first on, and returns the id at which it stopped,
// or zero. It reads a page at a time, so that no call grows with what is stored. Unless q names one device,
// it keeps only a [shard.Allowance] of each one's.
func (s *Settler) slice(ctx context.Context, id shard.ID, q shard.Query, first checkin.DeviceID) (whole shard.Extract, end checkin.DeviceID, err error) {
	q.Devices = shard.DeviceRange{First: first}
	// Parts have an allowance of their own, so that they never push out a report.
	allowance, partsAllowance := make(shard.Allowance), make(shard.Allowance)
	for held := 0; ; {
		page, err := s.ExtractPage(ctx, id, q)
		if err != nil {
			return shard.Extract{}, 0, err
		}
		if q.Device == 0 {
			page.Reports = allowance.Take(page.Reports)
			page.Parts = partsAllowance.Take(page.Parts)
		}
		held += bytesOf(page.Reports) + bytesOf(page.Parts)
		if q.After == 0 {
			whole = page
		} else {
			whole.Reports = append(whole.Reports, page.Reports...)
			whole.Parts = append(whole.Parts, page.Parts...)
		}
		if most := cmp.Or(s.sliceBytes, sliceBytes); held > most {
			end, held = whole.Shed(most * 7 / 8)
			q.Devices.End = cmp.Or(end, q.Devices.End)
		}
		if page.More == 0 {
			whole.Members = slices.DeleteFunc(whole.Members, func(m shard.Member) bool { return !q.Devices.Holds(m.ID) })
			whole.Allowance = allowance
			if !q.Movers { // whose parts and withdrawals may be of reports in other shards
				whole.JoinParts()
			}
			return whole, q.Devices.End, nil
		}
		q.After = page.More
		q.Through = page.Through
		q.NoMembers = true
	}
}

// eachPage visits the pages of the answer to a query, as they were saved.
func (s *Settler) eachPage(ctx context.Context, id shard.ID, q shard.Query, visit func(*shard.Extract)) error {
	for {
		page, err := s.ExtractPage(ctx, id, q)
		if err != nil {
			return err
		}
		if visit(&page); page.More == 0 {
			return nil
		}
		q.After, q.Through = page.More, page.Through
	}
}

func bytesOf(reports []shard.Filed) (bytes int) {
	for i := range reports {
		bytes += reports[i].Bytes()
	}
	return bytes
}

// ExtractPage reads one page of a shard's reports.
func (s *Settler) ExtractPage(ctx context.Context, id shard.ID, q shard.Query) (shard.Extract, error) {
	ctx, cancel := s.GiveWay(ctx)
	defer cancel()
	x, err := s.Shards.Extract(ctx, id, q)
	if x.Shard = id; err == nil && q.NoMembers && q.After == 0 && !q.Movers { // a statement goes by its joint cuts instead
		err = s.addOtherEras(ctx, &x)
	}
	if err != nil {
		return x, fmt.Errorf("reading the reports of shard %d: %w", id, err)
	}
	return x, nil
}

// GiveWay returns the context for reading one page, after a pause if there may
// be a storm: re-arming the fleet comes before any export.
func (s *Settler) GiveWay(ctx context.Context) (context.Context, context.CancelFunc) {
	if s.stormy() {
		clock.Sleep(ctx, stormPause)
	}
	return context.WithTimeout(ctx, pageTimeout)
}

// stormy reports whether over a hundredth of the fleet is responding. Devices say so
// in the check-ins that fall during a dip, which gives warning of the storm.
func (s *Settler) stormy() bool {
	var responding, enrolled int
	for _, id := range s.FleetConfig().Topology.Shards() {
		summary, known := s.Shards.LastKnown(id)
		if known && s.Now().Sub(summary.Time) < maxSummaryAge {
			responding += summary.Responding
			enrolled += summary.Enrolled
		}
	}
	return responding*100 > enrolled
}
