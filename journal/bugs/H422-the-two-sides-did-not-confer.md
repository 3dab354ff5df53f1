# H422 and H435: the two devices of a battery told each other nothing

Fixed. A tester of homes found both with a real agent in two fleets.

| id | how it showed | cause |
|---|---|---|
| H422 | The house's load stopped in a dip. In a rise 3.5 s after the hand-back the battery was made to discharge, and was paid as if it had charged | For a fixed 5 s the other side was shown the draw from before the dip |
| H435 | A downward test went on through a real dip, and cancelled a response that was paid in full | A test watched only its own side's trigger |

## The fix

At each step a device now says two things to the other: whether the draw is the home's own again, and whether it is answering a real event. The first is judged by the rules
that already give its own next baseline. The second ends a test, and hands back at once: an ordinary release would have held a static product's response for up to 45 s.
While one side's response shows, the other reads the battery five times a second, and not once.

A shorter fixed wait would have taken a ramp for a baseline.

The tests are `TestAnOvershootStartsFromWhatTheHomeWantsAfterTheDip` and `TestARealEventEndsTheOtherSidesTest`.

## The cost

More reads in a response. A test now ends at a crossing of either fleet's trigger. A rise that comes while the draw may still be on a ramp, for up to 1.5 s, keeps the old baseline.

## Attacked

A battery that ramps back at 1.5 kW a second met rises 0.3 to 3 s after a dip, with and without a noisy meter. Four seconds into each, it drew its share.
A real dip ended the other fleet's test, and was answered and settled in full. But `prequalify` does not learn of that: it is one more way into [O520](O520-a-stopped-test-is-kept-as-played.md).
