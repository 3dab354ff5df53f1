# H594: an idle battery halved the offer of its neighbour in the other fleet

Fixed. A tester of [the fix to H420](H420-a-response-held-its-baseline-past-the-limits.md) found it. No release has it.

One of a site's two batteries answered only dips, and the other only rises. Under the release they offered 3,680 and 4,000 W. After the upgrade they offered 1,840 and 2,000 W.

That fix gave each battery a part in the site's limit the other way, and a limit is shared out by ratings. But a battery that never responds towards a limit needs no share of it.
It now takes only what it gives by itself, and may be held at whatever the others' own discharge leaves.

The test is `TestABatteryTakesNoShareOfALimitThatItNeverRespondsTowards`, and the cost is one field.
