# Replaying a failure

**Today** `scripts/replay TEST ORDER` plays any test in virtual time so that its history is the same, byte for byte. CI plays every schedule that has failed under three orders.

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
