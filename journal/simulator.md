# Conducting a run

**Today** one scenario can be played on real processes, on many machines or in virtual time, with the same code for the operator (`observe`), the faults (`fault`) and
the drawing of schedules (`chaos`). Faults strike nodes only from outside. [The simulator's guide](../docs/simulator.md) says how to use it.

**The problem.** The waits and the verdicts are worth only as much as the runs that produce them. A run has to strike real
processes on time, in the same way on one machine, on a thousand and in virtual time, and must not be kinder than the world.
None of the choices below was measured against its alternative, except where a number is given.

## One conductor in three worlds

The first plan was one package that started processes and did everything else on the way. But the operator's part needs only
the API, and the faults need only a few verbs on a node. So `observe` knows a client and nothing else, `fault` knows an
interface, and `chaos` is a pure function from a seed to a scenario. `rig` supplies processes, `virtual` goroutines, and on
separate machines the nodes are out of reach and the faults are only announced. A chaos seed is the same schedule in all three.

## Time zero is chosen late

A start time given in advance has to allow for the slowest enrolment, or else begins with a fleet that is half armed. So the
hosts boot at 50 Hz and are told time zero once the API shows every device leased and every region full. For 240,000 devices
that took under 11 s. A fleet that cannot fill its contract never gets there, so the wait also ends when nothing has improved.

## A partition holds bytes back

Packet filters need root and Linux. A proxy needs neither, but what should it do with a cut connection?

- *Close it.* Both ends would learn at once, which no partition tells them. Kinder than the world.
- *Drop the bytes.* TLS would fail on the next record after the heal: an error that a real network cannot cause.
- *Hold them, and the end of the stream too.* Silence, and then old messages arriving late. This is what TCP does, and we chose it.

A one-way cut here keeps delivering the other way for ever, where real TCP would stall for want of acknowledgements. That is
harder on Raft, not easier. Proxies copy every byte through one more process, so only runs that isolate have them.

## A rollback needs a folder of one moment

A copy of a running node's folder mixes moments, and could fail in ways that no backup or snapshot of a disk would. So the node
is stopped with SIGSTOP, and the copy waits until the kernel says that every thread has stopped. That is a small pause which the
scenario did not ask for; to keep it small the copy skips holes, and nodes are copied one at a time.

## Two damaged disks in a whole schedule

Promise 6 covers two old or empty disks *at once*. From outside, nobody knows when a node has caught up, and asking it would
trust the thing under test. So a drawn schedule damages at most two nodes in all, though it may damage them again and again.

## Hosts take the observer's time

On separate machines each host works the frequency out from its own clock. Recording each clock's offset would let the checker
allow for it, but a host that is 200 ms off would still release 200 ms late, and the storm would be spread out: a gentler test.
So hosts set their clocks by the observer's, and record only what is left. Over loopback that was under 0.1 ms.

## What we got wrong

We took watching to be free. Each answer about capacity is a committed entry in every shard, and five a second showed plainly:
with only 4,000 devices the first nodes used 0.42 cores in calm, against 1.45 with 240,000. We have not split that 0.42 between
the polls and the heartbeats. The calm figures include the observer and say so, and `--poll` turns it down.
