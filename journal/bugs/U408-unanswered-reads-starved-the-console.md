# U408: with no quorum, the console said that no node answered

Fixed. A tester of the console clicked through the pages with no quorum, and opened ten tabs. The overview went blank, and the list of devices showed one region under another's name.

A browser keeps six connections to a node. A page's reads waited for up to 30 s, even after the page was left.

Now a page's reads end with it, and the list shows no answer to an earlier query. `leavePagesThatAreNotAnswered`, in `TestTheConsoleChangesOnlyWhatWasMeant`, shows both.
The same change makes the axes' fonts whole, which the plotting library needs to scale them, and gives a true reason for a token with curly quotes, a meter's token and a revoked one.

**Many tabs.** Tabs share those six connections. With no quorum, four tabs on different events left another's overview with no answer, in three reads of three. Eight tabs on one page did not, probably since the browser sends reads of one address in turn.
Reads that may wait for a quorum now take one of four Web Locks, which all tabs share. `TestTabsThatWaitForAQuorumLeaveTheOverviewItsAnswers` fails without that.
The cost is that a fifth such read waits for one of the four. A page that came over plain HTTP from another machine has no locks, and is as before.
- **Attacked.** Its latest fix was only read, by a tester. That found nothing.
