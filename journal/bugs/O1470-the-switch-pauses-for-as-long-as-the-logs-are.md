# O1470: the switch of format pauses for longer as the logs grow

Fixed.

- **Found by** a tester of the operator's tools, on five real nodes. On overloaded cores, with 4,500 entries in each log, the pause took over a minute and leases lapsed.
- **Symptom.** With nine regions of 100 homes and 2,300 entries in each log, the last replica was ready 13 s after the switch. Five nodes shared four busy cores.
- **Cause.** The new program replays each log from its snapshot through the bridge, by one call an entry, and answers no home meanwhile. A log can have over 8,000 entries.
- **Fix.** Once an upgrade is committed, both bridges take a snapshot of each replica that has over 512. The node that begins the switch finishes its own first. Run beside the first, the same case took 2 s.
- **Cost.** One more snapshot of each group, on all its seats at about the same time. A node that was down or slow still replays its whole log.
- **Test.** The case `long` of `scripts/upgrade` fails without the fix.
- **Attacked.** Real nodes were killed as they wrote those snapshots, four times before each switch: all five at once from both releases, and one at a time from the first. In three runs none of 464 enrolments, 230 revocations and 76 tokens was lost, and a closed statement kept its records. Power was not cut.
