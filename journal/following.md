# Believing a shared battery's readings

A shared battery's baseline is a command, but its pay and its offers must rest on what it draws. The first design looked at a reading only 3 s after the last step, and had a second set of rules for FCR-N's line.
[A schedule that never rested](bugs/H3100-commands-were-believed-and-not-readings.md) was so never checked at all.

Now `follower` keeps the recent commands, whatever made them, and judges every reading against them. The baseline, the offset and both products' offers all come from it.

## Has it stopped?

A sound battery is always at a recent command, or moving. So there are three signs that it goes no further:

| sign | for | catches |
|---|---|---|
| it is short of every recent command | 1 s | a wish that hovers over the limit, or a noisy meter |
| it stands between commands, and is told to go further | 1 s in all | a wish that crosses the limit every second |
| it stays at an old command, and is told to go further | 6 s in all | a battery that takes nothing, under a wish that keeps returning to 0 W |

The range of the commands alone, which was proposed, has only the first. A command is recent for 3 s, or 6 s while they come in a stream, since an inverter may finish with one before it looks at the next.

A stop bounds the baseline until a reading passes it. It bounds the offers for 15 minutes whatever is read, unless it was at the end of the store, which is never sold.
The wish is cut for it only beside a share on that side. Otherwise the battery is still asked for all, which is how its recovery shows.

A stop is also taken in a response, as when the battery fills in a long dip. That moves the baseline, and so the command. A battery that draws 92% of each command would then step down again and again, so a second stop needs a fifth.

## By how much does it miss?

An offset that is measured at one draw is wrong at another, by the error of gain. A small Kalman filter splits the misses into an offset and a gain each way, and only its gains are used, to carry a measured miss to a new baseline.
Two simpler rules failed on paper. Taking all of a miss for gain turns a meter's 50 W into 680 W after a step from 300 W. Sharing it by fixed weights left half of H3104.

## What stays unknown

- A dip that comes within a second or so of the first wish that is over a battery's limit, if the response takes the command back under it. No reading ever shows the limit.
- The gain of a battery that ramps, under a wish that never rests. In 1,000 drawn homes that recovered from a stop, the worst was credited 126 W too little, of 1,536 W.
- A restart of the agent forgets all of it.
