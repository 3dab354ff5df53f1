# V1071: restored batteries were cut sooner than promise 5 needs

Fixed. `TestBatteriesLeaveRoomForLoadsThatAreStillOff` showed it in two seeds of three, once the fix of [V805](V805-refilling-an-emptied-region-is-late-or-short.md) had changed which homes held shares.

- **Symptom.** A region shrank and turned to batteries while its loads were off. It was then up to 783 W shorter than those loads force, for 0.3 s.
- **Cause.** Its limit is the greater of its new one and its old responses, which count at their recent peak ([V8](V8-a-regions-limit-was-a-sum.md)). The planner took them as they were at that moment, so it cut plans for each battery that was restored.
- **Fix.** It takes their peak in the last 4 to 8 s. That is well within the 45 s that the checker allows.
- **Cost.** A snapshot has three more numbers.
