# C1601: the fleet's capacity was a total that was never held

Fixed. Every total of floors is now as of one moment, and `prearm sim check` judges that.

- **Found by** the promise check. Its second checker saw 2 W too many in `products`, and the reviewer then forced it: one region shrinks while another is armed again, and one node is 0.35 s from a leader. Two seeds of eight reported up to 19,650 W of 811,437 W that homes never held at once.
- **Cause.** [C803](C803-a-slow-answer-counted-a-share-twice.md)'s fix spared answers that came within 0.4 s its second question. Nothing made 0.4 s safe: it only made the error small.
  That fix also remembered each entry's floor *after* its check-ins. A lease that ended and a raise that came between two entries hid each other, so the least of those was no bound on the time between.
- **Why our own checker missed it.** It judged each region alone, and took each device at its largest during the call. So it allowed just this sum, even within a region of two shards.

## Options

| option | verdict |
|---|---|
| Ask the second question always | Right, but for the second cause: the reviewer's eight seeds pass. Every reading takes two round trips, and a leader that dies between them holds the reading up for 4 s |
| Stamp all shards' floors by cluster time | Not built. It would rest promise 2 on wall clocks |
| Send the lows with the first answer | Chosen |

A replica remembers the floor *before* each entry's check-ins, which has held since the entry before. An answer carries the least of those over up to twelve stretches, each twice as far beyond the question's arrival as the last.
The asker knows how long the answer took, and takes the shortest stretch that covers that. Only lengths of time are compared, on clocks whose drift is bounded. The second question and its timeout are deleted.
Plans of an earlier product (`armed_earlier_w`) are lowered in the same way, which they were not before.

The API, the stream, the metrics, the history and telemetry all read through `Floors`. Availability needed nothing: it adds up integrals, and lowest floors of whole half hours.

## Cost

With two armed shards or more, a rise shows one entry later, which is 0.2 s. Over a slow link it shows up to twice the round trip later. A fall shows at once. A replica keeps up to 14 kB.

Our first version let entries within 0.1 s share one low, as the old one had. `TestCrowdedSchedules/3968260` then broke `contained`: 60% of a region's acknowledged power was missing from an answer, just after a power cut.
Each entry now has its own, and only old ones are merged.

## Tests

- `shardserver.TestFloorsAreAddedUpAsOfOneMoment` passes watts to and fro under any delays.
- `check.TestDoctoredHistories` has forged totals for one region and for the fleet. The checker samples every 10 ms, and widens each device's share by its host's uncertainty.
- `virtual.TestIncidents/far-leader` plays the reviewer's case four times over, since one showed it under only four orders of six, and the planted bug "floors of different moments are added up" must break it.
