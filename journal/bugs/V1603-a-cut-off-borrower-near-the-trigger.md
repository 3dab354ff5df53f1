# V1603: a loan stays with a cut-off borrower while frequency hovers at the trigger

Open, and promise 5 forces it. It is reported.

- **Found by** `TestHandOverSchedules/7400013`, under every order.
- **Symptom.** The south was 15 kW short for 4 s, from 30 s after its cut had healed.
- **Cause.** The north had borrowed 24 kW, and was cut off just as the south came back. Frequency stood at 49.81 Hz for 30 s, where noise tripped a few homes that could be heard. So nothing showed that the north's silent homes were idle, and their plans stayed in its ceiling after their leases. The loan came back 7 s after frequency rose.
- **Why no fix.** Take a second world, in which the north's silent sensors read 11 mHz low, as some of those that were heard did. Its homes then respond under valid plans, and send nothing, so the cluster has the same inputs.
  If it gave the south its 24 kW back, that world would have 118% of the contract in force. So it must wait in both. The checker allows only for borrowers that truly responded.
- **Test.** The schedule is kept, and marked.
