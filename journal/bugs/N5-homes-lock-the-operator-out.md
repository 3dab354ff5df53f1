# N5: in an outage the homes locked the operator out

- **Status.** Partly fixed.
- **Found by** the review of 4872d94.
- **Symptom.** Some 30 s into an outage, `prearm status` could reach no node, and neither could the commands that mend a cluster.
- **Cause.** A home that gets no answer tries HTTPS too. The port kept its first 10,000 connections, whoever made them, and left the rest waiting.
- **Fix.** [`door`](../../internal/node/door/door.go) always takes a new connection. It keeps 4,096 that have shown no token, and closes the one longest unused to make room. One that shows a token is kept apart.
  Homes name themselves in their TLS hello, and a node takes 1,000 of their handshakes a second, so that they do not take its cores either.
- **Tests.** `apiserver.TestNoNumberOfConnectionsKeepsAnOperatorOut` and `TestHomesHandshakesAreRationedAndAnOperatorsAreNot` fail without the door. `agent.TestAnOutageDoesNotLockTheOperatorOut` is the first case, at the long depth.
- **Run again.** With 11,000 agents and four of five real nodes killed, `prearm status` answered 2, 45, 60 and 75 s into the outage. It was not run with 240,000 agents.
- **Cost.** Homes whose UDP is blocked can connect at 1,000 a second for each node, and beyond 4,096 they connect again for each check-in. In an outage they share that rate with all other homes. The protocol gains a name in the TLS hello.
- **What failed.** Having homes try HTTPS less often left a newly firewalled home with no plan for 60 s, and did not hold back homes that booted in the outage. So the agent's timing is as it was.
- **Attacked.** A tester of this fix ran the case of 11,000 agents and real nodes again, and `prearm status` answered all four times. Two earlier tries on the overloaded machine never reached the outage, since too few agents had a plan after 30 s.
  While a stranger opened up to 9,000 silent connections a second to a real node, an operator with a round trip of 100 ms got in 24 times of 24.
  By reading: a stranger who opens 4,096 within an operator's two round trips still pushes that connection out, and one who sends homes' hellos can use up the homes' ration.
- **A flood from one address.** If even the longest unused connection has not had 2 s, the hall closes one of the address, or IPv6 network, that has the most, if that is over 32. `door.TestAFloodPushesOutNoOperatorAtAnotherAddress` fails without it.
  Going by the address alone would have put a browser's six connections, or a proxy's, behind 4,000 homes with one each. Hence the two thresholds, which `TestHomesThatFillTheHallGoBeforeAnOperatorWithManyConnections` holds.
- **What is left.** A flood from the operator's own address, as through a proxy, or from 128 addresses or more. Until it has shown a token, nothing tells the operator's connection from those. It is marked by `door.TestAStrangerPushesOutNoOperatorWhoHasYetToShowAToken`.
- **Attacked again.** On a real node, one address made 49,000 connections in 12 s. An operator at another, who waited 1 s before each request, got in eight times of eight.
