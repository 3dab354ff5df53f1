# Charge for a coming sale

**Today** a shared battery states what it could offer with notice, its *reach*, and each plan tells it of its part of the running or the next sale. It keeps or fetches that charge by itself.
Shares still come only out of offers, so the planner, the floor and the ceiling did not change. [The benchmarks](../docs/benchmarks.md#shared-batteries) have what it gains and costs.

## The problem

[A shared battery](shared-battery.md) keeps the charge of a share that it holds. But one that its owner has emptied offers nothing, gets no share, and so keeps nothing.
Left to self-consumption, measured homes offered no FCR-D at all before dawn. A block of 80 kW from 190 of them at 05:32 was 0% armed. From managed homes, a test arms 120 kW from 350 at that hour.

## Choices

Only the last column of this table is a measurement. The options that lost were reasoned about, and not built.

| choice | what lost, and why | |
|---|---|---|
| **The home states a reach, and is told watts** | Sending the region's megawatts and letting each home guess its part. Only the shard knows how many homes share it. Stating a reach also says that the home can read the option, so no other device's packets changed | |
| **Parts go by reach, and shares by offer** | Planning shares by size. A share would then be counted before its energy was there. As it is, a home's discharge stops at its part, so its offer cannot fall far under that, and the planner's even split follows | selling 90% of the forecast, offers were never under 108% of the sale |
| **110% of the share and its cover** | The share alone. A region must take over from one that is cut off within a lease, and a battery needs half an hour to charge. The cost falls on owners, so a fleet of one shard has no cover added | with the south cut off, the north's plans came to 127% of its own share |
| **Unmanaged offers count for half** | In full, a fleet whose unmanaged batteries run down would be short until the managed ones caught up. Not at all, ten managed homes among thousands would each keep all of their charge for a share that they never get. The half is a guess | |
| **One sale in a reply** | A list. The shard sends the running sale to a home that lacks the charge for it, and otherwise the one with most energy, dated at the first rise. Before a staircase of blocks, homes are so ready too early, by under one notice | |
| **The notice is twice the sustain time and 20 minutes** | An hour for all. A battery charges by no more than its part, so an hour can never fill a sale of an hour | |
| **The sale has no curve** | With one, a battery kept just the energy of `static`. But until it has a share, its offer allows for FCR-D's five minutes of fading, so it would have offered a quarter too little | |
| **It goes by the schedule, and not by the rollout** | A growing share can wait a lease for its order. In that time homes would be told of nothing, and discharge what they had just bought | |
| **Shards' parts go by reach too** | By offers, as for other homes. The batteries' charge follows their shard's part, so a part that had drifted in the night would have stayed wrong | a region that split while it charged held 101% |

**It ends with the lease,** like all else that a server says. Keeping it until the sale's end would ride out a long cut. But a stolen node, or an aggregator who had gone, could then hold a fleet's charge for hours by one packet.
The price is that a region can be short for half an hour after a long cut. It says so, since offers are true.

**The charging comes in as a ramp.** A sale that was said to be running would have had every empty battery start at its rating within one check-in period. That power now rises by the rating in five minutes. Its end can still be a step, which [the threat model](../docs/security.md#limits) says.

## What the runs found

The plain scenario passed at once. Both faults were in the sum, were a few watts, and showed only where a baseline was moving as a dip began.

- **A ramp passed for an offset.** The battery learns how far its inverter misses a command, from readings at rest. It waited after a step of over 1% of the rating, and a ramp's steps are half that. So a reading that came before the inverter had obeyed
  left a false offset of about 3 W. One record was 1.2% short, and in the measured week one was 7% short and another 3% over. It now waits a second after any step.
- **Restoring rose in a response.** In a real shallow dip, frequency crosses 49.9 Hz every second or so, and each normal moment lets restoring grow. The report counted the inverter's lag behind that as delivered, and drew a ramp up to it from the last reading.
  The fleet was scored on 23 W where it gave 14 W at most. Restoring may now only fall while the baseline stands still. The checkers had allowed it a fifth of the rating in five minutes, and now allow no rise.

A wrong guess: we expected each excursion past 100 mHz to make news of the offer, and so a storm. In four measured hours a managed home sent about 1,350 requests, or one in 10.7 s. That is about the period that so small a shard asks of any home with spare power.

The second checker could not judge a fleet that answers rises, and printed no figures if the first contract was of nothing. It now does both.

## The measured week

A whole cluster costs about a second for each virtual minute, so the week is played in 42 pieces of four hours, each way, and every piece starts from self-consumption's charge.
Only 16 of those 84 were played with both faults mended, and under the old probe: [a few more](using-the-shared-battery.md#the-measured-week) have been since. They are among those with the most time outside the normal band, and all kept every promise.
The pieces have about 38 batteries that pass the probe. One of them can hold a tenth of the share, and the checker allows for the loss of one home. The reserve's least was 95%, and 93% in an earlier run. With 1,000 homes, `shared-battery.yaml` never fell under 99.5%.

## What is left

- The simulated batteries have no losses, and no wear is priced. At a round trip of 90%, a kilowatt-hour that is cycled for a sale would cost the owner about a cent more.
- A sale is the same for an owner whose optimiser has a dear hour to sell in as for one with nothing to lose. Sharing by what it costs each was not tried.
- A battery in two fleets states half of its store to each, whatever they sell. The simulator has one direction in a run, so only `battery`'s own tests play both at once.
- `forecast` takes the reach for true. It has been tried against offers only in simulation.
- Runs in which a shard's snapshot travels were redrawn, since it has a few more bytes. The others that we compared kept their hashes.
