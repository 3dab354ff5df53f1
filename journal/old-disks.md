# Old disks, blank disks and forged numbers

**Today.** A report is known by its number and a random nonce of the boot that filed it. A shard remembers the last eight runs of
reports that it has stored for a device, stores whatever is in none of them, and calls saved only the reports of the request that it
answers. A device whose request number has been used is told which boot count to go on with. Boot counts and versions have a limit that
rises by one a second. A device keeps 1,024 unsaved reports, and the newest keep the shape of their power, up to 12,288 points in all.

**Problem.** A shard kept one number for a device's reports, the highest, and answered "saved up to here". A card put back from an image
counts from where it was, so ten new reports of ten were thrown away and confirmed. One forged number did the same for ever. The old card's
requests were ignored too, until its owner had pulled the plug often enough. The device cannot notice any of this: to it, every boot is alike.

## What tells two reports apart

These were weighed on paper. Only the last was built, since each of the others has a case in which it is wrong.

| option | fails when |
|---|---|
| Start a blank card's counts from the wall clock, as we did | the card is old and not blank, or the clock is wrong |
| Number a report only once the shard has said where to go on | the image holds a report with no number yet, which was saved since: it is saved again |
| A random tag in each report, and the shard keeps the last | the same image: its reports are not the last. Readers could skip copies, but a copy may be dated into another event |
| Keep every saved report's identity in the shard | never, but the snapshot grows for ever |
| **A nonce for each boot, and runs of numbers** | the image is older than eight boots that filed reports, *and* holds unsaved ones |

Within a boot numbers are consecutive and sent in order, so "nonce N, 5 to 9" is exact. A run grows only by the next number, so a forged
2⁵³ starts a run of its own and hides nothing. When a shard cannot tell, it stores: a copy costs bytes, and a statement skips it, while a
false "saved" loses data. The price is 4 bytes in each report.

The reply to a boot's first request also says how many reports are saved, and the device numbers on from there. Nothing depends on that.
It keeps numbers unique for people who read them.

## Request numbers

An old card can send the very number that the shard saw last, and would get that request's reply again: an old plan, and "saved". So a
boot's requests carry its nonce until one is served, and a gateway reuses a reply only for the same bytes. That costs a storm nothing.

Only a request with a nonce is told that it is stale. Most stale requests are late copies, which nobody waits for, and answering them
would add packets to a storm. A device that is shut out in mid-boot, by a thief with its keys, adds the nonce when its request times out
after 10 s. The answer is smaller than the request, and a gateway that knows the newest number gives it without the shard.

**A limit that moves.** Any fixed limit can be reached by a forger, and leaves no number above it. A limit on each jump can be reached by
many jumps. A limit of 2²⁴ plus the shard's running time in seconds needs no state, and there is always a free number a second later.
A version beyond it is still answered with the next one, so a device whose own version is wrongly high goes on, but the shard does not
count on from it, so the true device is not asked for a leap that its envelope forbids.

**What is left.** If a cluster is restored from a backup *and* a device's disk goes back before it has checked in, neither knows the
versions in between, and the device is granted numbers that it once held. They are new plans under new leases, so nothing old is acted on.

## Months off line

The backlog was 64 reports, ten weeks of events. Almost all of a report's bytes are its power, and settlement pays by energy. So older
reports keep one point, a step with the same energy, and all of their dating. The flash ring doubled to 512 kB, since a value may take a
quarter of it. 
Three years of events fill it, or 20 minutes of a flapping sensor. The 1,025th report used to push out the one with the least energy, and only the home's own page counted that.
An activation that began with the backlog full also had no checkpoints. Now room is made at the crossing, by **merging**: the least report is added to one that
holds a count, the sums of time and energy, and a time that they all came after. The cluster saves it, lists it as a stray, and says `unplaced` wherever it may lie.
We do not add a false trip to its neighbour, which would be smaller still: that would spoil the length by which a real report is placed.
The oldest 50 or so are never merged, since the cluster may have them already.

`virtual.TestAFullBacklogIsMergedSavedAndSettled` cuts six homes off through 1,080 dips, and the checker judges the merges. Merging itself was right at once, but the first such run found two other faults.
In an event of more than 16 dips the first report was scored 0.4 s late, because that event's span of crossings lacked its margin. And the oldest reports had lost their shape, since a backlog kept only 8,192 points.
It also showed that a drifted date was not [aligned with its dip](placement.md#what-settlement-does).
