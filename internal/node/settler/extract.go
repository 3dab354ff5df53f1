package settler

import (
	"context"
	"fmt"
	"time"

	"prearm/internal/core/shard"
	"prearm/internal/sys/clock"
)

const (
	pageTimeout = 30 * time.Second
	// stormPause is the wait before each page is read, while a storm may be coming.
	stormPause = time.Second
	// maxSummaryAge is the age beyond which a shard's summary says nothing of a storm.
	maxSummaryAge = 10 * time.Second
)

// Extract reads a shard's reports a page at a time, so that no call grows with what
// is stored. Unless q names one device, it keeps only a [shard.Allowance] of each one's.
func (s *Settler) Extract(ctx context.Context, id shard.ID, q shard.Query) (shard.Extract, error) {
	var whole shard.Extract
	// Parts have an allowance of their own, so that they never push out a report.
	allowance, partsAllowance := make(shard.Allowance), make(shard.Allowance)
	for {
		page, err := s.ExtractPage(ctx, id, q)
		if err != nil {
			return shard.Extract{}, err
		}
		if q.Device == 0 {
			page.Reports = allowance.Take(page.Reports)
			page.Parts = partsAllowance.Take(page.Parts)
		}
		if q.After == 0 {
			whole = page
		} else {
			whole.Reports = append(whole.Reports, page.Reports...)
			whole.Parts = append(whole.Parts, page.Parts...)
		}
		if page.More == 0 {
			whole.Allowance = allowance
			whole.JoinParts()
			return whole, nil
		}
		q.After = page.More
		q.Through = page.Through
		q.NoMembers = true
	}
}

// ExtractPage reads one page of a shard's reports.
func (s *Settler) ExtractPage(ctx context.Context, id shard.ID, q shard.Query) (shard.Extract, error) {
	ctx, cancel := s.GiveWay(ctx)
	defer cancel()
	x, err := s.Shards.Extract(ctx, id, q)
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
