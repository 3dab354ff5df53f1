# K15: a meter's brief restart misdates a crossing

Fixed.

- **Found by** a tester of suspected faults, from a lead of an audit.
- **Symptom.** The meter restarted for 1.2 s at a steep fall. The crossing was 0.89 s early, and nothing was `unmeasured`. Pay was not affected.
- **Cause.** `Trace.silent` takes a gap of under 2 s for a straight line.
- **Fix.** Nothing can date the crossing, so the statement says so. A gap that holds an event's start, crossing or end is listed as `unmeasured` if that time can be over 0.1 s out, and a line is a poor guess there.
  It is one if the gap is over three times a step beside it, or one and a half times where frequency moved steeply. The score already allowed for any time in a steep gap, so the event keeps its pay factor.
- **Tests.** `settlement.TestACrossingInAMetersRestartIsDatedTrulyOrCalledUnmeasured` and `TestEachEdgeThatABriefGapHidesIsCalledUnmeasured` failed before.
- **Cost.** An import does not fill a gap of under 2 s: a replacement does.
- **Not chosen.** To call every gap of over 0.2 s a silence, which leaves a recording of one sample a second no pay factor. Nor to list each steep second of such a recording: it has no gap, and its times are as good as its pace.
- **Attacked** after the last fix, by another, by reading only. Nothing was found.
