# Endorsing replies

**This is not in the product.** It is the variant [`endorsements`](../experiments/variants/endorsements.patch), with its tests and documents. A tester found that it [locked honest homes out](bugs/H1161-a-home-that-backed-off-never-signs.md), which the patch mends.
But `TestALongStormEndsThoughItsLinksAreFewerAndSlower` still fails with it in one order of eight: its p99 is 47 to 60.4 s against a limit of 60, where the product takes 39 to 43. That must be mended first.
With it, and other fixes of the same days, `storm-kill` at 240,000 homes had a p99 of 1.61, 1.30 and 1.25 s, in turn with 1.07, 1.04 and 0.97 at 1b2866d4. A home uses 1.49 MB a day, of the 1.5 allowed.

## The problem

Every node has every traffic key. So one stolen node could give homes any plan, call their reports saved, and tell them any time ([S13](bugs/S13-what-a-stolen-node-leaves.md)).
One forged request for each home made the true gateways ignore it, and the fleet then gave 222% of its contract, or nothing.

## The design

The patch's part of the architecture has the steps, and its protocol the bytes. The reasons for its details:

- **Two tags in one reply.** `second-opinion` asked two gateways, which cost a round trip and could not tell them apart. The pair keys were there already.
- **Each seat tags what its own replica answered.** It takes nothing from the caller but an entry's place, so any peer may ask, and "saved" means that an honest replica has filed the report.
- **Any two nodes of the directory count.** An honest node tags only for shards that it holds, so a home needs no trusted list of seats.
- **Requests are proved too.** Otherwise a thief forges numbers that shut homes out, or offers of nothing, and the honest seats endorse the result. Only the leader checks, since a stolen leader has easier ways.
- **`restart` is endorsed.** A thief that could choose a home's boot count could collect a true request with a high number, and hand it in later, when it is no longer true.
- **A home is guarded for a lease,** and not for good, so that a released agent can be put back. Even a stale request guards it, or a thief could keep ahead of its numbers.
- **A home insists from its first endorsed reply.** No message takes that back, but a directory with all new keys: a restore may bring back an earlier release.
  Released agents read the directory strictly, so it can have no new field. A field in the credential would reach only new homes.
- **`trusting`** lets a home that does not insist yet be told to restart with no nonce. Otherwise a thief that came first would keep it, since it answers every request.

## What failed

| first try | what happened | in its place |
|---|---|---|
| the 52 bytes of a report's tags on every request | 1.58 MB a day, where `TestADeviceUsesLittleData` allows 1.5 | five bytes for each seat |
| an empty append to tell the follower of the commit, and then the call | `TestALongStormEndsThoughItsLinksAreFewerAndSlower` failed, with a p99 of 90 s and two lapsed leases | the call itself tells it |
| a third seat for every entry with a repeated request, in case a tag was false | On full links most entries have one. That test's p99 was 55 to 62 s, and one order of four failed | only once a home says `doubting` |
| a signature from each request's third attempt | A home that had backed off made only two, and [was locked out](bugs/H1161-a-home-that-backed-off-never-signs.md) once a new node led its shard | from the third unanswered send |
| the guard at the end of each contact in a snapshot | Format 2 shares that decoder, and `scripts/upgrade` could not commit. No unit test saw it | behind a flag |

The new timing also showed [B1060](bugs/B1060-paid-reports-listed-as-strays.md), and a fault of the checker. In `TestSeatsMoveThroughFaults/grow-11` an old disk brought back a checkpoint that had counted
40 mJ ahead of its finished report. The shard rightly kept the report, and the checker demanded the checkpoint.

## What it costs

| | before | after |
|---|---|---|
| a device's data, MB a day | 1.21 | 1.49, where 1.5 is allowed |
| 48,000 homes, real processes on four cores of a very busy machine, in turn: the wait's p99, s | 0.90, 1.27, 1.35 | 1.36, 1.83, 1.27 |
| its node µs a home | 117, 115, 136 | 130, 152, 117 |
| the long storm on full links, in virtual time: p99, s, by order | 39 to 46 | 50 to 55, where 60 is allowed |

**That storm's test now fails under about one order in eight.** Over eight orders its p99 was 47 to 60.0 s before H1161's fix, and 47 to 60.4 s with it. One order of each was over the minute.

Each entry with a proved request takes one more call between nodes, and two replicas in five apply it at once, where one did. A gateway keeps 40 bytes more for each home, and a replica 8.
A home signs its first request of each boot, and its leader checks that. It was not timed at full size.

A released agent that is put back in place of a newer one waits for up to a lease. A seat that gives false tags costs each home of its shards one request, of up to 10 s.

## What is left

- **A thief that lies inside Raft.** Followers endorse what follows from the log, and the leader writes the share, the time and the loans there. They could check each against what they know themselves. That was not built, since it would not be enough:
  a leader can tell different followers different logs, and each, with the thief's own tag, can then hand out the whole share. Three seats must be able to serve while two are down. So if the honest four are cut into pairs,
  each pair and the thief look like such a three, whatever the protocol. Only a quorum of four would prevent that, and a lost zone would then stop the shard.
- **Made-up loans.** A shard believes any node's news of another. `apiserver.TestAStolenNodesNewsRaisesNoShare` reaches 127% of the contract, and the bound is the cover. News of calm comes the same way, which was not played.
  Summaries would need two seats' signatures. That was not tried.
- **A home that has been silent for a lease** can be impersonated as before, and its forged offer can take a share.
- **False seats.** With six nodes or more, a thief can [cost a home two sends](bugs/S1160-false-seats-shut-homes-out.md).
- **A flood** of five forged requests a second, for each home at each gateway, uses up its allowance. It then goes to its fallback. That is by reading.
- **Credulous homes.** Nothing in the cluster can protect a released agent. A newer one with a blank disk is credulous until it first reaches an honest gateway, which rule 9 makes it try within twice `silence_s`.
  The operator is not shown how many there are.
