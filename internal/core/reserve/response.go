package reserve

import (
	"cmp"
	"math"
	"time"

	"prearm/api"
	"prearm/internal/core/settlement"
	"prearm/protocol/contract"
	"prearm/protocol/plan"
	"prearm/protocol/unit"
)

// staleAfter is how old a meter's sample or a shard's may be. It outlasts an election.
const staleAfter = 10 * time.Second

// Response returns what is owed now under a contract, and estimates from the shards' readings what is delivered.
func Response(owing settlement.Owing, sold contract.Contract, readings []Reading, now unit.UTC) api.Response {
	r := api.Response{Time: now.Time()}
	if owing.Event == 0 || now.Sub(owing.At) > staleAfter {
		return r
	}
	for _, watts := range owing.Owed {
		r.Owed += watts
	}
	r.Event, r.Estimate = uint64(owing.Event), estimate(owing, sold, readings, now)
	return r
}

// estimate scales each shard's sample up to its floor. A shard with no recent sample, such as one that
// is cut off from its homes, is taken to deliver the same part of what its floor should as the others do.
// Responses that have outlasted their plans are in no floor, and count as they were last measured.
// Those readings are older than a sample, so the age is a mean by power.
func estimate(owing settlement.Owing, sold contract.Contract, readings []Reading, now unit.UTC) *api.Estimate {
	var e api.Estimate
	var delivered, responding, sampledDue, wholeDue, ages, unplannedAges float64
	for i := range readings {
		r, sample := &readings[i], &readings[i].Sample
		part := float64(owing.Owed[r.Region]) / float64(max(sold.Shares[r.Region], 1))
		due := part * float64(r.Floor[plan.Deepest])
		wholeDue += due
		e.Delivered += r.Metered.Unplanned
		unplannedAges += float64(r.Metered.Unplanned) * r.Metered.Age.Seconds()
		if sample.From <= max(owing.Crossing, owing.Since[r.Region], now.Add(-staleAfter)) || sample.Floor[plan.Deepest] <= 0 || sample.Devices <= 0 {
			continue
		}
		// Under a line only some homes owe anything at this frequency, and chance decides how many of those are sampled.
		level := min(plan.Level(math.Round(part*float64(plan.Deepest))), plan.Deepest)
		if sample.Floor[level] <= 0 {
			level = plan.Deepest
		}
		sampledDue += due
		delivered += float64(sample.Delivered) * float64(r.Floor[level]) / float64(sample.Floor[level])
		responding += float64(r.Armed * sample.Responding / sample.Devices)
		ages += now.Sub(sample.From).Seconds() * float64(sample.Devices)
		e.Sampled += sample.Devices
	}
	if e.Sampled == 0 || sampledDue == 0 && wholeDue > 0 {
		return nil
	}
	scale := cmp.Or(wholeDue, 1) / cmp.Or(sampledDue, 1)
	age := ages / float64(e.Sampled)
	if e.Delivered > 0 {
		age = (unplannedAges + age*delivered*scale) / (float64(e.Delivered) + delivered*scale)
	}
	e.Delivered, e.Responding = e.Delivered+unit.Watts(delivered*scale), int(responding*scale)
	e.Age = api.InSeconds(api.Seconds(age).Duration())
	return &e
}
