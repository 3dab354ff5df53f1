# B5404: after a restore, the only way out of a proposal of less FCR-N arms the larger sale

- **Status.** Open
- **Found by** a tester of the books, on real nodes.
- **Steps.** Lower FCR-N from 20 to 5 kW, and take a backup while that is proposed. Let it be confirmed, and restore the backup.
  The shards rightly keep within 5 kW. The critical warning `contract_proposed` compares 0.000 MW with 0.000 MW, and names no FCR-N. To book the 5 kW again is refused: "set the contract again first". Once that is done, homes arm 20 kW, until the 5 kW is booked again.
- **Promise.** 5: a smaller sale that was confirmed is kept. For dips, the operator ends the doubt by saying which is sold.
- **Cause.** Any amendment gives up a proposal that is in doubt, with its `Lowered`, though a contract cannot name FCR-N. `showProposal` counts only what is sold for dips.
  A backup from before the proposal brings back the larger sale too, so this is no worse than the release.
- **Proposed fix.** Let a contract end only the doubt about the schedule. Keep `Lowered` until a booking names each of its times, let such a booking through, and list those times in the warning.
- **Test.** `fleet.TestAContractEndsNoDoubtAboutAContinuousSale`, which is marked.
