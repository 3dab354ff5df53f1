# B411: in a zone 45 minutes off UTC, a quarter of each hour is paid in the hour before

Open. No time yet.

- **Found by** a tester of the books.
- **Symptom.** In Asia/Kathmandu a region sold 2,825 Wh in an hour's first quarter, and held 2,589. None was payable.
- **Cause,** as read. Shards count by the half hour of UTC, and `pay.Month` gives each whole to one hour of the market. The test gives `Month` half hours too, so a fix that counts quarters must change its input.
- **Test.** `pay.TestAnHourIsPaidWholeInAZoneThatIsThreeQuartersOff` is expected to fail.
