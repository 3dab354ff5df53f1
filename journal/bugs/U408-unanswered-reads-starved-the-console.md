# U408: with no quorum, the console said that no node answered

Open. A tester of the console clicked through the pages with no quorum, and opened ten tabs. The overview went blank, and the list of devices showed one region under another's name.

A browser keeps six connections to a node. A page's reads waited for up to 30 s, even after the page was left.

Now a page's reads end with it, and the list shows no answer to an earlier query. `leavePagesThatAreNotAnswered`, in `TestTheConsoleChangesOnlyWhatWasMeant`, shows both.
The same change makes the axes' fonts whole, which the plotting library needs to scale them, and gives a true reason for a token with curly quotes, a meter's token and a revoked one.

**What is left.** Tabs share those six connections, so many tabs that stay on pages which need a quorum can still starve each other. That was not tried again.
