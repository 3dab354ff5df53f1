# What a server can do to a home

**Today.** A device refuses any grant outside the envelope in its credential, bounds every timer that a reply sets, and lets no gateway keep it to itself.
When it learns that a node was stolen, it starts afresh, and sends its last reports again.

**The problem.** One reply gave a 5 kW device a plan of 1 MW for 49 days, the highest version and keys of its own, and all of it outlasted a reboot and a new credential.
We went through each field of a reply, and asked what its worst value would leave behind once the thief was gone.

| field | the worst | the bound |
|---|---|---|
| watts, threshold, lease, sustain | | The grant is refused. Cutting it down would be kinder, but the cluster counts on what is acknowledged. |
| a tiny lease | every request is given up before its reply can come | a request lives 1.25 s at least |
| `next`, `resend` | 49 days of silence | the envelope's silence; 7 s |
| version | the last one, so that no grant is ever newer | see below |
| `saved` | the report is dropped | the last 42 are kept on flash, and sent again after a theft |
| `time` | the last that can be encoded, so that every later request is malformed and the state cannot be read | see below |
| sustain, restore slot | the whole fleet lets go in one second | [the home's own moments](restoring.md#a-thief-who-wants-the-fleet-to-let-go-at-once) |
| `gateways` | only the thief's | five different signed nodes |
| good answers, for ever | the home never hears the true cluster | see below |

**Versions.** A device with a blank disk must jump by years of versions, so the bound on one jump is large: 2³². But a bound on each jump lets a quick thief reach 2⁵³ in two million round trips,
which is a few hours. So the bound is on the total since the boot, and grows by one every microsecond, which always leaves the true cluster some.

**The time.** Our list of fields left it out, and one reply then shut 173 homes of 200 out for good. So the claim is now a property, and is fuzzed against a real shard: after any replies, dips and reboots,
the home is armed and its reports saved within two leases. A device ignores a time in the upper half of the range, and stops counting back at the first. It does not ignore an early time, since a node with no battery in its clock gives one honestly.
45,000 runs found nothing more in the Go device. The JavaScript one also lacked bounds on the era, the report number and the boot count.

**Leaving a gateway.** One renewal in four used to go to a gateway drawn afresh. That leaves 7% of a thief's homes with it after two leases, and all of them if it never lets a request be a plain renewal.
Now a device moves on once a gateway has had it for the envelope's silence, a third of the lease; any other request moves after twice that, which never happens in an honest storm.
The first try at this went through all the other gateways before going back. With four of a home's five gateways dead, and leases of 12 s, the reported reserve fell to 28%
(`virtual.TestTwoDeadMachinesAreReplacedInAStorm`), and the gateway after a dead one got 216 homes for the others' 101 to 156. Now it tries one, goes back, and tries another next time.

**What the drill found.** `virtual.TestAStolenNodeIsShutOutWithNoHomeTouched` failed in 10 runs of 48, each time with one home of 200 still unarmed after two leases. The thief had set its `resend` to 7 s and used up its
request numbers, so two sends went by before it thought to send its nonce. Each value was within its bound; we had not added them up. The word of a theft now resets both, and 32 runs of 32 pass.
The drill also fails without the move to another gateway, without the discarding of the secrets, and (200 records missing) without the remembered reports.

On real nodes, with 1,000 homes and 1% loss, the last home came back 12.9 to 18.4 s after the last step (six runs; the limit is 24 s). The thief's `resend` also timed the try at
another gateway, so one lost packet cost 7 s. That wait is now at most a quarter of the silence: 10.9 to 16.7 s (five runs).

**Receipts.** At first the remembered reports were only in memory, as we thought that writing them with each renewal would wear the flash. But a write costs a 4,096-byte page however little
it holds, so 42 reports fit for nothing, if the older ones keep only their mean power. The theft's number is stored in the same write that makes them unsaved again, so no loss of power can
come between the two. The drill now reboots half of the homes before they hear of the theft.

**Left as it is.** A thief's plan is not dropped at the word of a theft:
the device cannot tell it from a true one, which the cluster is counting on.
