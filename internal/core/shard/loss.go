package shard

import (
	"math"
	"math/rand/v2"
	"time"

	"prearm/internal/core/logbook"
	"prearm/internal/core/planner"
	"prearm/internal/core/roster"
	"prearm/protocol/checkin"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
)

// NoteLoss says that the shard's log may lack entries that were committed, so devices may hold plans,
// and neighbours loans, that it knows nothing of. It empties the floor (promise 2) and raises no share
// (promise 5) until its assignment shows that the whole fleet has begun a new epoch for that loss.
func (s *Shard) NoteLoss(number uint64) {
	if number > s.loss {
		s.loss = number
		s.log.BeginLostTime(s.log.LostFromNow())
		s.forget(s.assignment.Terms.Lease)
	}
}

// RevokeAgain repeats, in a shard that is being restored, a revocation from after its backup. It counts as the
// next entry's, so no statement of the backup's changes.
func (s *Shard) RevokeAgain(id checkin.DeviceID, disown bool) {
	s.log.Index++
	_ = s.revoke(id, disown, s.log.Now) // the device may be another shard's, or newer than the backup
	s.log.Index--
}

// awaitsEpoch reports whether there has been a loss for which no epoch has begun.
func (s *Shard) awaitsEpoch() bool { return s.loss > s.assignment.Loss }

// waitsToFill reports whether the shard is short, and may raise no share yet. It cannot tell when that will end.
func (s *Shard) waitsToFill() bool {
	return s.learning() && s.ledger.Planned.Total < s.assignment.Share.Percent(100-contract.TolerancePercent)
}

// replacesHomes reports whether a shard that is still learning may pass watts from one home to another. No share
// rises before every shard's forgotten plans have ended, as the capacity says. Watts do not pass between products.
func (s *Shard) replacesHomes() bool {
	a := &s.assignment
	return s.learning() && !s.awaitsEpoch() && a.LongestLease == 0 && s.ledger.LearningFor() == 0 && a.Resale == planner.Resale{}
}

// forget drops the loans, and has the ledger relearn its plans. lease is the longest that a forgotten
// plan can have.
func (s *Shard) forget(lease time.Duration) {
	before := s.ledger.Now.Fast
	s.ledger.Forget(lease)
	s.holder.Skip(s.ledger.Now.Fast.Sub(before))
	s.loans = loans{self: s.id}
	s.pardon(roster.NeverGranted) // the plans that they named may be among the forgotten ones
}

// markEpoch has every device send its receipts again, since the shard may have lost reports that it
// called saved (promise 4). The epoch's number would not do: two restores of one backup have the same.
func (s *Shard) markEpoch() {
	random := rand.NewPCG(uint64(s.log.Era()), uint64(s.log.Now)+s.log.Index)
	s.epochMark = uint32(1 + random.Uint64()%math.MaxUint32)
}

const (
	// versionInterval is less than the mean time between two grants to one device.
	versionInterval = time.Second / 4
	// maxVersionFloor is reached in 25 years. A device with a blank disk still takes such a version.
	maxVersionFloor = plan.UsualJump / 4 * 3
)

// raiseVersionFloor puts later grants above any that the shard has forgotten (promise 3). The floor goes
// by the time since the shard began, so it also clears the grants of an earlier restore of the same backup.
func (s *Shard) raiseVersionFloor() {
	lifetime := time.Duration(s.ledger.Now.Slow) // all that is left to go by, if the wall clocks are behind
	if s.roster.Len() > 0 {
		lifetime = max(lifetime, s.log.Now.Sub(s.roster.Member(0).Enrolled))
	}
	if since := s.log.ForgottenSince().Time; since != 0 { // a forgotten shard with its number may have begun then
		lifetime = max(lifetime, s.log.Now.Sub(since))
	}
	for stay := range s.stays.All() { // a device that has come from an older shard has been granted plans for longer
		i, _ := s.roster.Find(stay.Device)
		lifetime = max(lifetime, s.log.Now.Sub(s.roster.Member(i).Enrolled))
	}
	s.versionFloor = max(s.versionFloor, min(plan.Version(lifetime/versionInterval), maxVersionFloor))
}

// takePast gives a new shard the lost times that an older one has. It may take the place of a shard that was made in one
// of them, whose homes come back with their plans and reports (promises 3, 4 and 5).
func (s *Shard) takePast(past logbook.Past) {
	if s.roster.Len() > 0 || s.log.ForgottenSince().Time == past[0].From {
		s.log.NoteMissed(past[len(past)-1])
		return
	}
	s.log.Inherit(past)
	s.raiseVersionFloor()
	// A wrong wall clock can shorten this, but the older shards hold every share down by their own clocks.
	if left := s.assignment.LongestLease - max(s.log.Now.Sub(past[len(past)-1].To), 0); s.assignment.Hold && left > 0 {
		s.forget(left)
	}
}
