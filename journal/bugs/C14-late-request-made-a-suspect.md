# A late request and then a true dip made an honest home a suspect

- **Status.** Mended.
- **Found by.** The review of 4872d94.
- **Symptom.** The home was suspected of a false response.
- **Cause.** A request that a paused gateway handed on late claimed a response in a calm, and was marked. The mark outlived that response, and was held against the next dip.
- **Fix.** The mark ends with the response.
- **Tests.** `shard.TestALateRequestAndThenATrueDipMakeNoSuspect` and `TestALateRequestIsNotHeldAgainstTheNextDip` fail on the old code.
- **Run again.** The review's case passes. Hand-over schedules 4100016, 4100109 and 9900077 are kept, and pass under orders 1 to 3.
- **Cost.** A liar that ends each false response is judged afresh at the next.
- **Attacked.** The review's case passes at 10da2df. The change was read, and nothing was found. No new case was tried.
