# V1605: a region that is armed again after a dip stays short while its loads are off

Open. No fix has been tried. It is reported.

- **Found by** `TestSellingSchedules/2874759`, under three orders of four.
- **Symptom.** The north sold `nordic-fcr-d-up-static`, and was stood down from mid-dip until 7 s after the release. It then stayed at 49.5 kW of 63 for 18 s, with 235 kW on offer, and 15 kW free in its ceiling.
- **Cause.** Loads that had shed 9 kW were still off. By reading, their steps fill the product's curve at a shallow level, so no line can be raised. That was not confirmed.
- **Test.** The schedule is kept, and marked.
