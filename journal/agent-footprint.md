# The agent's size

**Today** the agent is a program of its own, `prearm-agent`, of about 12 MB when stripped, with no Raft or Pebble in it. It runs Go's collector at 25%.
The memory figures below are from when it was a command of `prearm`, and have not been measured again.

**Problem.** We wanted the agent to idle under 30 MB and 2% of a core. But it was the same binary as the node, whose 264 package initialisers ran whichever command was given.

| build, idle and armed | resident, MiB | of which the agent's own |
|---|---|---|
| static, default collector, after 5 min | 27.9 to 29.0 | 6.0 to 7.0 |
| static, collector at 25%, after 6 min | 28.0 | 5.5 |
| release (static, stripped), binary cached or read cold | 28.0 to 28.2 | 5.3 |
| plain `go build` (cgo), binary read cold | 29.5 | 5.4 |
| plain `go build`, binary just linked | 38.8 to 41.1 | 5.5 to 7.4 |

The rest is clean pages of the binary, which the kernel maps in large runs round each one touched. Over two idle minutes the static agent referred to 8.5 MiB in all. CPU was 0.6%.

We tried unmapping the binary's read-only pages after start-up. That showed 20.4 MiB for the release build and 36.3 for the one just linked. It frees nothing
that the kernel could not already take, and only flatters the number, so it is not in. **Kept:** the smaller heap. The release build met the target with little to
spare. We said that the honest remedy would be a second `main` with the agent alone, and have since made one.

## HTTPS without checking the certificate

The fallback carries the same sealed bytes that UDP carries in the open, so TLS is there only to pass a firewall. Checking the certificate would protect nothing more, would put
the authority in every credential, and would fail on a box that boots without the date. HTTPS starts only after three unanswered sends, about 5 s, since a fleet that all
shook hands at every election would bring back the cost that [the transport](transport.md) was chosen to avoid. A longer outage still does that, and we have not measured it.

## No template for the owner's page

The fixes of the shared battery and the probe took the stripped program from 13.96 to 14.05 MB, past the 14 that its test allows.

| what we tried | bytes saved |
|---|---|
| the standard JSON decoder in the API's client, which is four times as slow for long lists | 41,000 |
| `sort.Slice` in place of five generic sorts | 53,000 |
| no `html/template` | 2,650,000 |

A template calls methods by name, so the linker must keep every exported method of every type. `pageview.go` now writes the page. Its lines are constants, and every text in them is escaped.
For 3,000 drawn statuses it gave the same pages as the template, but for spaces.
