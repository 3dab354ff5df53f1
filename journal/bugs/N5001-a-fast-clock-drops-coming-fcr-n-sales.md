# N5001: a booking under a fast clock drops coming sales of FCR-N

- **Status.** Mended
- **Found by** a tester of the core, on five real nodes with a live meter. It showed in 2 runs of 2.
- **Symptom.** A confirmed sale of 10 kW is never armed. It is no longer listed, and `prearm status --check` passes, but the measured log still shows it as sold. A block for dips from the same file starts on time.
- **Promise.** 6: a confirmed change is not lost. A block is dropped as ended [only if the caller's clock agrees](../../docs/api.md).
- **Steps.**
  1. Book a block for dips and a sale of FCR-N, each for an hour that begins in 70 s.
  2. Kill all nodes, and start them with clocks three hours fast. The meter's clock and the operator's are right.
  3. Book the same for next week, with `prearm contract book`. It succeeds.
  4. Put the clocks right. 45 s into the hour, dips have 40.4 kW of 40, and FCR-N has 0 of 10. Without step 3 it has 10.05.
- **Cause.** `fleet.State.bookContinuous` and `keepContinuous` go by cluster time alone, and file every sale that has ended by it. Nothing brings a filed sale back. Blocks go by `apiserver.earliestNow`, which also asks the meter and the `Date` header.
  By reading, the same time cuts the new results. So under a fast clock a row for the next hours is confirmed and not booked, and under a slow one a row changes the past.
- **Fix.** A booking counts from the meter's time, where that disagrees with the cluster's. A sale is filed only once every clock that the request knew of says that it has ended. With no meter, a row that begins or ends between the caller's time and the cluster's is refused. A declaration files only what it corrects.
- **What we turned down.** To book from the caller's time, as blocks are kept by it. A token could then rewrite past sales with a false `Date`.
- **Cost.** With no meter and a cluster that is slow, a row can still change the time that the cluster takes to be to come.
- **Test.** `apiserver.TestAClockThatIsAheadDropsNoContinuousSale` and `fleet.TestAContinuousBookingGoesByTheMetersClock`.
