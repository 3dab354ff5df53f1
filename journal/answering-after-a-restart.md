# A node answers once it has caught up

## The problem

A node cannot tell whether it was started on an old disk. At 7561ec7a such a node showed the reserve and all its metrics to a token that it had once seen revoked. After a blackout it also let that token log in ([N8](bugs/N8-old-disk-honours-a-revoked-token.md)).
No cleverness helps: four nodes that lost a revocation have the same disks and messages as four that never had one. So they must refuse a sound token too, or take both.

## Options

| option | result |
|---|---|
| Ask for a quorum at the first request | Nodes that had never restarted refused calls in an outage |
| Three levels of trust, where three peers' word is enough after a blackout | What 7561ec7a did. Two tests of N8 failed |
| Give every token a 503 | Built as 2e95931, and undone. Both tests passed, but `prearm status` and Prometheus were blind just when the cluster waited for an operator |
| Answer `capacity` with 200 and no figures | Not built. A program would read 0 W, and the client would not ask the next node |
| **Tell a token why the node waits, and nothing else** | Chosen |

## How it works

A node has caught up once every other member has shown it no newer config, or the fleet group's leader has. Until then:

- `cluster` shows a token the nodes and their groups, with the warning `node_waiting`. So `prearm status` works, says that the reserve is not known, and fails `--check`.
- `/metrics` shows the same, so `PrearmNoLeader` fires, and not `PrearmNotScraped`.
- Other routes wait for 2 s, and then give a 503 that names the missing nodes. The console shows that text at its login, and tries again. These refusals do not count towards `PrearmUnauthorized`.
- `clock` is served, since `/healthz` shows that clock to anyone.
- The authority is no part of any disk's state. It may also read `capacity`, and make changes. It is still kept from reads such as `contract`, which an old disk would answer wrongly.
- `/readyz` fails, so that a load balancer leaves the node out.

The middle level of trust is deleted, and so is the flag by which nodes told each other that they had caught up.

## Gain and cost

The refusal alone makes both tests of N8 pass. The short `cluster` and `/metrics` alone keep `status` and the alarm, which `TestATokenIsToldOnlyWhyTheClusterWaitsAfterABlackout` shows.
That test replaces one which demanded a login in this state, and so contradicted N8's.

A revoked token on an old disk can still learn the nodes' names, addresses and states. After a blackout with a machine down, nobody can log in to the console until it is back or declared stopped.
Line 49 of [the promise check](promise-check/PROMISES.md), as it was first written, counts each refused `capacity` as a breach.
