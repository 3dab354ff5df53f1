# One ordered way to change a shard

## The problem

An operator's change to a shard touches two logs. The fleet group's knows the tokens and keeps the audit, and the shard's has the roster.
At 7561ec7a four handlers each wrote to one and then the other: enrolment, suspension, a device's revocation, and the limit on fallbacks before a smaller contract.
Each gap between the two writes had been a bug (C30, O65, O91, O92, O130, S61, S63, S80), and each bug had left a guard of its own.

S63 and S80 stayed open. On nine nodes, with one cut and links of 250 ms, a stolen token's change landed after its revocation had been confirmed. S80's test failed in 10 plays of 10.

## Options

| option | result |
|---|---|
| The call names its token, and the shard's leader checks it against its own config | Built before. It fails when the call outruns the config, which is S63 and S80 |
| Every read of a roster waits until the shard has the newest config | Not built. Reading a shard would need the fleet group's quorum |
| A revocation cancels the changes that wait | Not built. A copy may already be on the wire, so it would still have to reach the shard before it was confirmed. The audit log would also list changes that never happened |
| **The fleet group's log queues each order, its leader delivers them in sequence, and the shard remembers the last** | Chosen |

## How it works

- The log checks the token and the turn, writes the audit line and queues the order, all in one entry. From then on the order happens, whatever becomes of the request or the leader.
- One order for each shard is on its way at a time. The next goes once a receipt is in the log. So only the last can arrive twice, and repeating it changes nothing.
- An order's place is its epoch, the last theft and its number. The number alone can go back after a restore, and a thief can forge a high one.
- A token stops at its revocation's entry. The answer waits for that token's orders, and for no others. If their shard is away it is a 503 that names the shard.
- A smaller contract sets no limit in the shards. It carries how many more watts of ratings may have been enrolled before its check of the fallbacks is void. The log knows that sum, and has the contract checked again if it is exceeded.

Deleted: warrants, the limit in the shard's log, the lapsing of a config's version, the enrolments' doubt and turn, the names held in the leader's memory, and a turn for each device. Five calls to a shard became one.

## A change with no turn (O17)

A late request and a wanted one can have the same bytes, so no node can tell them apart ([the proof](bugs/O17-given-up-change-lands-later.md)). The node used to stand in for a caller that sent no `Prearm-Turn`, which left the bug open.
Such a change now gets 428. Refusing every change with no turn was the draft. Those with no opposite, such as an enrolment or a device's revocation, are spared, since a late copy undoes nothing.
This breaks scripts of 7561ec7a that send no turn. No cure spares them.

## What each part gains and costs

| | gain | cost |
|---|---|---|
| the queue | a change that is audited takes effect, through a change of leader too | one more entry in the fleet group's log for each order. Applicants pass through that log, and up to about 6 MB of them may wait in its state |
| the revocation waits | the tests of S63 and S80 pass with only their marks taken off | a 503 while a shard with that token's order is away, though the token is already dead |
| room in place of a limit | enrolments do not wait up to 5 s after a refused contract. Of 150 made while three were refused and one was set, none took over 1 s of virtual time | a contract that leaves no room is checked again after each enrolment that races it |
| the 428 | ends O17 | one more round trip for a script |

On five real nodes that shared four busy cores with the client, 240,000 devices were enrolled in 13 s, though the fleet group's leader was killed 8 s in. Each of the 24 batches was audited as begun once.
That was one run, and the old way was not timed beside it.

## Wrong guesses

- The review expected this to save 500 lines. Without tests, the commit adds 834 and deletes 723. The fence and the names of changes had to stay, since they order a caller against the fleet group, and not that group against a shard.
- The test of an order that outlasts its leader stopped that leader for good, and restarted three of the shard's seats. The shard then rightly waited, since the leader had one of its other two. The test now starts the leader again.
- One test demanded a 503 for a resumption that is repeated after 2,100 other changes, because its turn was forgotten. The history knows that it was done, so it gets 204, and still lifts nothing.
- Two tests held an enrolment up with a refused contract, which holds nothing up any more. They use a cut link, and assert the same. The tests of the deleted limit went with it, and `TestEnrolmentsAndSmallerContractsDoNotShutEachOtherOut` has their case on a whole cluster.
