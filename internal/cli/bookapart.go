package cli

import (
	"cmp"
	"fmt"

	"prearm/api"
	"prearm/internal/core/reserve"
)

// booksBothFrom is the first format that takes results of both kinds in one change.
const booksBothFrom = 5

// bookApart is [session.book] for a cluster of an earlier format, where the two kinds are two changes. That would judge
// each beside what the other is about to replace, so the file is judged whole here, before either is sent.
func (s session) bookApart(before api.Contract, soldBefore []api.ContinuousSale, dips []api.Result, continuous []api.ContinuousSale, oversell, dryRun bool) (booked, error) {
	seller := s.Overselling()
	held, err := seller.PreviewContinuous(s.ctx, continuous)
	if err != nil {
		return booked{}, err
	}
	status, err := seller.PreviewBooking(s.ctx, dips)
	if err != nil {
		return booked{}, err
	}
	if !oversell {
		c, err := s.Capacity(s.ctx)
		if err != nil {
			return booked{}, err
		}
		was := reserve.Sold{Dips: scheduleOf(before, 0), Continuous: salesOf(soldBefore)}
		next := reserve.Sold{Dips: scheduleOf(status.Contract, 0), Continuous: salesOf(held.Sales)}
		if why := cmp.Or(reserve.Overreach(was.Continuous, next.Continuous, held), reserve.Crowding(was, next, &c)); why != "" {
			return booked{}, fmt.Errorf("nothing was booked: %s. To sell that all the same, add --oversell", why)
		}
	}
	if dryRun {
		return booked{&status, &held}, nil
	}
	if status, err = seller.Book(s.ctx, dips); err != nil {
		return booked{}, err
	}
	if held, err = seller.BookContinuous(s.ctx, continuous); err != nil {
		return booked{}, fmt.Errorf("the other rows were booked, but perhaps not those for %v, so book the file again: %w", continuous[0].Product, err)
	}
	return booked{&status, &held}, nil
}
