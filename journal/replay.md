# Replaying a failure

**Today** `scripts/replay TEST ORDER` plays any test in virtual time so that its history is the same, byte for byte. CI runs every test of every package that way, through `scripts/ordered`.
The first part of this page is about the first patch, which served one package. [The second](#every-test-in-a-fixed-order) replaced it.

**Problem.** A seed fixed the faults, but not how goroutines took turns, so ten runs of one seed gave ten histories. Several failures were never seen twice, and so were never shown to be mended.

## Options

| | verdict |
|---|---|
| Write the nodes as one event loop, as TigerBeetle does | It would mean giving up hashicorp/raft, Pebble and `net/http`, which all start goroutines. |
| Run a failed seed many times | That is what we did. It finds a failure again at best, and never the same one. |
| Patch a copy of Go's runtime, for tests alone | Chosen. The patch is under 200 lines, and the code under test is the code that ships. |

The patch makes one seeded stream serve `rand`, `select`, ties between timers, maps and `crypto/rand`. It never starts the thread that preempts goroutines, or the collector.
It also turns on the shuffling that Go's scheduler has for the race detector, so that orders differ in more than their ties.

## The leak

| runtime | schedules whose three runs matched |
|---|---|
| no real time in the scheduler | 91 of 100 |
| and no caches of type assertions, which are built at random moments | still two histories, in 7 of those 9 |
| and no collector's goroutines | still two, in 5 of 6 |
| and eight threads started at once | **100 of 100**, at a load of 40 on 32 cores |

**Wrong guess:** that a busy machine let real time in somewhere during the run. The clue was that a schedule that leaked had exactly two histories, never three.
So something had two outcomes, once. Printing the runtime's counters at the start showed four threads in runs with one history, and five in those with the other.

A race at start-up decided whether an idle thread was found or a new one made. A thread is an object on the heap, so every later object moved. A map that is keyed by pointers then iterates in another order,
and `context` cancels its children from one. With more threads than are ever needed, none is made later. We did not try taking the two earlier changes out again.

**A second leak** had the same root. An auditor got other histories with `PREARM_KEEP` set, or set to another folder: the environment is copied to the heap, and writing logs allocates.
Each run now gets the same variables, of the same lengths, and always writes its logs.

## Costs

- The patch must be redone for a new release of Go. The script says so if it does not fit.
- With no collector a run takes several hundred megabytes, so each has its own process.
- An order means something else after any change to the code. So a kept schedule is a workload that once found a bug, and not a proof that it would find it again. Each bug also needs a test that forces its order of events.
- Free-running tests stay, since they have real parallelism, which no order has.

## Every test in a fixed order

**Problem.** Only the kept schedules were replayed. The rest of CI ran freely, and `TestFaultSchedules/1` made 39, 48 and 40 snapshots in three runs.
One case of `TestSeatsMoveThroughFaults` failed about once in 400 plays, and did so on a commit that had not touched it. Planted bugs and tests of open bugs must *fail*, so chance could break CI both ways.

The first patch could not simply be turned on everywhere. It took the whole process: no preemption, one thread, and no collector.
Packages that mix real sockets with virtual time need the first two, and a long test without the third runs out of memory.

| option | verdict |
|---|---|
| Retry a failed test | It hides the bugs that these tests exist to find |
| The first patch, and a list of the tests that can bear it | Somebody must keep the list, and the long tests, which fail most, could not be on it |
| The first patch with the collector on | A collection frees addresses at moments that differ between runs. Maps keyed by pointers then iterate in another order, which is the leak above |
| **Fix the order only inside a `synctest` bubble, and keep addresses out of hashes** | Chosen. Code outside a bubble runs as it always does, so one command serves every package |

A bubble has its own run queue and its own seeded stream, and bubbles take turns. A map that is made in one hashes a pointer by a serial number, given when the object is first used as a key.
With addresses gone, the heap's layout no longer matters, so the eight threads and the padded environment went too. The collector runs only while every goroutine of the bubble is blocked.

Bubbles that take turns would leave all but one core idle. So [`deal`](../internal/sys/deal) gives the tests of a package to several processes.

**A trap.** A loop over a map draws its starting point at random. Libraries fill their caches with such loops, once, in whichever test comes first. Had that drawn from the seeded stream,
a test would have had one history alone and another after its neighbours. The starting point is worked out from the stream without advancing it.

**Measured.** Two schedules, played three times each, gave the same hashes. The quick tests took 2.5 minutes on eight cores, and 17 minutes of processor.

**Not covered.** Steps that start real processes still depend on the machine's timing.
