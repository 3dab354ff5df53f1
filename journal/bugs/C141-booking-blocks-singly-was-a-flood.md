# Booking blocks one by one was taken for a flood

- **Status.** Mended.
- **Found by.** A tester of the core, on real processes.
- **Symptom.** After about 100 blocks had been booked singly at one node, each further booking took 10 s or got a 503. A schedule may have 336, and security.md said that only changes after the first 5,000 are slowed.
- **Cause.** The audit log has each contract whole, so a change was charged for every block that was booked, whether or not it sent it. A hundred bookings cost 5,150.
- **Fix.** A change is charged for the blocks that it sends. Those that are only listed again have an allowance of their own, at the same rate. Its burst is enough to book 336 singly and to cancel them singly.
- **Test.** `apiserver.TestTheMostBlocksCanBeBookedOneByOne` fails without the fix, at booking 101. The test of a flood is as it was, and passes.
- **Run again.** The tester's script booked all 336, none in over 3 s.
- **Cost.** A stolen token can add up to twice as much to the audit log in a day, and 112,896 more lines of blocks at once, at each node.
  A client that sends every booked block with each edit is charged for all of them, as before.
- **What failed.** Nothing else was tried.
- **Attacked,** on real processes, once. One token with the role `operate` booked 336 blocks singly at one node, cancelled them singly, and set the contract. Each got a 200 within 0.3 s.
