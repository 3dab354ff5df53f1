# H5502: a pause at zero ends a shared battery's offer for 15 minutes

- **Status.** Mended. It came with the fix of [H3102](H3100-commands-were-believed-and-not-readings.md).
- **Found by** a tester of that fix, who ran the released agent and the new one side by side.
- **Symptom.** A battery that followed its schedule again offered nothing, and gave nothing in a dip. Under the released agent its twin offered 5 kW, and gave all of its share. The page blamed "the inverter or the site's limit".
- **Steps.** Share a 5 kW battery, send one of these, and then a schedule of −600 W:
  - 800 W, to one that rests for 2 s between charging and discharging;
  - −180 W, to one that ignores commands under 200 W;
  - 0 W, to one that then draws 130 W for itself.
- **Promise.** None is broken, but the home earns nothing in that time. The probe tells the owner of a battery that rests that only a response through zero is lost. Under self-consumption it passes through zero many times a day.
- **Cause.** `follower.watch` takes a second at zero for a stall, with a reach of 0 W. A stall bounds the offers for 15 minutes, whatever is read later.
- **Fix.** The follower is told of the rest that the probe measured. That is a stop while it lasts, but no stall. Nor is a command of up to 5% of the rating.
- **Not taken.** Ending every stall at zero once the battery moves. That would offer one that keeps dropping out.
- **Cost.** A battery that fails only such small commands is offered again once it is asked for nothing. One that rests, and was probed by an earlier release, must be probed again.
- **Tests.** `agent.TestARestThatTheProbeSawEndsTheOfferOnlyWhileItLasts` and `TestACommandTooSmallToFollowEndsTheOfferOnlyWhileItLasts`.
