# The fleet group's commands

A `fleet.Command` is a header (who, when, under which idempotency key) and one typed change. [One table](../internal/core/fleet/kinds.go) says of each of the 49 changes
what the log calls it, who may ask for it, what it can undo, and what it does.

## The problem

At 7561ec7a a command was a struct of 46 optional fields, which three functions each interpreted. Later it had 69. Nothing stopped a caller from setting two that do not belong together:
the first was carried out and the other dropped in silence, and the role had to be worked out from every field that was set.

## Options

| | |
|---|---|
| keep the struct, and give it a table that names its fields in strings | Built first. It joined the three functions, but found the set fields by reflection, and any mixture could still be written |
| `{"Kind": ..., "Change": ...}` in the log | Not built. It is the plainest to decode. But a command's ID is a hash of its JSON, so a change that was sent again across an upgrade would get another. And a new size for every entry gives every fault schedule a new course |
| **one type for each change, with the same JSON** | Chosen. The change's keys follow the header's, and the first of them names its kind. The decoder stops there, so a large enrolment is still parsed once |

## What changed in the log

We recorded the 73,435 entries of under 20 kB that the package's tests write, before and after. All but 133 were the same bytes. Of those, three were `StopTest`, which is `{}` in place of `true`,
129 had `Shelved` inside `Close` in place of beside it, and one was a test's command with two changes. `Reroute`'s orders moved inside it likewise, and `NoBlock` is an object.
The recorded cluster of format 2 replayed to the same states. Format 1's entries are the bridge's to read, and no snapshot or audit entry holds a command.

- An entry with two changes is unreadable, where it used to need the greater of their roles.
- A zero no longer makes a change vanish. To reopen event 0 was a command that did nothing and succeeded, and the log now refuses it.

**The cost.** The review guessed that a table would save 100 lines. This step added 308, mostly the declarations of 23 types.

## What else we looked at deleting

`deadcode` finds no function that neither a program nor a test reaches. In the cores, `node`, `cluster` and `device`, two were reached only by tests. One moved to its test. The other, `mesh.DetourFrom`, is how the network in memory tells a detour.

`sim/next` and `format.Build` let one program hold two formats. Since [the bridge](upgrades.md), no release does, so we meant to delete them. They stay, because they are the simulator's `upgrade` fault.
The released scenario format documents that fault, eight kept schedules that once failed have it, and it is the only way to play a rolling upgrade and its commit in virtual time.

The cores were to end smaller than they began, and did not. Without tests they had 15,491 lines at 7561ec7a, and have about 26,700; `device` had 3,020, and has about 3,560.
Of the cores' growth, 3,700 lines are ten new packages, and most of the rest is in `fleet`, `shard` and `settlement`. [A later count](size-of-the-cores.md) has more.
