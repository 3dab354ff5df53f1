# Closing a statement with unplaced records

[A new reader](the-manual.md) closed a statement with 1,200 of its 1,202 records `unplaced`, and a pay factor of 0. Nothing objected. There were two faults.

## The unplacing was wrong

Four clusters of 200 homes took it apart. Each imported a recording just before its dip, which the API allows by up to a minute. Each row is one run.

| then | unplaced | with the fixes |
|---|---|---|
| nothing more | 0 | not run |
| the envelope was widened about 1 s before the dip | 108 | not run |
| it was widened 8 s before | 200 | 0, and full pay |
| no widening, but the recording was 17 s out | 200, rightly | 200, and closing needs a reason |

A widening changes the band by which events are found, from its own time on. But the events of samples that were already stored for later times were not found again.
So the event lasted 3.1 s, by the old band, while the homes that had taken the widening reported a dip of the new one. An imported event that most reports do not fit is taken for another dip.
Importing the same file again made it 3.6 s long, and placed all 200.

The books find those events again whenever the watches change, so the order of the two commands does not matter (`TestAWideningReachesADipThatWasImportedAheadOfIt`).
Refusing samples from the future would also have done, but a meter's clock may be a little fast.
If the trace is over a minute ahead, the nodes' time is wrong, and nothing is found again: that would put past events under a band that no home then had.

## The rule for closing

It counted only records with no report. These choices were made by argument.

| rule | against it |
|---|---|
| Any unplaced record needs a reason | One liar or one bad sensor would stop every daily closing |
| Add them to the missing, and object over half | With 108 of 200 unplaced the error was 57%, and pay is 0 from 7%. So 92 would lose it all, and close. It would also stop a sound event whose activations all ran on from the last, and were paid there |
| Count such activations apart | That is a new stored total, which earlier revisions lack |
| **Chosen: over 2% with a pay factor under 1, or over half where none can have run on; and never one alone** | An event whose activations ran on, and which loses pay for some other cause, needs a reason too. Such activations are now [divided](dividing-reports.md), so over half always needs a reason |

The 2% is promise 10's tolerance, but it counts records and not watts. So a few large homes can still be unplaced, and cost some pay, in a statement that closes with no reason.
Liars cannot block a closing, since `--accept-gap` answers the objection, and the audit log has the count.
Nothing new is stored, and closed statements are not judged again. The bridge applies the first release's log by its own rule.
