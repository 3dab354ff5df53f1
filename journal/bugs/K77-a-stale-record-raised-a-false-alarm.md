# K77: a stale record raised a false alarm

Fixed. The promise check's trial `outage` found a battery 9 W short, though it gave all that it could.

The simulator recorded what a home could give only when that had changed by 1% of its rating, here 25 W. The second checker demands 97% of that figure, which was 58 W where the truth was 49 W.
The record is now renewed when it changes by 1% of itself, so it is never staler than the checker allows. No rule changed. Histories have more records of batteries that are nearly spent.
The test is `TestTheRecordOfWhatAHomeCanGiveIsNeverStale`.
