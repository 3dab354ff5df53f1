# The promise check learns growth, products and lost sites

## The problem

Splits, moves, products, standing down, pledges and standby borrowing had come in, and no trial played any of them. The second checker knew two products, and homes that never change their region.
Every trial but `bridge` had only new homes, so nothing mixed tagged and signed reports in one shard.

[The list](../../promises/PROMISES.md) gained lines 108 to 129, and the check four trials: `grow`, `products`, `site` and `standby`. The nine older trials draw the same faults from a seed as before.

## Choices

| question | options | chosen, and why |
|---|---|---|
| How to play the last release's homes | Give the simulator a switch that turns tags off; or run the release's own host beside today's | The second. A switch would test today's device with a part left out. A script takes the simulator's place on disk once that has started, and runs one of two hosts from 7561ec7a |
| How to judge a stand-down's power | New sums in each checker; or write it into their copy of the history as a change of contract | The second. Both checkers then judge it by the rules that they have, and only the grants need a new one |
| How to judge a move, which ends later than its request | Accept either region for ever; or end its period at the first list of moves that lacks it | The second, which found a stale answer at once |
| How many trials at a time | Two cores each, so four rounds on eight cores; or 1.5 | 1.5, and three rounds. A trial was measured at about 1.3 cores |

## What it found

| line | in | what | since |
|---|---|---|---|
| 63 | `grow` | With the bridge installed, a node that was added after a split could never start. Its empty folder was left to the bridge, which refused the new field in its identity | mended at ba5b03ab |
| 40 | `grow` | A device between two shards was shown as `revoked`: 18 in one trial | [mended](../bugs/G1-wrong-answers-across-a-move.md) |
| 44 | `grow` | After a move was over, one node still gave the old region | the same |
| 41 | `grow` | `suspects` left out a suspended device while it moved | the same |
| 27, 93 | `grow` | A closed revision gained a row for each region that was added later | the same |
| 38, 44 | `grow` | The whole roster lacked a device while it moved. It was first only documented | mended at f3cb346d, but for filtered lists |
| 15 | `products` | A region changed its product and halved its share while its loads were coming back. It had no plan with a share for 18 s, until after the change's lease | mended at 9437930a |
| | setting up | The release's Go client cannot enrol with a profile that today's `init` wrote, which names no shards | an upgrade step |
| | `nodes`, `disks` | `prearm sim check` missed a command, or a hand-back, that lasted no time, and so called a true caveat false | mended |
| | a small run | It also judged a moved home's plan by its first region's product | mended at a76d6881 |

## Where the check itself was wrong

Each rule that was replaced has a forgery which it still fails.

| what it got wrong | the new rule | the forgery |
|---|---|---|
| The second checker counted a released response at its plan's watts, and went on counting it after its load was back, if a new activation had begun. It found 105.007% in `outage`, from one battery, and 105.1% in `products`, from three homes | Once released, a step counts at its setpoint, which cannot rise again | responses begin again under plans of half their size, and give as much as before |
| It gave 45 s to restore load in a fleet that had chosen 75 | It reads `slow_restore` | 55 s without that, and 85 s with it |
| Line 14 went by `fallbacks_w`. That is now the most that the homes could hold, and came to 54% of a share for 2 s after an accepted loss. The homes held 10% | While the loans are unknown, it adds up the fallbacks that the homes were given | the homes hold a quarter of the share |
| Line 14 took a region that stands down to have a share of 0. Homes of 7561ec7a keep their fallbacks for good | It goes by the share that was sold. Line 122 demands that newer homes' fallbacks fall to nothing | a quarter of what was sold; one watt in a newer home |

These were wrong guesses in the new lines, before any had passed.

- **117.** We demanded that every grant after a stand-down have no share. After a failover two homes were told their old plans again, for the rest of their leases, and got no share a second later, with the acknowledgement. That is one check-in. Two such replies in a row still fail.
- **119.** We took "with any disk" from [the journal](../pledges.md), and wiped a third node while a site was down. It waited for the site, since an empty disk takes the fleet config only from three peers, as `docs/security.md` says. The wipe now comes just before the site returns.
- **52, in `site`.** With the zone paused, and not killed, every story ended up waiting for a silent node, and no change was sent for 11 s. Operators there now pass over a node that owes 20 answers.
- **19, in `site`.** That wipe leaves no majority until the zone has caught up, which took 13 s of a 24 s lease, and 132 leases lapsed. The check now works out each lapse of that trial itself, and excuses only those from half a lease to a lease after the wipe.
- **35, in `products`.** An imported dip was followed by 12 s of calm, and a timed product makes its event last 30 s.

## A starved machine

For ten minutes the machine's host took 35% to 89% of its processor time. Four trials that ran then had homes 7 to 14 s behind, and broke 20 lines between them. They show nothing either way, and held when played again with the same seed.
It happened again to a replay of `products` and `site`, with homes 5 and 10 s behind.
One thing was learnt: a seat halts if an entry takes 1.5 s to apply, and starvation alone can do that. It goes on by itself afterwards.

## Traced later

In one `site`, on cores that were shared with other work, enrolments took 20 to 30 s each from the zone's return until 40 s after the last fault. About 1.5 a second were finished, and those that timed out were sent again.
No answer was wrong, but the last reads began too late to finish, which breaks 51. [O280](../bugs/O280-a-new-leader-waited-for-its-own-gate.md) is the likely cause.
