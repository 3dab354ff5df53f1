# O1041: a move that a restore forgot costs two regions their pay

Open.

- **Found by** a tester of the operator's tools, on five real nodes, in two runs of two.
- **Symptom.** After a backup, 40 homes were moved from a region of `static` to one of `droop`. A dip then had a pay factor of 1 in both. The backup was restored, the sale declared, the move repeated and the recording imported, as the guides say.
  The statement had the same energy, but the movers' records were under their old region, and both factors were 0. It closed with no question. With a backup from after the move, both stayed 1.
- **Cause.** `Shard.adopt` dates a repeated move by the time of the repeat, and `ownerOf` and `Movers.Post` believe that. An enrolment, a revocation or a raise that follows a gap is taken as perhaps repeated, but a move is not. No command can state its first time.
- **Not tried.** By reading, a move that is delivered again after an accepted loss is dated in the same way.
