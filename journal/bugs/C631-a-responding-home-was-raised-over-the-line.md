# C631: a responding home was raised over the droop line

Fixed. A tester of [V8](V8-a-regions-limit-was-a-sum.md)'s fix found it, though it is older.

A droop share was halved in a long shallow dip, with no fault. Over a lease later, valid plans passed 105% of the new line, which breaks promise 5. On real processes that was by a few watts, in a few runs. In virtual time one release took them to 111%.

While a shard is over its budget, `underLine` fitted a responding home's plan beside the newest plans, as far as their homes still offered them. But an older plan is valid until its replacement is acknowledged.
Only the total was compared with those, so a step that had just been sent deeper left room that was not yet free.

A raise must now fit beside every plan that may be valid, level by level. A plan that the home already holds is cut only as before. The test is `TestARespondingHomeIsNotRaisedIntoTheRoomOfAPlanThatIsStillValid`.
The cost is that such a raise can wait for one more check-in.
