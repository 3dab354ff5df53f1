# N250: a large enrolment on slow links kept the fleet group electing

- **Status.** Fixed.
- **Symptom.** Nine nodes whose links carry 580 to 1,650 packets a second were asked to enrol 3,600 homes at once (`TestUnevenSchedules/4110022`, order 1). The fleet group passed term 80 within two minutes, and the enrolment failed. No promise was broken.
  The released commit, 7561ec7a, passed that seed in its one run, so this was a regression.
- **Cause.** An enrolment is one entry of the fleet group's log. The mesh cut it into parts, so that a probe could pass it, but wrote all the parts at once. They then stood in the link's own queue, where nothing passes.
  The leader was taken for dead, the request was sent whole to the next one, and that began again.
- **Fix.** Each part gets a receipt. A connection's messages of over 256 KiB begin with one part on its way, and double that in each round trip while receipts come within 200 ms ([pace.go](../../internal/cluster/mesh/pace.go)).
- **Test.** `mesh.TestLargeCallsFillASlowLinkAndItsNodeStillAnswers` sends 1 MB to each of four nodes at 800 kB a second. Unpaced, the sender is unreachable after 1.2 s. Paced, it answers within 0.5 s throughout, and the link is over 90% busy.

| option | result |
|---|---|
| Pace large messages: **chosen** | By itself, without [N140](N140-a-long-entry-deposes-its-leader.md)'s fix, the seed passes. The fleet group changes leader twice, and shards 16 times, all in the first 34 s |
| Give probes a call of their own | A wrong guess: they have one, and it overtakes a long call in the mesh. The wait is further on |
| Pace every message of over one part | Not built. In a storm the homes' packets make receipts late, and appends would then crawl when they matter most |
| Smaller orders | Not built. A list is enrolled whole or not at all, and snapshots are as large |
| Compress the entry | Not built. It would only move the size at which this begins |

**What it costs.** A message of 2 MiB takes six round trips, or two if it follows another. Where a round trip takes over 200 ms, a large message moves only 64 KiB in each. The storm was not timed again on real nodes.

**A mistake.** At first each message had a window of its own, so eight at once filled the link again (`TestManyLargeCallsShareOneWindow`). We had feared that one window would crawl in a storm. It does not, since receipts are allowed the storm's [slack](../lost-site.md#slack).

**A wrong guess.** We blamed the 18 elections that were left on smaller messages, which are not paced. One window and compressed entries brought them only to 13. The rest came from the homes' own packets, as they joined. With slack for those there are none.

Pacing did not mend `apiserver.TestAnEmptiedNodeCatchesUpOverASlowLine/5_Mbit` ([N12](N12-no-refill-over-a-slow-line.md)), which had another cause.
