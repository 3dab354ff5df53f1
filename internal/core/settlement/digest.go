package settlement

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
)

// A revision is known by what it read, and by what that gave. It is current while the same digests come out again (promise 10).

// A Sum stands for some values.
type Sum [sha256.Size]byte

func sumOf(values ...any) Sum {
	text, err := json.Marshal(values)
	if err != nil {
		panic(err) // a revision is kept as JSON
	}
	return sha256.Sum256(text)
}

// traceDigest stands for what the revision read of the meter.
func (r *Revision) traceDigest() Sum {
	return sumOf(r.Event, r.Trace, r.Basis, r.Unmeasured.Before, r.Unmeasured.After)
}

// Outdated says what the books have changed between a revision and a later one, or returns nothing.
func (r *Revision) Outdated(now *Revision) string {
	switch {
	case !slices.Equal(r.Excluded, now.Excluded):
		return fmt.Sprintf("a device has been left out, or put back, since revision %d", r.Number)
	case r.Epoch != now.Epoch:
		return fmt.Sprintf("revision %d is from before a restore or an accepted loss, so its reports may have moved", r.Number)
	case r.traceDigest() != now.traceDigest():
		return fmt.Sprintf("the trace round event %d, or its clock, has changed since revision %d", r.Event.ID, r.Number)
	case r.Next != now.Next && r.Stored == nil:
		return fmt.Sprintf("the event after event %d, with which it may share activations, has changed since revision %d", r.Event.ID, r.Number)
	case now.Late > r.Late+alike:
		return fmt.Sprintf("the meter's clock has been set back since revision %d, so event %d may be dated late", r.Number, r.Event.ID)
	case !r.Terms.Same(now.Terms):
		return fmt.Sprintf("a clock was put right or a sale declared after revision %d, and event %d was under another contract", r.Number, r.Event.ID)
	}
	return ""
}

// Digest stands for a revision's figures. It leaves out the log indexes, which rise with every check-in, and any shard that has no records.
func (r *Revision) Digest() Sum {
	gave := []any{r.Epoch, r.traceDigest(), r.Unmeasured, r.Awaited, r.Score, r.Peak, r.Estimated, slices.Sorted(slices.Values(r.Lacking))}
	for _, c := range r.Cuts {
		if c.Totals != (Totals{}) {
			gave = append(gave, c.Shard, c.Totals, c.Earnings)
		}
	}
	if r.Moving {
		gave = append(gave, "moving")
	}
	if r.Unconfirmed {
		gave = append(gave, "unconfirmed")
	}
	if r.Unwitnessed() {
		gave = append(gave, "unwitnessed")
	}
	return sumOf(gave...)
}

// Name returns what the revision and its files are called. A restore or an accepted loss can forget a revision, whose
// number then goes to the next. So from the first of those on, a name ends in a hash of its digest, and of when it was made.
// A stored revision keeps the name that it had.
func (r *Revision) Name() string {
	name := fmt.Sprintf("event-%d-revision-%d", r.Event.ID, r.Number)
	if r.Stored != nil {
		return cmp.Or(r.Stored.Name, name)
	}
	if r.Epoch <= 1 {
		return name
	}
	return fmt.Sprintf("%s-%.8x", name, sumOf(r.Digest(), r.Made, r.Cuts))
}
