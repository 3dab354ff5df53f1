# B532: a dip that the meter kept through a restart had no pay factor

Fixed. A tester of the clients restarted a meter that had measured a whole dip, and not yet posted it. The statement closed only with `--accept-gap`, and the month's pay was unknown.

A score needs the trace for 5 s before an event. The meter's disk had those only when it was short of room, and otherwise one sample: the rule was written twice. Both now use `leadUpTo`.

The test is `TestTheDiskKeepsTheCalmBeforeADip`. It costs up to seven samples a dip.
Two tests that counted the kept samples now count those too.
