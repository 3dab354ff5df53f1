# A node at a new address

**Today** an address is a hint. A node that listens elsewhere says so in its pings, peers pass that on, and three of them sign a *signpost* for the homes.

**The problem.** A promise check restarted nodes with their disks at other IP addresses, as a cloud does. Each could call its peers, but no peer could call it, since calls go on the caller's own connection. With three moved there was no quorum, so `cluster replace` was refused too.

## Between nodes

| option | why not |
|---|---|
| Demand DNS names | They work, and the guide advises them. But a cluster that was founded on IP addresses cannot be given names without replacing its nodes |
| Commit the new address in the fleet group | It needs the quorum that three moved nodes have taken away |
| Send calls back over the peer's connection | Two nodes that have both moved still cannot meet, and every queue of the mesh would have to change |
| **Hints in pings** | Built. Whoever answers must show the node's certificate, so a hint needs no trust and no agreement |

A link always tries the given address first, and a hint only if that fails. Behind NAT a node listens on a private address without having moved, and homes must not be sent there.
For the same reason a link that went by a hint tries the address again every 10 s. Each node saves where it found the others, so that it can restart after all of them have moved. If all move at once, nobody can be found: that takes names, or `--route`.

## Homes

The list of gateways is signed by the offline authority, so that no node can send homes elsewhere (promise 9). And no node can call a home.

- **Keep homes away from a moved node.** That is safe, but each move would cost a gateway until a person acted.
- **Let the node sign its own address.** One stolen node could then aim every home's packets at a third party.
- **Three nodes sign,** each only for a host at which it has itself reached that node. That is the trust which a fleet config needs. We built it.

At first each moved node had a signpost of its own, and a calm reply carried one of them at random. With four moved, one home in 120 let a lease of 12 s lapse. We blamed the lottery, and made one signpost list them all, so that one reply is enough.
The lapse came back under another order. A trace showed that the home's last reply had come just after the first two moves, before anything was signed, so it was left with four dead addresses, and took eleven sends to try the fifth. Nodes now look for moves five times a second, and not once.
A home that misses four moves within one check-in period still needs about 10 s to get through. The signpost adds about 210 bytes, and 40 for each place, to calm replies while any node has moved. A home checks the signatures only if a place is news.

**What is left.** Homes keep places in memory only, so one that restarts needs a node that has not moved. An older agent ignores signposts: when it is sent to a moved node, it loses a resend at each check-in.
Profiles and browsers know only the old addresses, though the Go client follows the cluster's hints once it has reached any node. So the notice `node_moved` stays until the node is replaced.
