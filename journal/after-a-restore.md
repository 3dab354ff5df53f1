# Re-arming after a restore

## The problem

After an outage of 125 s, 100,000 homes were 97% armed in 9 s. After the same outage and a restore they took 135 s, since no share rises until every forgotten plan must have ended.
[That wait](forgotten-time.md) had since become the envelope's lease: 4 minutes for a new fleet, and an hour for one of the first release.

## Why hearing the homes cannot end it

We meant to count each unheard home at its rating, as after a theft, and to raise shares as homes were heard. That bounds the homes on the roster.
But homes that were enrolled after the backup hold plans too. They are on no roster, cannot make a handshake, and may hold any part of the contract.

Two worlds then give the new cluster the same inputs. In one, the old cluster stopped ten minutes ago. In the other, the homes that it knows were cut off ten minutes ago, their watts were handed to newer homes, and it stopped a second ago.
Raising any share is right in the first and breaks promise 5 in the second. `TestARestoreAllowsForLongLeasesOfHomesThatTheBackupNeverKnew` has such homes.

## Options

| option | result |
|---|---|
| raise shares as homes are heard | Not safe, as above |
| count the wait from when `restore` was run | Not built. It compares two machines' wall clocks, and gains only the time to copy the folders |
| `--longest-lease` on `restore` and `recover` | What we had. It could not count the outage, did not serve an accepted loss, and came too late for whoever first saw the wait in `status` |
| **`prearm cluster plans-end DURATION`, on the running cluster** | Chosen. Only the operator knows which world it is. The word is audited, and names its epoch, so it cannot shorten the wait after a later loss |

A shard still waits for evidence of calm, since a forgotten response may be running, and no shard rises until all have relearned.

## What it gains

In virtual time, 300 homes with a lease of 120 s and an envelope of an hour had no cluster for 125 s.

| | 97% armed, after the nodes start |
|---|---|
| a plain outage | 1.8 s |
| a restore | an hour, by the rule |
| a restore, and `plans-end 0s` | 19.8 s |

We took that for one check-in period, which was wrong. Traced, 15 s of it is the wait for evidence of calm: a forgotten plan may have begun a response just before it ended, and the shard has heard nothing of the grid meanwhile.
Only the last 5 s were spent waiting for homes to check in. While a short shard relearns, its spare homes now check in three times as often, as in a hand-over. That took the whole from 20.2 s to 16.6.
It costs up to three times the check-ins of calm, while the fleet is short anyway. It was not measured at 100,000 homes, where the handshakes add some seconds.

**The default stays the envelope's lease.** We looked again for something that the cluster could know without the operator. The last reply that each home has heard dates the old cluster's end only for the homes on the roster, which is the gap above.
The old cluster could keep what it grants to homes that are in no backup under 5%. But any older backup may be the one that is restored, and a fleet that never makes one could not grow.

## A share that rose too soon

A battery had been released, and was still giving 1,341 W on a plan of 671 W. A learning shard raised its plan to 1,341 W, since the response already took that room.
The plan would outlast the response, and the room may be another region's. A learning shard now grants no more than the home holds, whether or not it has been released.
