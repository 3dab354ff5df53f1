# A reading of the changes that nobody else had read

The reader wrote none of these, nor the fixes. [The reading before](third-reading.md) has the earlier ones. "Sound" means that reading found nothing, unless a run is named.

## What was found

Each was shown by a test that failed, and is mended.

| change | what was wrong | mended by |
|---|---|---|
| e0e5541a, `Leeway` | **Promise 5: 113% of the contract,** and over 105% in four runs of four. A shard's share follows the schedule while the fleet group is away, but its leeway came from the unfinished change before. So a second turn had the room of a contract that was two changes old. It took responses to show it: with no dip the planner left that room unused | 3b708bd9 |
| e2d0a554, a mover's date | **Promise 10.** The fix kept only a date that lay wholly before the new shard's founding. An open one was still cut there, and so left out its own dip. Shown in the timeline alone, and not in a statement | fe8f387d |
| 82c83197, `avoid` | **Promise 9.** Six unanswered sends were taken to mean that all other gateways are silent, though two had been passed over. With the other two dead, a thief who answered only the sixth kept a home for good | 8b4de8dd |
| db3ec7e7, the promise check | It **changed a workload after a failure**. [Both the rule and the product were at fault](promise-check/rescue-and-close-dips.md#the-dips-that-were-spaced-out) | 62f51c67 |

## The rest

| commit | change | verdict |
|---|---|---|
| ffa2111c | two set-ups in `apiserver` | As strict. Each assertion stands. The test of disowning picks a home that has a share, without which its energy could not fall |
| 79dd3f39 | the tests of resends | Sound, but it promises less: three gateways in nine seconds, where it was four, and one resend in a request's life, where it was two. The first is enough since no zone has over two of a home's gateways |
| 699d20f7, 6fff1ad5 | `TestOnlyACrowdedNodeSkipsBeats` | As strict. It pins a tuning, and no promise. Two figures followed the tuning, and it gained two cases |
| dff0ab09 | two tests of the agent became one | As strict: the same steps, with the assertions of both |
| c2dc600c | H270's fix | Sound, and narrow. A change that leaves the draw even a watt from its baseline still times the lag |
| 6443aa57 | a public key by table | Sound |
| | `host/prefetch.go`, `udp/train_linux.go` | Sound. The first loads only true pointers, and a prefetch cannot fault. The second falls back for whatever was not sent |
| d483b892 | two planted bugs moved | Each still plants its fault |
| b43dc141, 64df3804 | a snapshot streams into the hash, and to and from its file | Sound. `writeState` ignores a failed write, which is safe only because the guard silences the replica before it returns |
| e757fcf1 | who lists a mover | We called it sound, **wrongly**: [the promise check](promise-check/README.md) then had a stale list from it |
| 4bafe721, 5e73b7ee, d53bda7b | N303, C290, and a safeguard that either of two tests may show | Sound. The first only delays a win |
| 70c35c19, 6174726d | the fix of that | The first missed the list that had failed. The second is sound |
| e9bb67f2 | `spread` | Sound against promise 9: no spread puts off a request that was due |
| 54ab2d77, 3fcac945, 3f24a209, 50b16309, 10734908 | BBR; a tunnel's drops; a write that meets a tick; refusals for old agents | Sound |
| 3faad771, adc9f73f | the census beside the decoding; slack in a storm | Sound. The census never touches the machine |
| 149b30bc, f268cdca | the checker lets a partial answer repeat a loan | Looser only there, where the node cannot know better. Stricter on plans, with doctored histories for both |
| 0e1006de | an outgrown response is not renewed | Sound. By reading, a swap's renewals come before that rule |
| b750695e | the kernel's clock dates a dip | Sound, unless the meter's machine was suspended: the kernel's clock counts that time, and the run's does not ([B306](bugs/B306-a-suspended-meter.md), since fixed). Not tried on processes |
| def142cb, 5ddb4261 | a swap renews the earlier product (C291, C292) | Sound. We drew 48 swaps of four products, with cuts, wrong clocks, outages, unsteady loads and no fleet group. None broke one of the ten promises. Shortfalls were not judged |
| efa73d61, 57ac8f00, bc6996cc, 8a5677c5 | C301, B301, B271's second cause, and a refund of the allowance | Sound |
| f07248ec, 30f2cbd1 | three tests follow the table of commands; 48 leave the quick run | As strict. CI runs all 48 |
| 883861bf, 1aaeee0d, 1b98d39b, 24a32279 | the promise check gained rules, and reads more surely | Sound. Lines 52 and 119 became stricter |
| 263c4b42, 0ab3587b | a timed event's length; growth schedules' deadline | Sound. The first has forgeries on both sides, and the second only adds a demand |

This reader made two changes to checks. Another found both sound. One is [65177988](promise-check/rescue-and-close-dips.md#the-dips-that-were-spaced-out).
In f4670d64 a change's lease waits for a majority that is lost in the call's first second. In `TestSlowSchedules/7100046` at b8fa7205, all nodes died 0.54 s into the call, and the checker held them to a contract that had not been recorded. It has three doctored histories.
Later, fcc54bea gave `blocks` the rule of the first.

## The protocol's page, against 7561ec7a's

The rewordings change no meaning, and nor does 93156d22. These rules did change, with the product. A device that keeps the old ones still works, as line 121 of the promise check shows.

| rule | was | is |
|---|---|---|
| 13 | own moments span 45 s | 75 s, if `hold_s` allows |
| 13, 15 | an old response keeps its end through a new activation | it counts from the later release |
| 8, and the offer | a switched load offers all or nothing | a rise of 5% is news too, and it offers nothing above 105% of its rating |
| 6 | `horizon` must be kept | it is optional |
| the baseline | the draw before the crossing | the uncommanded draw just before the response |
| a storm | the acknowledgement waits for a window | it goes at once |
| a revoked device | gets silence | is told, and stops |

## Read last

By someone who wrote none of them, and by reading only. fcc54bea demands whole shares later in `blocks`, which is as early as the documents promise them. Deferring a resent report unopened can only drop a packet that would have been deferred, or a forged one. `internal/sys/prefetch` reads only pointers that its struct has. The trial `rescue` has had no second reader.
