# What a device decides alone

**Today** a device acts on the median of five readings, with no network or disk in the way. It runs one response at a time, keeps its own baseline, and syncs each version
and report before it sends them. News goes at once. [The protocol](../docs/protocol.md#what-a-device-must-do) has every rule; this page has the reasons for those that were real choices.

**Problem.** A device has to act in a second with no network, and the ledger's bounds are only as good as what devices say.

**A median of five.** Real feeds have spikes two samples long, which a median of three would pass. Five costs 100 ms, and
passes anything that lasts 150 ms.
With equipment that obeys in 40 to 400 ms, 240,000 devices were at full power 304 ms after the crossing at the median, and
633 ms at worst. A calm reading takes 5 ns.

**Equipment is described in watts drawn, not watts offered.** A heater that has been shed draws nothing, so a driver that worked out
its own offer would offer nothing just when the fleet is re-armed. The device keeps the baseline, and drivers need not know of
events. The baseline stands for 5 s after the hand-back: a car takes seconds to resume, and every charger would otherwise
withdraw its offer on the way. A draw *over* the baseline ends that wait, since it cannot be the device's doing.

**A dead disk means silence.** The alternative was to go on checking in under the last version that was synced. But the ledger keeps
two plans for a device because each request names the newest taken, and this would break that. A silent device loses its
lease, and is then counted as nothing. It still acts, on its plan and then on its fallback.

**One response at a time.** A second dip may come while load is still off under an older plan. We considered delivering the larger
of the two, but a request can state only one `Holding` curve. So the new response replaces the old. A device with no new share
holds on until its moment comes.

**News.** An offer that falls 2% under the share, or under what was last said if that is less, goes at once. The 2% is for a power
meter's noise, since a switched load's share is all that it draws. The first rule spoke at once only when the offer first fell
under the share; a transcript showed the floor then counting 1,000 W that had gone, for five seconds.

**An offer that falls faster than replies come.** A battery that is running out has such news every 2 or 3 s. It gave up each request for the next, and so was
never re-armed while replies took longer. We could have held the news until the reply came, but the floor would count watts that had gone just when the
cluster was slow. We could have taken a reply to an older request, but the ledger relies on there being one. Instead a request that replaces an open one for this
reason states 80% of the offer, which lasts half a minute. The acknowledgement states all of it again. The cost: a charger that tapers at just that moment may be granted
four fifths of its draw, and would shed all of it, as any switched load does whose draw has risen since its plan.
One shard of 36,000 devices on [slow disks](slow-disks.md), in virtual time, with three seeds; p99 was the same to within 0.7 s:

| a sync takes | the slowest device before, s | after |
|---|---|---|
| 500 ms | 8.4, 7.7, 8.9 | 7.7, 7.9, 7.2 |
| 1 s | 33, 15, 51 | 14, 14, 13 |
| 2 s | never: 4, 2 and 5 devices | 29, 27, 29 |

**Gateways.** A device stays with the gateway that last answered, so a storm does not begin with a fifth of the fleet at a dead node.
That alone would leave a node idle after its return. So [a device moves on](envelope.md) after a third of a lease, at a renewal, when a miss costs nothing
(`TestGatewaysEvenOut`). At first a device knew only the gateways of its enrolment, so an added node took no packets and replacing all
five would have stranded the fleet. Now one renewal in 16 asks for the gateways. A revision number in every request would spread the
news sooner, but would be paid for in five logs for ever.

**Reports.** The last breakpoint slides forward while one line stays within 1% of every point since the corner before (it was 2% at first). A step
takes three or four. Past 64, the corner with the least energy goes: ten minutes of a swinging line still enclose
the right energy to 2%. A full backlog (1,024 reports; [all but 32 give up their detail](old-disks.md)) merges those with the least energy, which usually had no share.

## When the sustain time ends

A device must hold for the sustain time and may hold no longer, so a dip that outlasted it got all its load back in one step: 10.1% of the contract a
second on a 10 s mean, where a release is held to 2.5%. Nordic FCR lets a reserve ramp out *after* its 15 minutes.

| option | |
|---|---|
| ramp out before the end | That fails to deliver what was sold. |
| the device lingers past its plan's sustain time | Every maker's device must change, and none has set energy aside for it. |
| **each plan's sustain time is the contract's and up to 45 s more** | Chosen: 2.5% a second with 4,000 devices. |

A device keeps to its plan as before, and works out its offer for the longer time. The ceiling and the checker already allowed those 45 s.
It costs a battery that is short of charge 2.5% of its offer, on average. A device that has never had a plan keeps the contract's time.

## Are the tests any good?

We planted nine bugs: the lease counted from the reply, no version check, no freezing, sending before the sync, a stale
`ack_only`, any reply taken, the owner ignored, no `Holding`, and restoring past the sustain time. The property test caught
eight. The last needs a release in a response's final 45 s, and now has a transcript (`sustain.txt`).
