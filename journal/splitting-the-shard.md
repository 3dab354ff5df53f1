# Splitting the shard

Package `shard` serves check-ins and keeps the budget. All else that a shard holds has a package and a type of its own, and a rule of the linter keeps those from importing `shard`.

## The problem

A design review named it as a newcomer's first obstacle: one type did everything. The package had 10,563 lines without its tests, and `Shard` about 290 methods.
Any of them could write any field, so nothing showed that filing a report cannot change a plan.

## What was done

| package | its type | lines | what it holds |
|---|---|---|---|
| `shard` | `Shard` | 4,884 | check-ins, calm, loans, the budget, and the order of a snapshot |
| `filing` | `Cabinet`, `Account` | 1,194 | which reports are stored; quotas and stubs |
| `roster` | `Roster` | 1,188 | members, their history, vetting and searches |
| `earnings` | `Record` | 708 | what each home held and offered |
| `extract` | `Extract`, `Writer`, `Pile` | 665 | reading reports back |
| `availability` | `Record` | 657 | the floor over time |
| `directive` | `Assignment`, `Order` | 584 | what the fleet group tells a shard |
| `metering` | `Readings`, `Samples` | 476 | what homes measured |
| `deposit` | `Deposit`, `Writer` | 433 | what an entry adds to the archive |
| `moves` | `Travel`, `Record` | 374 | who was in a shard, and when |
| `logbook` | `Book` | 340 | the last entry, its time, and the times that were lost |
| `proof` | `Tally` | 135 | vouchers |

The total rose by a tenth, for imports, accessors and comments. `Shard` still has 224 methods, most of them a few lines about the budget.

A *gap* was both unfilled power and lost log entries. The second is now a `logbook.LostTime`. The roster's `leaving` had nothing to do with homes that are `Leaving`, and is `lingering`.
`atRest`, which was about one home and stood beside the shard's `AtRest`, is `homeIsIdle`. The two `doubt`s are `unbackedMargin` and `recallBorrowed`. `Kept`, `Leeway` and `Beside` still mean little by themselves.

## The options

| option | verdict |
|---|---|
| Move only the roster, filing, moves and availability with earnings | By a count on paper it left about 5,900 lines, so `directive` and `metering` went too |
| Give each package its own slice of state for each device | Not built. A check-in would miss the cache once for each. `filing.Account` and `moves.Travel` stay inside the contact, with private fields |
| Let each package write one piece of the snapshot | It would change stored bytes, which mix the parts. So some types have two or three pairs of `Append` and `Read` |
| Move the packing and adopting of a home to `moves` | Those touch its contact, its account and the ledger, so `moves` would have had to know them all |
| Keep aliases of the old names | Two names for each thing. The callers were rewritten |

The parts were first untangled inside the one package, where the compiler checked each step. A throwaway program then moved the files, and qualified each name by its type.
It listed every field that it had to export, which showed where a method was missing. Two were left, both of a stub, which never changes.

## The evidence

Eleven tests in virtual time gave the same hash of their history before and after, under `scripts/replay`: faults, clocks, reboots, growth, emptying, restores, losses, sales, products and a move of a share.
A cluster's folders that the old code had recorded were replayed by the new to the same hashes. One call between nodes changed: availability has a query of its own, in place of two fields in that for reports.

`BenchmarkStorm`, in nanoseconds for a home, ran old and new in turn on a very busy machine:

| | runs of each | old: least, median, most | new |
|---|---|---|---|
| static, as first moved | 6 | 3,278, 3,955, 4,328 | 4,219, 4,708, 5,316 |
| static, with the rating in the contact | 6 | 3,011, 3,799, 4,815 | 3,880, 4,348, 5,195 |
| the same again | 12 | 3,500, 4,078, 4,501 | 3,017, 3,968, 4,458 |
| droop, likewise | 6 | 3,580, 4,264, 5,098 | 3,344, 4,245, 5,029 |

**A wrong guess** was that moving code costs nothing. The cabinet at first asked the roster for each home's rating, which was tidy, and missed the cache for every report: 7% of the profile of `Apply`.
The shard now passes it from the contact, which has been fetched already. After that the profile shows no moved function that is slower than the code around it, and the timings cannot resolve a tenth.
