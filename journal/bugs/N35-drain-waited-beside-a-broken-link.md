# N35: `cluster drain` waited for ever beside a broken link

- **Status.** Mended.
- **Found by** a tester of the fix of [N30](N30-one-broken-link-stops-changes.md), on real processes.
- **Symptom.** The command asked a node at one end of a broken link, while the other end held seats. It was still waiting after 100 s, though the drain was done.
- **Cause.** It waits until every seat has caught up, and took one node's word for all.
- **Fix.** It asks a node that the first cannot reach about its own seats (`Client.Seats`). It still waits for a node that is down.
- **Test.** `apiserver.TestSeatsBeyondABrokenLinkAreKnownFromTheirHolder` shows that one node's view is not enough, and that this one is. It calls the client, not the command.
- **Run again.** The same script on real processes: the command ended after 2.5 s.
- **Cost.** While a node is silent, each look waits some seconds for it.
- **Attacked,** by reading only. No harm to saved reports was seen. A seat's state was always its holder's own word, and a follower with no leader does not call itself caught up. Only states are taken from the second view, never who holds a seat, and the cluster still refuses to remove a node that holds one.
