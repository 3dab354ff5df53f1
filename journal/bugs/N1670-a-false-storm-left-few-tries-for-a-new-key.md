# N1670: a false storm left a home too few tries for a new key

Fixed. The cause is from reading, and was not traced in the history. Its arithmetic fits: a try fails one time in 50, so with two tries one of 200 homes fails in about one run of 13.

- **Found by** CI, in `virtual.TestOneHomeCannotStopTheFleetRenewingItsKeys`, under the race detector and order 1. It passed under 24 orders without the detector.
- **Symptom.** Two minutes after a rotation, one home of 200 still had its old key. The old secret is kept for 12 hours, so that home lost nothing.
- **Cause.** A flood of reports looks like a storm, and a gateway in a storm put off new keys for a minute. A home is then invited at each check-in, and sends one hello for each invitation. So it had two or three tries in the second minute, and a lost packet costs a whole try.
- **Fix.** A storm puts keys off for 40 s, which gives each home one more try. The test is unchanged.
- **Cost.** In a true storm of over 40 s, which has been seen only with six million homes and a site lost, homes that have finished may make handshakes before the rest are done. That needs a rotation at the same time.
- **The rest.** Enough lost packets could still fail the test. A home that is invited a second time now checks in after 2 s, up to three times, and each reply invites it again. So it has at least six tries in that time, and one of 200 homes fails about once in 300 million runs. The first invitation costs no extra request, and the bound keeps a fleet whose hellos are all lost from checking in ten times as often.
  Earlier agents still have one try at each check-in. Their old key stays good for 12 hours.
- **Test.** `handshake.TestAHomeWhoseHellosAreLostSoonAsksAgainAFewTimes`.
