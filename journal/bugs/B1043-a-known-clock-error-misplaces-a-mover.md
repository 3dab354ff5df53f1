# B1043: a clock error that the cluster knows of puts a mover's record in the wrong region

Fixed, as [B1005](B1005-a-wrong-clock-books-a-mover-in-the-wrong-region.md) is.

- **Found by** a tester of the operator's tools, on five real nodes, in two runs of two.
- **Symptom.** The nodes' clocks were 100 s behind the recording, and `prearm clock link` said so. Thirty homes were moved after a dip. Their records, with 95 kJ, were under the region that they had yet to join. The score was right. With no error, so were the records.
- **Cause.** `ownerOf` compares `Stay.Since`, which is in cluster time, with the event's crossing, which is on the trace. `Movers.Post` uses the corrected time, `visit.began`.
- **Fix.** `ownerOf` uses the corrected time too.
- **Test.** `settlement.TestAMoversRegionGoesByTheTrueTimeOfItsMove`. The tester's script passes.
