# Second readings

A model that had written none of these mechanisms read each, looking for a way to lose saved data, give a wrong answer, or leak.

## What broke

**A declaration outlived its truth, and saved reports were lost.** C has [pledged](pledges.md) to D and E. D stops, and the operator says so, which frees C from taking the pledge back.
But C went on renewing it, so D held it again once it had started. When A and B came back, C left with no word to either witness, and saved reports with A and B alone.
It then restarted on an old disk, both witnesses showed the pledge, and a log that lacked those reports was elected. One old disk was enough.
A declaration counts only if it comes after the last renewal (`TestAPledgeThatHasEndedExcusesNoCensus/renewed`). Ending the pledge at the declaration would not do: a renewal may be under way.
