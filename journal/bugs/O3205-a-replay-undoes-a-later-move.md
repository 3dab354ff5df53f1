# O3205, R4008, N5301: the replay after a restore had the last word over a later move

- **Status.** Mended.
- **Who found it.** A tester of the operator's tools (O3205), a tester of its leads (R4008), and a tester of the fix (N5301), on real processes.

## How it showed

After a restore the back office moved a customer to `hill`, and that finished. `device confirm` then took the home to `coast`, by an older, forgotten move, and left it there (O3205).
Or a replay was taking a home to `coast` and then `hill`. A new move to `coast` was confirmed, and the home ended in `hill` (R4008).

## Cause

An itinerary had only forgotten moves. One made before the copy was read left no trace in it. One made during the replay was dropped if any leg led to its region, even if a later leg led away.

## Fix

While a copy may still be read, each operator's move is noted as the device's `Goal`, with its time. The device ends there, unless a later recovery has forgotten a still later move.

The proposed fix for R4008 was to cut the itinerary after the leg. We did not take it. A statement of the forgotten time would then have the home in `coast` when it had been in `hill`, with no caveat. So there are two cases:

| the operator's move | the forgotten legs | statements of the forgotten time |
|---|---|---|
| has taken the home to another region, or leads to one that no leg does | are dropped, unless they lead only there | say `region_unknown`, since that stay has no date |
| is to where the home is, or to a leg's region | are made, and the goal follows them | have their dates |

A leg whose region has not been added again no longer holds up the operator's move.

The first fix took a home that had been moved by hand to be at its goal (N5301). But a second move, made while the first was under way and after the copy was read, waited for the legs, and was dropped with them.
So legs now give way to the goal wherever the home is not yet in it.

## Test

`TestTheOperatorsMoveOutlastsTheReplayOfForgottenOnes` moves two homes to each of four regions, before the replay and during it. Each must end there, and its record must be right or say that it is not known.
`TestADeviceEndsWhereTheOperatorLastSentIt` makes two moves, in every order with the reading of the copy and the home's arrivals.

## Cost

In the second case the home passes through its old regions first, and holds no share meanwhile. For a week after a recovery the fleet group keeps a few bytes for each device that is moved.
