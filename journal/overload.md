# Overload was a cliff

**Problem.** We gave each node one core in place of four, took every device's lease away, and released the fleet.
120,000 devices took 2 s. Of 240,000, half had not finished after 12 s. Yet the cores were a third idle.

There were two causes.

1. **One thread.** On one core Go runs one thread of Go code, and a disk sync holds it until the runtime notices. With four
   threads on the same core it was 90% busy. A node now asks for four.
2. **A queue that is too good.** A door's inbox holds half a million packets, and served them in order. Once the queue is
   longer than the resend timer, each device has several copies in it; once it is ten seconds long, the device has opened a
   new request and ignores the answer. A node answered 25,000 requests a second, and 3% of 480,000 devices finished.
   A door now serves the newest first whenever its oldest is late, so a device that is answered gets its next request through too.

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

**Not tried:** dropping late packets. The last devices would then wait out their back-off at an idle door.

**What remains.** A resend goes to another door, which cannot know that it is a copy, so it is opened and logged again.
