# H5503: a wish that waits is put down to a sale

- **Status.** Open. The last release has it too.
- **Found by** a tester of homes.
- **Symptom.** With nothing booked, the owner is told that "the battery is charging beyond your wish, to have the energy that the aggregator has sold". The battery does right, and only the reason is wrong.
- **Steps.** Send a schedule of 1 kW. Take frequency to 49.85 Hz, send one of −1 kW, and read the notes under `sharing` in the status.
- **Promise.** The agent's notes: a battery may charge against the wish for a coming sale, "and its status says when it does".
- **Cause.** `Order.Readying` compares the wish that stands still with the newest one, and with bounds that close on the first while it stands still.
- **Proposed fix.** While the baseline stands still, keep `Readying` as it was.
- **Test.** `agent.TestAWishThatWaitsIsNotPutDownToASale` is expected to fail.
