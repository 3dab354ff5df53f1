# K16: a load is paid for a moment after it leaves

Unknowable, and said, for up to 0.2 s and one read. No reading shows when it left. All of a load's energy is in `assumed_j` (`agent.TestWhatALoadIsPaidAfterItLeavesIsSaidToBeAssumed`), and no test is marked any more. [Some of it is still open](#still-open).

- **Found by** the testers of [H18](H18-idle-load-paid.md) and [H51](H51-faulted-charger-paid.md). It was up to 1 s until [H113](H113-limit-ended-a-response-late.md).
- **Symptom.** A car that is unplugged in a response is paid until the next reading: 1.4 kJ too much at 7 kW, if reads take no time.
- **Cause.** A shed load draws nothing both before and after it leaves, so only its status shows that. One that leaves just after a reading and one that leaves just before the next give the same readings.

Three changes were tried, in virtual time with reads that take no time. The load left at 99 moments, 10 ms apart.

| | error in the time paid | mean | the marked test |
|---|---|---|---|
| as it is | −0.02 to +0.18 s | +0.07 s | fails |
| end the delivery midway between the two readings | −0.12 to +0.08 s | −0.02 s | fails |
| read every 50 ms throughout a response | −0.02 to +0.03 s | +0.01 s | passes |
| both | −0.05 to +0.01 s | −0.02 s | passes |

None was kept. The midway rule only moves the error to both sides.
Faster reads pass the agent's short tests too, if a reading still lasts for 0.4 s. But they only narrow the unknown time, and no further than a read takes.
They need up to four times the requests in every response, on a link that an inverter shares with its frequency sensor. That was not tried on real processes.

## Still open

A load that leaves in a short response is paid over 2% too much. Quicker reads would narrow that. `agent.TestALoadThatLeavesIsPaidWithinTwoPercent` shows it, and is marked as expected to fail.
