# S400: a late request turned sign-in on again

Fixed. A tester of the API stalled a `PUT /v1/provider`, had `prearm sign-in off` confirmed, and let the first request go. It got 204, and the group that was to be shut out had its role back. A late time zone undid a later one in the same way.

## The cause

Two lists said which changes need a fence, and their defaults were opposite. A new *route* demands `Prearm-Turn` unless it is listed. A new *kind of command* ignored that turn unless its row named a subject.
So every kind that came after the fence was built looked fenced from outside, and was not: the provider, the time zone, ordering and stopping a test, widening, confirming and acknowledging.

## The fix

The default is turned round. A row with no subject is about its own kind, and one that wants no fence must say `anyOrder`. Seven do: those whose routes demand no turn, signing in, and the retraction of a proposal.
Adding the six missing subjects would have mended these, and left the next kind open.

An acknowledgement has no opposite that an operator sends. What undoes it is the alarm's getting worse, so that now leaves a mark in the fence.
A client that is still waiting sends its acknowledgement again, and that counts: the two were at the same time.

The tests are `TestALateCommandIsRefusedOnlyIfItWouldUndoItsSenderOrTheAuthority`, `TestOnlyChangesThatHaveNoOppositePassTheFenceUnjudged` and `TestALateAcknowledgementDoesNotMuteAnAlarmThatHasGotWorse`.

## The cost

A rule of format 3. A script that reuses one turn for two changes of the time zone now gets 412, as the API's manual always said.
