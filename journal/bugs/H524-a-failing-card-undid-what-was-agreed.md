# H524 and H525: a failing card undid what had been agreed

Fixed. A tester of the clients found both with real agents.

| id | how it showed | cause | fix |
|---|---|---|---|
| H524 | Started on a read-only card, a home in a disarmed region gave its credential's fallback of 400 W. It had acknowledged 0 W | A state that could not be opened for writing was taken as blank | It is read all the same |
| H525 | With a hung card, the owner's second new reserve never acted | One lock covered the change and its write. Only an opt-out had a way round it | Every choice acts under one lock, and is written under another, as it then stands. The opt-out's way round is gone |

The tests are `TestAStateThatCannotBeWrittenIsStillRead` and `TestEachNewLimitActsThoughTheDiskHangs`. Neither fix costs anything. A state that cannot even be read is still taken as blank, like a new card's.
