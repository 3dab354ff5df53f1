# The console, and what an operator is given

**Today** every node serves the console: plain JavaScript with no build, which polls the public API and redraws every second. A figure that is old or unknown
is marked as such, and never shown as zero. Prometheus's alerts and a Grafana dashboard are in [`deploy`](../deploy).

## A dead cluster must not look calm
The commonest complaint about other consoles is a dead cluster drawn as empty charts. So the console has one rule: no
figure is shown without its age being known. Each panel reads a feed that knows when it last asked, and is redrawn every
second whether or not anything arrived. Silence then turns a panel violet by itself.

The API's sums leave out shards that did not answer, so without a quorum they are all zero, and true. Shown as they
are, they would say that no device is on its fallback. The console writes `?` when no shard was heard and `≥` when some
were. A floor is sure, so a reserve with an unheard shard can be "Covered", but never "Short". The browser test counts
the zeros in the regions' table without a quorum, and wants none.

Looking at the page found a case that the test had not: the loans column showed a dash, and "No loans", with every shard
unheard. It also found the ninth region clipped off a 1080-line screen, behind a scroll bar that a wall has no hand
for. The table now takes the height that it needs, and the plots give way.

## Choices
- **Polling, not the stream.** The console asks five small questions a second or so. A stream that stalls looks like one
  with nothing to say, so it would need the same watchdog, and four of the five have no stream. The two were not timed
  against each other.
- **No framework and no build.** A page is a function that returns nodes and an `update`. Text only enters as text, and
  the policy allows no inline script, since the page holds a token.
- **The storm is drawn from the console's own readings.** Nodes do not keep the time at which each report was saved. A
  console that was not open during an event says so, and draws nothing. The wait itself is known only to devices.
- **No draft while an event runs.** A draft reads every report of every shard, and an event's page is what everyone opens
  during a storm. It is asked for only once the event is over.
- **Two pay factors.** The first event on the page was a clean response that scored 0.00, with an error of 19.5%. The
  plot showed why: the fleet was ahead of the band, and the 2021 method counts early as wrong. Statements now carry both readings.

## What it costs
Each console used to have its node ask every shard and every node, each second. It now takes the readings that a node makes once a second for all callers. An event's page asks for no draft until 30 s after the end.

`storm-home` cut to 30 s, with 240,000 homes and five nodes of one core, at 418d3278. The runs alternated, with fresh seeds, on 32 cores of a host that had other tenants. `NO_EXPORTS=1 scripts/onlookers` made ten consoles' requests, two consoles to a node.

| | p99 wait, ms | nodes' µs a home in the storm |
|---|---|---|
| no console | 4,776; 3,670; 3,732 | 86; 70; 71 |
| ten consoles | 5,195; 3,592; 3,990 | 87; 69; 68 |

The median is 6.9% higher, and the three pairs are +8.8%, −2.1% and +6.9%. Plain runs differ by 30%, so three pairs cannot prove a bound of 10%. Sharing the readings was not timed by itself.

**Six quieter pairs all kept within 10%.** `experiments/consoles` plays `storm-home`, cut to 16 s, twice at once with one seed: plain on 16 cores, and watched on the other 16. The machine ran nothing else.
Even runs are of 97fa2940, and odd ones of [its variant without products](telemetry.md#the-cost). Each cell gives the plain storm, then the watched one.

| run | the watched storm's cores | p99, s | change | p50, s | nodes' µs a home | requests answered |
|---|---|---|---|---|---|---|
| 1 | 16-31 | 2.85, 2.82 | −1.1% | 1.55, 1.74 | 50, 57 | 3,875 |
| 2 | 0-15 | 2.73, 2.75 | +0.7% | 1.61, 1.60 | 50, 54 | 3,930 |
| 3 | 16-31 | 2.82, 2.71 | −3.9% | 1.49, 1.60 | 48, 52 | 3,588 |
| 4 | 0-15 | 2.85, 3.01 | +5.6% | 1.69, 1.83 | 54, 58 | 3,818 |
| 5 | 16-31 | 2.70, 2.81 | +4.1% | 1.52, 1.65 | 50, 54 | 3,635 |
| 6 | 0-15 | 2.70, 2.77 | +2.6% | 1.54, 1.54 | 50, 51 | 3,753 |

The p99 moved by +1.3% on average, with a 95% t-interval of −2% to +5%. The three runs with products average +3.0%. The cores were swapped whenever the build was, so the effects of the two cannot be told apart.
Consoles are not free: the nodes' CPU rose in every pair, by 2 to 14%, and the median wait by up to 12%. The requests came from a script, not from browsers, and only those that succeeded were counted.

`experiments/pages` at a million live homes, on the same machine, just after an event, while all of the homes and nodes ran on it:

| | the slowest of five |
|---|---|
| the reserve, the cluster, the alarms | 0.27, 0.38, 0.49 s |
| a page of devices, first or in the last shard | 0.34 s |
| searches by text, id, cause and time | 0.19 to 0.65 s |
| an event's series, a home's reports, availability, history, the audit log | 0.17 to 0.34 s |

That cluster was minutes old, so its history was short. The month and the telemetry came later. A second try at a million homes, and at more pairs of storms with `experiments/consoles`, gave no figure: we had set its time limits too short.

A third try, at 97fa2940, asked for 24 paths five times each at a million homes. **All were answered, the slowest in 0.19 s.** We kept the figures of the slowest eight, and the month's:

| | the first, ms | the slowest of five, ms |
|---|---|---|
| telemetry | 166 | 190 |
| a home's reports | 55 | 64 |
| a search by part of an id | 35 | 51 |
| the reserve | 50 | 50 |
| a search for `0001` | 28 | 47 |
| a search for `nobody` | 25 | 45 |
| the forecast | 12 | 43 |
| the first page of devices | 16 | 42 |
| the month | 11 | 15 |

That is one run, and it times the API's answers one at a time, not a browser's drawing. This cluster was minutes old too, so its month was nearly empty: with [450 events and 240,000 homes](months-end.md) that page took 0.06 to 0.11 s. We did not trace why the searches were so much faster than in the first try.

We looked at the pages with 240,000 homes while a region of 36,000 was cut off, and at the overview with three nodes dead. That found [telemetry which passed for valid](telemetry.md#a-region-that-is-cut-off).
At 4bc3887d both browser tests passed with 240,000 homes, and gave the manual's pictures. We then tripped a generator while a region was cut off, and looked at the pages that had been left out: the event, the list of events, the history, the regions and the books.
The cut-off region's 2,000 records showed as missing, and its telemetry as unknown. Nothing needed mending.

## When its node dies
The page calls another node from the same origin, so that it keeps its token and its plots. Nodes allow that only to each other's origins. Allowing any origin, as a draft did, is safe only as long as no browser holds a client certificate.

## Signing in
The fleet group's leader redeems the provider's code itself, and logs a session, which is then a token like any other. The other way was to check the provider's own token at each request.
That needs the provider's keys on a node that has just restarted, perhaps in the very outage that the operator has come to look at, and such a token cannot be revoked here. The test's provider is `oidc-provider`, tried both with and without a client secret.

**Attacked** by a second reader, by reading. Three things were mended.

- A sign-in changes the fleet config, and a change of contract starts again whenever that does. Tokens' changes are limited, but sign-ins only to two a second for each node. So someone who may only read could have held up every change of contract. Each person gets four a minute.
- `jörg@` and `järg@` had one name in the audit log, and ended each other's sessions. A name that has to be changed ends in a hash.
- The steps for a stolen node left its address among those to which the provider sends codes, and its thief with the client's secret.

These held: a token or a peer that logs a `SignIn` or a `Provider`, a code for another tab or nonce, an unverified address, a sign-in that races a change of roles, and a session across a restore. An administrator's session can make a token that outlives it, as any administrator's token can.

## Alerts take the best view
Every node reports the whole reserve, and one that is cut off reports nothing armed. Summing would count the fleet five
times, and a rule for each node would page for a node's blindness. Rules take the maximum over nodes; one test has a
node that sees nothing, and wants no alert about the reserve.

## What is not tried
Grafana is not in Debian, so the dashboard's queries run against a real Prometheus but the file has never been opened in
Grafana. The units pass `systemd-analyze verify`, and the guide's test runs the node's `ExecStart`, but no test starts
them under a running systemd, so their sandbox is untried. The arm binaries are built and inspected, not run.
