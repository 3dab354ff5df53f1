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
- **Polling, not the stream.** The console asks four small questions a second or so. A stream that stalls looks like one
  with nothing to say, so it would need the same watchdog, and three of the four have no stream. The two were not timed
  against each other.
- **No framework and no build.** A page is a function that returns nodes and an `update`. Text only enters as text, and
  the policy allows no inline script, since the page holds a token.
- **The storm is drawn from the console's own readings.** Nodes do not keep the time at which each report was saved. A
  console that was not open during an event says so, and draws nothing. The wait itself is known only to devices.
- **No draft while an event runs.** A draft reads every report of every shard, and an event's page is what everyone opens
  during a storm. It is asked for only once the event is over.
- **Two pay factors.** The first event on the page was a clean response that scored 0.00, with an error of 19.5%. The
  plot showed why: the fleet was ahead of the band, and the 2021 method counts early as wrong. Statements now carry both readings.

## Alerts take the best view
Every node reports the whole reserve, and one that is cut off reports nothing armed. Summing would count the fleet five
times, and a rule for each node would page for a node's blindness. Rules take the maximum over nodes; one test has a
node that sees nothing, and wants no alert about the reserve.

## What is not tried
Grafana is not in Debian, so the dashboard's queries run against a real Prometheus but the file has never been opened in
Grafana. The units pass `systemd-analyze verify`, and the guide's test runs the node's `ExecStart`, but no test starts
them under a running systemd, so their sandbox is untried. The arm binaries are built and inspected, not run.
