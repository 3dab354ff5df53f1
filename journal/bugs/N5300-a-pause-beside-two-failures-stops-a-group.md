# N5300: a pause beside two failures stops a group, where a crash does not

- **Status.** Open. It costs the reserve, and never an answer. It came with [the fix of R4010](../one-run-votes.md#an-old-memory).
- **Found by** a tester of that fix, on five real nodes.
- **Steps.** Node a is down. Node c is paused for 3 s, and node b dies meanwhile. No group then has a leader, though c, d and e are sound, and 0 W is armed once the leases end.
  The last release has leaders again in 0.3 s. So has this one in 1.3 s, if c is killed and started in place of the pause.
- **Promise.** Lines 52 and 18: with any two of five nodes down the cluster goes on, and only a restart may make it wait.
- **Cause.** A replica whose clock has leapt drops its note, and needs three peers or its pledge (`reviewLapse`). It pledges only once two peers are silent, and it was paused before the second fell silent.
  So one failure during the pause is enough, if another node is down already. A restart of c no longer helps, since the note is gone.
- **Proposed fix.** The three cannot tell this from a snapshot of c that is resumed with its clock moved on, so one of the two must give.
  A leap alone could need no census where the kernel shows that the machine ran on, and only the process stood still. That would mend a stalled process, and leave a paused virtual machine waiting. We have not tried it.
- **Way out.** `prearm cluster decide --stopped a,b`, after which the groups led in 1.6 s. `prearm status` names the two.
- **Test.** `multiraft.TestAPauseIsAsSafeAsACrash`, which is marked as known to fail.
