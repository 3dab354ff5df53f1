# Files that people write

**Today.** Every YAML file is checked against the type that it goes into, before it is decoded. What the library would drop or guess is refused, with its line.

**The problem.** Files typed as a Nordic operator would type them were misread in silence.

| typed | was read as | cause |
|---|---|---|
| `owner: {departure: "07:30", need_kwh: 20,5}` | no limits at all | `5` is a key that is not text. For that, goccy/go-yaml 1.19.2 returns an empty section and no error, even when strict |
| `contract: {product: droop, cover_percent: 12,5}` | static, with every default | the same |
| `devices: 240.000` | 240, so one shard for good | it is a whole number |
| `from: 2030-01-09 10:00:00` | UTC | YAML says so |
| `from: 2030-01-09T09:00Z` | the year 1 | the library returns the zero time, and no error, for any form that it lacks |
| a `rating_w` of `5` | 5 W, for good | any positive rating was taken |

## Options

These were weighed by argument. Only the last was built.

1. *Read `20,5` as 20.5.* But `96,000` has the same form, and would be 96.
2. *Search the text for a digit, a comma and a digit.* That refuses `node: [1,2]`, and misses `{kwh: 1, true}`, which drops its section too.
3. *Another library.* It would change every message, and would still read `240.000` and a time with no zone as YAML does.
4. **Chosen: extend the walk that already refused octal and fractions.** It now looks at keys too, and runs first, so that `1,5m` is blamed on its comma and not on a missing unit.
   Scenarios had a reader of their own with no such check, and now share it.

A first try found the comma by the token before the key. That matched nothing, so the check goes by the braces: a key in them that starts with a digit, and has no value.

A rating under 100 W is refused by the API, and not only by the command. No home's equipment has under 100 W or as much as 100 kW, so the two units cannot be confused.

**A contract file that leaves things out.** The API needs the whole standing contract. The command fills in the rest from the cluster, and sends the digest of what it read,
even with `--overwrite`. So it cannot undo another operator's change to a part that the file never mentioned.

**CSV.** The header shows the separator. `11000.0` is read, but `11.000` is not, since it has two meanings. A frequency has only one, so it may have a decimal comma.

**A wrong line.** In a list of over 10,000 devices, a clash was blamed on a later row, or crashed the command. The requests that it cancelled carried the same error as their cause, and each added its own offset to it. It is now renumbered once.
