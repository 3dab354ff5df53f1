# What a stolen node can tell the operator, and the other nodes

**Today** the authority signs only what follows from its last directory and the operator's command. A second node confirms each credential. Forged requests raise an alarm, and no flood stops keys from being renewed.
[The envelope](envelope.md) has what a stolen node can tell a home, and [security](../docs/security.md) what remains.

## The directory

**Problem.** A stolen node that answered first to `cluster add`, `remove` or `replace` could say that it was the only node left. The authority signed that, and a home that took the list never tried another address.

| option | verdict |
|---|---|
| Believe the members that a majority reports | Not enough. A stolen node that leads the fleet group can commit any topology, and the majority then reports it. |
| Keep the last list in a file beside `authority.json` | The authority is copied to safes, and an old copy would sign an old list. |
| Put the names and the highest id in the directory itself | Chosen. The signed list is then all that the authority needs, and any node can hand it over. |

A majority is still needed, for three things: that no newer directory exists, that the change was made before it is signed, and that the new directory is held.
The nodes are asked in turn, so the thief cannot hold a command up either. With the thief first in line, `add` took 10 s longer and signed the right list.
The cost is that a majority of the listed nodes must run, so five cannot be added to five without starting some.

## Credentials

A stolen node could change a new credential's id, fallback, sustain time and serial. The id and the serial can be worked out off line. The fallback cannot: it depends on what the shard had left to hand out.
Bounds would have let "no fallback" through, since that is right for most heaters. So a second node reads the fallbacks from the shards, and the client compares.
A test edits every field that reflection finds, and so fails if one is added and not checked.

## Forged requests

One request in a home's name, with a high number, makes the true gateways refuse the home's own as old. The home then ends up at the thief.

| sign | verdict |
|---|---|
| Many homes' requests are refused as old | Anyone who records and replays traffic could raise the alarm, and so could a slow network. |
| A boot count jumps far | The thief need only add one, which looks like a power cut. |
| After a leap in its numbers, a home goes on counting from before it, in the same boot | Chosen. No replay, reboot or old disk shows that. |

The gateway watches, and not the shard, because it sees the sender's address, and because a thief who writes to every gateway keeps the true requests from ever reaching the shard.
**What failed:** the alarm first came back after the node was replaced, as other gateways met old forgeries for the first time. A leap now counts only if the home was answered since the secrets were last destroyed.
It also went off after an outage, when requests that had queued were refused behind their homes' later ones. So a request that has waited proves nothing, and a number may rise by one a second.
A thief who forges requests for under 2% of the homes, or who raises each number by only a little, raises no alarm.

### One home at several gateways

A liar can make itself look impersonated at every gateway, and their counts were added. In [a trial](trying-fcr-n.md), about seven liars among 600 homes raised the alarm, as "at least 30 homes".

| Option | Verdict |
|---|---|
| Take the largest count | It is a true lower bound, but a thief's victims are spread over the gateways. With five, the alarm could need 10% of the homes. A gateway remembers 16,384, so a fleet of a million would never get it. |
| Each gateway names all its homes | It is exact, but adds about 300 kB to each node's status, in the middle of a theft. |
| Each names its 256 lowest ids | Chosen. Up to that many it is exact. Beyond, each name stands for an equal part of its gateway's count, and the alarm goes by that estimate. The figure that is shown stays a lower bound. |

Liars who are really 2% of the homes, and three at least, still raise the alarm. Nothing tells them from a thief's victims.

## Floods

A gateway asked homes to renew their keys only if there was no storm and its queue of hellos was short. Anyone could hold either condition false for ever.
Now a storm puts renewals off for 40 s at most ([at first a minute](bugs/N1670-a-false-storm-left-few-tries-for-a-new-key.md)), and a home that was asked has a queue of its own. We did not try to tell a true storm from a false one by counting homes: that needs a threshold, and the bound does not.

| hellos a second, at a node with one core | homes told to renew, of 120: before | after | of their hellos, answered: before | after |
|---|---|---|---|---|
| 0 | 120 | 120 | 120 | 120 |
| 5,000 | 0 | 120 | 109 | 120 |
| 30,000 | 0 | 120 | 8 | 120 |
