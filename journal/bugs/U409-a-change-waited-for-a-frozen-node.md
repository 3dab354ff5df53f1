# U409: a change failed after 30 s at a frozen node

Fixed. A tester of the console froze the serving node, and pressed *Sell it*. Reads moved to another node, and the change did not.

A change first asks `/healthz` for its turn. That had 30 s, and no second try. It now has 5 s, and is asked again of whichever node takes over. The change itself is still never sent twice, since it may have been made.

The test is the second booking of `bookAndCancelBesideOtherSales`, in `TestTheConsoleChangesOnlyWhatWasMeant`, which silences that question in the page. It cost four lines.
