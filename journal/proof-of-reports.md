# Proving reports without a signature check for each

## The problem

Every node has every traffic key, so a stolen one could file reports in any home's name ([S13](bugs/S13-what-a-stolen-node-leaves.md)). The first fix had homes sign, and the leader check.
That tripled the wait, from 1.0 to 3.3 s, and took a report's node CPU from 50 to 175 µs. It could starve a leader ([N60](bugs/N60-signatures-collapse-a-starved-leader.md)). And a stolen leader simply left the check out.

The budget is 40 µs a report over all five replicas, with whatever is put off. The rest of the path needs about 30. One core of a busy Xeon takes this long (`go test ./protocol/handshake -bench Proof`):

| | µs |
|---|---|
| check one signature | 60 |
| one X25519 | 50 to 79 |
| sign, from the key alone | 46 |
| a SHA-256 tag over a report | 0.24 |

So proof may cost about 40 hashes a report, or a sixth of one signature check, across the whole cluster.

## The options

| | node µs a report | why not |
|---|---|---|
| the leader checks each signature | 60 | too slow, and it binds no stolen leader |
| every replica checks later, from an inbox | about 400, measured | work piles up: 126,842 of a million homes were unfinished after the seventh dip. It drops reports that it called saved |
| signatures checked in batches | 37 for each node that checks, measured | still too slow |
| tags in the storm, and one signature over a running hash in calm | 60 for each node that checks, divided by the dips that it covers | built and measured: see below |
| one-time hash signatures, under a root signed in calm | 35, reckoned | 96 bits at 2 a chain take 576 bytes and 72 hashes, on each of five replicas. A home with an old disk would use a key twice |
| a chained key, disclosed after "saved" | 3, reckoned | a thief's false "saved" draws the key out, unless two nodes sign that word. A home that loses power first is unpaid. Old disks repeat keys |
| a signature that is quick to check (Rabin) | 5, reckoned | every home needs a second key, and about a millisecond to sign. No simulator could play a million |
| each replica checks its own tag as it applies | 2, reckoned | a home can make a tag good for one replica and bad for another, and their states then differ |
| tags checked by three seats, with nothing in the log | 68 for the whole path, measured | the leader can ignore them |
| **tags checked by two seats, which sign for the whole entry** | **about 4.5, measured** | chosen |

A tag is cheap but convinces only one node. A signature convinces all, but is dear. The chosen design turns the first into the second once for thousands of reports: the public key is spread over the *homes* of one beat, and not over the *dips* of one home.
That is why nothing has to wait, and why it costs the same for one dip as for a hundred.

## The design

[The architecture](../docs/architecture.md#proving-reports) has the steps, and [the protocol](../docs/protocol.md#proving-reports) the bytes. The reasons for its details:

- **The home still signs.** The signature is read only when a tag is missing or wrong: from a device of the first release, after a reboot, or when seats have moved. So no such case needs another round trip, and a new device works with an old cluster.
  Its nonce is made in calm, which leaves a hash and a multiplication for the storm. It costs 66 bytes on the way to the leader. Neither it nor the tags enter the log.
- **Pair keys are agreed, not sent.** Both sides have the other's public key already. So there is no message to lose, and no state to replicate, back up, restore or hand to another shard. An old disk changes nothing, and nor does a rotation of the traffic secrets.
  A stored key is taken only beside the public key that it was made from, so none can go stale.
- **Homes are told their seats.** With more than five nodes, a shard's gateways are not its seats. It costs 7 bytes in each reply in calm.
- **The shard keeps the directory's keys.** Replicas must agree on whose vouchers count, so a leader logs each newer directory. Each replica checks it against its own copy of the authority's key. Trusting the first that was logged would let a thief who led a new shard own it for good.
- **The leader asks one seat, in its own zone if it can.** That adds one round trip to an entry with reports. Letting the gateway vouch would save that for most reports, but not for those whose gateway leads, and they would set the p99.
- **One signature serves a round.** A node signs the findings of up to 32 shards at once, and remembers which signatures it has checked.

## Threats

| who | tries | what happens |
|---|---|---|
| a stolen gateway, or a copy of any node's identity | forges a request, with the one tag that it can make | At most one node vouches. The request is served without its report, which changes no stub, quota or date, so it displaces nothing ([S50](bugs/S50-home-signs-a-saved-report-for-another-dip.md)) |
| a stolen leader | logs it with no voucher, its own twice, one in another's name, one for another batch, or one with more marks | No replica files it |
| | shows a seat one request's signature beside another's body | The seat compares them |
| | logs its own directory, or an old one that lists a retired identity | Replicas take only the authority's, and only a newer one |
| | logs a true batch again | Its requests are stale, or its reports are copies |
| | says "saved", and logs nothing | The home sends its receipts again when it hears of the theft |
| a stolen seat | is silent, answers nonsense, or denies true reports | The leader asks the next, at once or after 150 ms, and for 10 s asks that seat last |
| any stolen node | names wrong seats to a home | Its tags are useless, and its signature is checked |
| | guesses another node's tag | One chance in 2⁶⁴ for each request that it sends there. It cannot try off line |
| a home | makes tags that seats disagree on | Replicas go only by the vouchers in the log, so they agree. The signature settles the dispute, so the shard waits for no seat that is down |
| | enrols a key of low order | No tag is good under it |
| bad luck | a home loses power or its line just after "saved" | It is paid: the proof came first |

**A report that cannot be proved is never called saved.** So there is no list of saved but unpaid reports, and settlement waits for nothing. The home keeps such a report, and is asked back in 2 to 4 s.

Not defended: two stolen nodes together. A stolen leader can also still lie in its answers, so statements must be settled again once it is replaced. And it can log an order that enrols devices of its own. Vouchers could cover orders and extracts too, which has not been built.
An agent that is cloned while it runs would sign twice with one nonce, and so give its key to the nodes that saw both.

## Measured

240,000 homes, five nodes, on 32 cores of a shared host, with `experiments/row` and fresh seeds. The two builds ran in turn. They differ only by this change.

| | fbe7cbb9, signatures | d4ab716b, vouchers |
|---|---|---|
| `storm-kill`, 4 cores a node: p99 wait, s | 5.65, 4.21, 4.41 | 1.60, 1.82, 0.98 |
| its node µs a home, in the first 5 s | 216, 200, 201 | 83, 86, 64 |
| `storm-field`, 1 core a node: p99 wait, s | over 8, in all three | 3.83, 3.45, 3.45 |
| its homes not done after 8 s | 47,648, 16,255, 35,545 | 19, 10, 10 |

The host took time from all but the last run on the right, which is the best.
**Three of the six runs on the right broke the energy promise,** so their waits do not count. In the one whose message was kept, a battery had filled between its last reading and its command, and its report still gave a baseline of charging.
The device now gives 0 W then (`TestABatteryThatFilledSinceItWasReadReportsNoBaselineOfCharging`). Why no run on the left showed it is not known. Those on the right take longer to arm, which may let batteries fill.

In profiles of two of `busy`'s storms, with a million homes on separate machines, the nodes used 121 s. Leaders' proving took 4.1 s, the other seats' 4.1 s, and all replicas' checks of vouchers 0.8 s. No device's signature appears in them.
That is 7% of the CPU, or 4.5 µs for each of the two million reports. It is a lower bound, since the storms outlasted the 5 s profiles.
Almost half was taking batches apart, twice. And the whole batch went to the second seat, with 118 bytes of proof for each report, on a link that was the limit. It is now taken apart once, and goes compressed, with one tag of 8 bytes.

## What it costs elsewhere

- **Pair keys.** Each seat takes one X25519 for each home, when it is enrolled and whenever the node starts: 250 µs a home in all, or 36 s of a core for each of `busy`'s nodes. None of it is in the figures above.
  Over a month of 20 dips a day that is 0.4 µs a report. But it was two thirds of the nodes' CPU while 240,000 homes were enrolled, and a simulated run of that size takes about 12 s longer to start.
  A storm just after a start pays for the missing keys as it would have for signatures. They took 48 bytes a home, and a map's slack. [All of that has since been changed](pair-keys.md).
- **Devices with no tags** have each signature checked twice, where it was once. Nothing less binds a leader.

## Attacked

A second reader tried these, by reading, and none got a forgery filed in a home's own shard: one signature under two nodes' names, a finding of another shard or batch, a verdict that is remembered for another key,
a body that reads differently to a seat and to a replica, fields outside the reports that could change a stored one, and an order that gives an enrolled home another key.
A saved report stays saved through `recover` and a restore, which keep the authority's key, and whose directory is newer than any shard's.

**One way round was found, through a move.** A stolen leader could have its shard adopt another shard's home, under the thief's key. Honest seats then vouched for its reports, and settlement gathered them into the true home's record.
Settlement [believes a shard about a moved home](moves.md) only with its route, its first key and its release.

Pair keys on disk held too: a slot is sealed by the node's own key, and a key is taken only beside the public key that the roster has at its position.

## Wrong guesses

- That a faster X25519 was to be had. CIRCL's took 47 and 63 µs, the standard library's 49 and 51, and Edwards arithmetic 50 and 52.
- That a fixed millisecond would gather a round's findings under one signature. With `busy` at a twentieth, on a crowded machine, checking vouchers was still 6.5% of a storm's CPU. A signature now stays open until findings stop coming, for 5 ms at most.
