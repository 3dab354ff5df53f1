# A batch goes once to the seat that vouches

**Today** the append to a seat that has vouched for a batch only names it. That spares a ninth of a storm's bytes between nodes. No wait is shown to be shorter.

**Problem.** A leader sends a batch of reports to one other seat to be [proved](proof-of-reports.md), and then sends it again inside the entry. On separate machines [packets are what nodes are short of](where-the-time-goes.md), and a fifth of them pass between nodes.

## The design

The batch is compressed once, as a [*part*](../internal/cluster/packing/part.go), and both the question and the entry end with those bytes. The seat keeps them as a [*preview*](../internal/cluster/multiraft/preview.go).
The append names the preview by its SHA-256, and the seat completes the entry before its log sees it. So all five logs have the same bytes. A seat that lacks the preview is sent the whole entry, after the next roll call or with the next entry.

| option | |
|---|---|
| One table for the process, by a 64-bit hash, as in the first trial | Homes choose those bytes, and the table could hold 2,048 batches |
| A random name for each batch | It must travel in the question and the entry. A hash needs no trust, and costs under 0.1 µs a home by arithmetic |
| One preview for each replica | The other seats may commit an entry, and the next be shown, before the append comes. So a replica keeps four |
| Coding the log by fields | Not built. It was measured at 25% under S2, for 0.8 µs at each of five replicas. By arithmetic a byte costs separate machines 16 ns, so its 90 bytes are worth less than that |

## What it gains

These are bytes between nodes for each home, in the 3 s from a release: 20,000 homes on five nodes in virtual time, which sent 2.42 packets each. They are from `TestTrafficAsTheClusterGrows`, with its sizes and its name for the mesh's protocol changed, and one run each.

| before | previews | [copies left out](copies.md) | both |
|---|---|---|---|
| 593 | 528 | 545 | 485 |

With real processes on one machine, a report took 95, 94 and 142 µs, against 127, 100 and 97. Those runs [differ by their resends](copies.md#real-processes), so they show nothing. It has not run on separate machines.
