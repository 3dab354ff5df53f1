# Overload was a cliff

**Today** the queue forms [where copies are merged](resends.md), a gateway that is behind serves [the newest first](newest-first.md), and a request that has waited 10 s is dropped. The four threads remain.
The loads below have not been measured again since.

**Problem.** We gave each node one core in place of four, took every device's lease away, and released the fleet.
120,000 devices took 2 s. Of 240,000, half had not finished after 12 s. Yet the cores were a third idle.

There were two causes.

1. **One thread.** On one core Go runs one thread of Go code, and a disk sync holds it until the runtime notices. With four
   threads on the same core it was 90% busy. A node now asks for four.
2. **A queue that is too good.** A gateway's inbox holds half a million packets, and served them in order. Once the queue is
   longer than the resend timer, each device has several copies in it; once it is ten seconds long, the device has opened a
   new request and ignores the answer. A node answered 25,000 requests a second, and 3% of 480,000 devices finished.
   A gateway now serves the newest first whenever its oldest is late, so a device that is answered gets its next request through too.

p99 in ms, with the first fix in every row. `experiments/storms/overload.yaml`, five nodes of one core, three seeds:

| | 240,000 devices (4×) | 480,000 (8×) | storm on 4 cores |
|---|---|---|---|
| **newest first when late** | 4,736, 2,945, 3,794 | 9,696, 7,398, 9,072 | 778, 718, 769 |
| always in order | 5,497, 2,663, 4,245 | over 15,000, 13,740, 12,675 | 792, 665, 820 |
| resend at 300 ms, not 1.15 s | 4,818, 3,383, 3,902 | | as the first row: it is 300 ms there |
| starts spread over 1 s | 2,849, 2,534, 3,123 | | 1,153, 1,285, 1,146 |

So the threads removed the cliff at 4×, and the order matters only beyond. We had guessed that the queue was all of it.

**Early resends** cost 3 to 12% more CPU and little time. The timer still follows the cluster's size, which costs nothing.

**A start spread** is the best row under overload, by about a quarter, and misses the 1 s target in every ordinary storm.
We did not take it. A cluster could name a spread as it names the resend timer, only when it is small for its fleet; that is not built.

## After a reboot: where the work goes

We had blamed copies. Counters at the gateways, in one run with 480,000 devices, where 960,000 exchanges would do:

| packets | thousands |
|---|---|
| new requests, accepted | 1,598 |
| copies and overtaken requests, logged in vain | 531 |
| chatty devices' copies, merged at the gateway | 404 |

**Extra requests cost more time than copies.** A rebooted device dates its report from a reply, and passes over up to three that came more than a
second after the request *first* left. Each costs another exchange. With that rule taken out, 1,137,000 were accepted. And replies came late
needlessly: clerks that open and clerks that answer shared the core evenly, but answering costs twice as much, so up to 130,000 committed replies waited.

p99 in ms, 480,000 devices, on 20 cores of a shared Xeon whose speed wandered by a third. The scenario was cut short at 9 s after the release. Every run is shown.

| | | |
|---|---|---|
| as it was | 7,450, 8,574, over 9,000, 8,865, 8,915, 7,282 | |
| **a clerk answers before it opens, while over 4 batches of replies wait** | **6,193, 6,520, 6,125** | in turn with the first row's last three |
| the same, over 32 batches | 7,025, 7,177, 5,506 | |
| it sleeps instead, over 8 batches | 6,862, 6,664, 6,794 | |
| that, with the inbox always in order; or, over 16, in order for 1 s | 6,955; 6,834, 6,580 | no better |
| replies newest first after 300 ms; after 100 ms | 5,703, 8,911, 6,568; 6,526, 7,975 | unsteady |
| the first of those, and sleeping over 40 batches | 5,939, 6,593 | no better, for two rules |
| packets dropped after 2 s in the inbox | 7,067, 7,453 | |
| dropped after 2 s, or 1.2 s, and sleeping over 16 | 6,974, 8,230; 8,374, 7,341 | worse than sleeping alone |
| the device takes any fix; and with sleeping | 5,730; 5,597 | a report could be dated outside its event |
| the device asks again at once after a vague fix | 7,650 | |
| the device times a fix from its send to the gateway that answered; with the last row; with sleeping | 6,011; 7,215; 5,386 | see below |

**Chosen:** the second row, except at a [paced](packet-rate.md) socket, where replies are meant to queue. So it does nothing for `growth` on a slow network.
As committed, and in turn with the code before, it took 6,158 and 6,067 ms against 7,873 and 6,919. At 240,000 devices it took 2,068, 2,211 and 2,456 against 3,816, 2,225 and 2,553, which is
within the noise; at 120,000, 874 and 948 against 974 and 926. By the medians, the rate at four times the load is now 18% under the best and was 26%: too close to call, though [a quiet machine](earlier-benchmarks.md#overload) later gave 7%. It cost [an ordinary storm](storm.md#a-third-look) nothing that we could see.

**A wrong guess.** Dropping late packets spared nearly all of the 531,000, and no time: served last, they had been using an idle gateway, and the last devices now waited out their back-off.

**What remains.** A resend goes to another gateway, which cannot know that it is a copy, so it is opened and logged again. And a reply to a fresh resend still
counts as slow. Timing it from that resend spared 200,000 to 300,000 requests, but nothing seals which gateway answered, so the device could no longer be sure of its doubt. That is not built.

## A backlog of old reports

Gateways give plans no priority over old reports, so we looked for harm. The north, 30% of 60,000 devices on nodes of one core, was cut off for 16 dips and
came back just before the last release, with 16 reports a device. In the control it missed only the last dip. Each pair ran side by side. p99 of that storm's wait, in ms:

| | with the backlog | without |
|---|---|---|
| the slowest of the other regions | 459, 484, 659 | 463, 540, 637 |
| the north, until all of its reports were saved | 743, 670, 655 | 486, 530, 688 |

The others waited no longer, so we added no priority. A request carries at most eight reports, and a device has one request open. We did not try the full 64, or a slow disk.
