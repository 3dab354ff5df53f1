# Calls go round a broken link

**Today** a connection that cannot be made directly is made through a third node, which only copies bytes ([detour.go](../internal/cluster/mesh/detour.go)).

**Problem.** Leaders are called directly. With one link broken they could move away from it, but with three of ten they stayed apart or kept moving ([N31](bugs/N31-every-node-has-lost-a-link.md)).
Even where they gathered, a node at the end of a broken link could not serve the operator.

| option | |
|---|---|
| Better rules for where leaders gather | Three were tried in a model. Each left some sets of links unsolved, and none helps a node that does not lead |
| A third node forwards each call | Not built. It would have to be believed about who asked, so one stolen node could speak as any other, in Raft too |
| **The whole TLS connection goes through a third node** | Chosen. Pings, calls, cancelling and the sign that a peer has died all work unchanged, and nothing above the mesh knows |

Each ping lists the peers that its sender does not reach directly, which in calm is none. So nobody tries a detour to a node that is dead.
A link on a detour dials directly every 2 s, and changes back between two calls.

**Measured,** in virtual time. A call works within 2.5 s of a silent break, and the detour is gone within 4 s of the mending. With three links of ten broken, and with five, every node read every shard and enrolled a device, in ten plays of each.
It was not run on real processes.

**Limits.** A detour has one hop. Where no node reaches both ends, leaders still make way. Bytes on a detour are encrypted twice. `prearm_mesh_detours` shows one, but no alarm does.

**The tests' network.** Many tests cut one link to keep two nodes apart, and a detour would have made them pass for nothing. So `Cut` stops detours between its two hosts too, and `Break` is the link alone.

**A wrong guess.** A connection that falls silent tries a detour before it dials. The first version took "no detour" for another silence, and so never dialled a paused node again. The old test of cuts caught it.
