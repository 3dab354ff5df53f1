# U1026: the console closed a statement without a report that was saved

Fixed, by 0446b40a.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** A home reported after the first revision. A minute later the page said that no report of its had been saved, and that a late one makes a new revision. *Close* then left it `missing`, with 109,336 J and a pay factor of 0. After *Settle now* the event had 155,562 J, and a factor of 1.
- **Cause.** Nothing made that revision, and `statementPanel` did not settle before it closed, as `prearm settle --close` does.
- **Fix and cost.** Close settles first, as the command does, and asks about the revision that results. The API still closes the revision that it is told to, since a liar's trickle of reports could otherwise keep a statement open. It costs one settling.
- **Test.** `console.TestTheConsoleSettlesAgainBeforeItCloses`.
- **Run again.** After that commit, the same steps on real processes did not show it.
