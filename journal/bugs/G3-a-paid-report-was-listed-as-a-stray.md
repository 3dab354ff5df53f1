# A moved home's report was paid, and also listed as a stray

- **Status.** Fixed.
- **Found by** `TestGrowthSchedules/5200001`, under order 1 at b91ae84b.
- **Cause.** A home was cut off in a dip, and reported it to a shard that had been founded since. The report had a poor date by that shard's clock, and a good one by its old shard's.
  A statement reads both shards' timelines. `prearm strays` fetched the old one only if a report's *first* date needed it.
- **Fix.** It fetches the timelines of every shard that a reporting home has been in.
- **That was only half of it.** Under another course the same schedule left two such reports `unplaced`. A shard held every date to be no earlier than its own first entry, so the poor date was moved 6 s on,
  and then contradicted the good one. A date that the meter proves to be earlier is now kept. (`timeline.TestADateFromBeforeTheLogBeganIsKeptIfTheMeterProvesIt`)

## Two more seeds were the schedule's fault

In 5200006 and 5200019 the run ended with a move still open. The checker learns of a move only once all of it has ended, so it also reported `capacity` and `overshoot`, falsely.

- In the first, four moves were asked just after a dip. The first waited 45 s for load to return, and the fourth had one home left when the run ended. That home would have left at its next check-in.
- In the second, a mover's sensor stuck at 49.8 Hz. It responded for the sustain time of 15 minutes, and a responding home does not move.

Both are what [the guide](../../docs/guides/grow.md#move-a-home) says. So a drawn run now lasts until its moves can have ended, and one with faulty sensors has a sustain time of a minute.
Every move must still end, and nothing is excused. The other ways were to leave faulty homes out of moves, or to excuse them, and both test less.
