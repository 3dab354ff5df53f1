# B874: timed responses dated no dip

Fixed.

- **Found by** a tester of [B8](B8-dip-with-a-refused-date.md)'s fix, on real processes.
- **Symptom.** Under `nordic-ffr`, every home had reported a refused dip of 4 s, but it stayed refused. Under `static` it was dated.
- **Cause.** A report had to end with the dip, and a timed response runs on.
- **Fix.** If the envelope allows timed products, a longer report fits too.
- **Test.** `settlement.TestTimedResponsesDateADipThatTheyOutlast` shows it with and without that.
- **Cost.** In such a fleet more dips look alike, so more stay refused for fitting two times. The meter keeps 5 s of calm after a dip, so the event needs a recording of the rest before it has a pay factor.
