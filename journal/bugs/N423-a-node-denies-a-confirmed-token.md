# N423: a node that lacks the newest fleet config denies a confirmed token

Open. No time yet.

- **Found by** a tester of nodes and disks.
- **Symptom.** A token that was made while a node was paused got 401 from it as it resumed, 20 times of 20. So it did all through a stall of its disk.
- **Cause,** as read. `Server.inTouch` takes knowing of a leader for having the newest config, so `authorize` gives 401 in place of 503.
- **Test.** `apiserver.TestANodeThatLacksTheNewestConfigDoesNotDenyAConfirmedToken` is expected to fail.
