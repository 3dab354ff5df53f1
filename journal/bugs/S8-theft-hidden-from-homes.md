# S8: a stolen node hid the theft from every home

- **Status.** Mended. Found by the review of 4872d94.
- **Symptom.** The thief passed each home's hello to a true node with a higher serial. The home got its new key without the new directory, never sent its receipts again, and 200 of 200 records were `missing`. A hello that was queued while the directory changed did the same by accident.
- **Cause.** Nothing in a welcome depended on the serial of the hello that it answered.
- **Fix.** The welcome's signature and the sealed key's `info` both cover that serial. The signature alone would not do, since the thief can sign a true welcome again. A gateway looks at the serial again when it answers a queued hello.
- **Tests.** `gateway.TestNoHomeGetsANewKeyWithAnOldDirectory` and `virtual.TestAStolenNodeCannotKeepHomesFromHearingOfTheTheft/relays` fail with the fix taken out. Its case `signs-again` guards against the half fix.
- **Run again.** The review's two tests and its guard pass.
- **Cost.** The handshake changes on the wire. `docs/protocol.md`, its vectors and the JavaScript device follow.
- **Attacked.** By reading the client and the greeter, and by the review's two tests and its guard, which pass. Nothing was found. No thief was run on real processes.
