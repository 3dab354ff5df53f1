# V3007, V3008, V3009, V3010, V3011: schedules that still fall short

- **Status.** Open
- **Found by** [sweeps of new seeds](../new-seeds.md), which has what was traced and tried. None breaks a promise.
- **Test.** Nine such schedules were kept where CI did not play them, so a broken promise in one would have gone unseen. All are in CI now. GivenUp 6200002 shows [K65](K65-a-restored-fleet-holds-too-little.md) under some orders. HandOver 6200024 passes under [V1602's rule](V1602-a-region-with-no-power-is-short.md). Site 6200003 is marked as V1190.

| bug | schedule | under orders 1 to 3 | its mark | cause |
|---|---|---|---|---|
| V3007 | Block 6200026 | all, up to 16.9 kW short for 0.16 s | 26 kW, for 0.7 s | A turn in a dip left the homes no shares, and replies took a second after the release |
| V3008 | Growth and Emptying 6200035 | all, up to 3.6 kW for 0.43 s | 4 kW, for 1.5 s | A car whose load is off holds the region at 96%, and two more loads withdraw |
| V3009 | Harsh 6200025 | all, 2.2 kW to the end | 2.5 kW, for 36 s | The schedule sells more `droop` than its homes offer, so no cluster could pass |
| V3010 | Emptying 5300015 and 8820021 | two and one, with nothing when the share is due | 16 kW, at that second | Four moves in a row take too long |

Any change redraws the orders, so a mark must fit the bug and not three runs. Three of ours at first did not, and failed at the next change.
Under orders 4 to 9 the unchanged code was 22.8 kW short in Block 6200026, and 16.2 kW short and short until 90 s in emptying 4, below. In Site 6200003 the west was short too. The marks now have that.

## Staircases beside cars

When cars ceased to serve `droop`, they were taken out of the staircases' mix. `TestStaircasesBesideCars` has the old mix again, for up to four seeds of each family. Six of those fail, under all three orders.

| bug | schedules | short by | cause |
|---|---|---|---|
| V3009 | crowded 1, harsh 11 and 12, slow 18 | 0.4 to 22.7 kW of 140, for most of the run | The homes offer 111 to 128 kW, and every watt is armed. The simulated operator oversells |
| V3011 | emptying 4, site 3 | up to 16.2 kW for 8 s at a time, and 6.3 kW for the first 26 s | In the first, homes offer 71 kW of 90 after a long dip, and others then come and go while loads are off. Its mark ends when those are back. The second is not traced. Nothing was tried |

The small regions have their old mix again too. Of twenty seeds, 19 fails as V3009: its smallest region offers 18 kW of the 30 that are sold.

Emptying 8820021 has since lost its mark, as it passes under orders 1 to 3. It is not mended, and still fails under order 5.
