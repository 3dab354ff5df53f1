# Taking in the meter's trace

**Today.** A post costs what it carries, plus the stays that it comes near, and no more than a million kept samples. A wrong period is
replaced by the authority; an import that contradicts the trace is refused. [What is kept](settlement.md#the-trace) is as it was.

## The problem

A week's calm log with one reading a minute took 46 s to apply. Every node's watchdog stopped it, and did so again at each replay.
Each lone sample was a stretch of its own, and each stretch that was forgotten reviewed all the others. A flapping meter had a second
fault: nothing of its trace is calm, so it is one unbroken run, and every post reviewed the whole run.

## Options

| | |
|---|---|
| Limit the samples in a post | It does nothing for the flapping meter, whose posts are tiny. |
| Review a fixed time round the post | It must cover the longest event, so every post would pay for hours. |
| Keep a summary of each hour, and join them | Bounded, but a second structure that must agree with the first. Not built. |
| **Review whole stays, and bound a stay** | Chosen. The events, and the near misses that could still become one, say where stays are. |

A stay ends after a day or 200,000 kept samples. We first meant to mark such a cut, and have every reader respect the mark. Dropping
30 s of samples does the same with no new idea: it is a hole, which already ends a stay, and the same rule drops any sample that would fill it.

| one entry (`BenchmarkApply`, 4 cores of a busy machine) | before | now |
|---|---|---|
| a week, one sample a minute | 46 s | 14 ms |
| 100,000 events at once | not tried | 0.23 s |
| a second of trace, after four days of flapping | allocates 80 MB, and 20 MB more each day | 0.2 ms |
| a second of trace, in the longest stay | | 14 ms |
| the most that a post may review, with 8.6 million samples kept | | 84 ms |

On five real nodes with 800 devices, that week's import took armed power to 0% twice in 50 s. Now it stays above 100%.

What still grows with the books is moving the later samples up when an old period is filled in, and the snapshot. So the books have a
ceiling, of 50,000 events and ten million samples: 22 years of a sound meter, or six days of a flapping one. A full meter is refused
and keeps its dips until it is taken again, so nothing true is lost.

**A wrong guess.** We thought that local review was bound enough. But 7,200 samples, one a minute, can each land in a stay, and
so review all that is stored. Hence the million, which is counted by binary search before anything changes.

## A wrong recording

The first sample at a time wins, which makes a repeated post harmless. Letting the last win would not correct a meter: the true recording
has other times, so the two interleave, and three dips became 120 events. So a correction forgets a whole period first.

- An event that the new trace still shows keeps its number. The others are withdrawn, and their revisions can still be read.
- A series is drawn from the trace, so the trace that a revision was made from is kept when it is replaced. A closed revision stays the same bytes.
- The replaced period takes no more plain posts, or a copy that was on its way would bring the lie back.
- An import is refused if a sample is 100 mHz from what is known. A live meter's posts are not, since one refused batch would block all later ones.
