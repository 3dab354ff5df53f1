# Letting Go's monitor thread sleep

**Today** a node reads its clock and its peers' sockets with raw system calls, and a release lets its sleeps end 0.25 ms late. Calm takes a quarter less in a small fleet, a sixth less with 240,000 homes, and 7% less if those nodes have four cores. **The target, half, is missed.**

**Problem.** In `perf`'s profiles of calm, Go's monitor thread took 11 to 15% of a node, and its scheduler 14 to 18%. Nothing of ours took as much.

The monitor sleeps while the program is idle. An ordinary system call wakes it, and it then polls every 20 µs until the program is idle again. A timer does not do that.
[Raw calls for the sockets](calm.md#groups-against-homes) had been tried, and gained nothing. But nearly every goroutine that wakes also reads the clock, and that was an ordinary call too. Both must be raw. The log's writes and syncs can block, so they still wake it.

[A timer slack](calm.md#one-thread-and-relaxed-timers) had been taken out, because the server had to execute itself again to set it. `syscall.AllThreadsSyscall` needs no such thing, but works only in a program that links no C. A release is one, and a plain `go build` often is not.

## What each gains

These are the cores of five nodes in calm, with 81,600 homes of `storm-field` and one core a node. Four clusters ran side by side on a machine of their own, and changed cores from run to run. The variant `cheaper-nodes` has the switches for what was kept.

| | cores | |
|---|---|---|
| before | 0.62, 0.55, 0.57 | |
| raw calls | 0.50, 0.49, 0.50 | kept |
| a slack of 0.5 ms | 0.51, 0.49, 0.44 | |
| both | 0.43, 0.43, 0.43 | |
| two threads of Go, and not four | 0.61, 0.59, 0.60 | no gain |
| a profile-guided build | 0.63, 0.64, 0.60 | no gain |
| *A second sitting* | | |
| before | 0.58, 0.58, 0.62, 0.63, 0.55, 0.66 | |
| raw calls, and a slack of 0.25 ms | 0.47, 0.43, 0.44, 0.44, 0.49, 0.49 | kept |
| *All 240,000 homes* | | |
| before | 0.92, 0.88, 0.90 | |
| as kept, with [copies](copies.md) and [previews](previews.md) | 0.76, 0.84, 0.64 | |
| *`storm-kill`: four cores a node* | | |
| before; as kept | 1.78, 1.59, 1.69; 1.53, 1.55, 1.61 | |
| *A quarter of `busy`: seven nodes, and [one pair](copies.md#real-processes)* | | |
| before; as kept | 1.77; 1.53 | |

We took the smaller slack because a node [judges its own processor](slow-nodes.md) by naps that end 2 ms late, and Go's timers can use up one of those.

## What is left

With `busy`'s 100 regions and 40,000 homes, these were the parts of a node before the change: the scheduler 14%, the monitor 12%, the mesh's sockets 12%, applying 10%, the log 7%, proposing 5%, the observer 3% and news 3%. Nothing else of ours had 4%.
Half would need fewer beats, and so later readings of the reserve. That was [tried, and taken out](calm.md#what-was-taken-out-again).
