# V7 = K84: no drawn schedule timed the re-arming

Fixed. A planted delay had passed with homes re-armed 34 s after the last fault ([N354](N354-a-run-ended-while-a-home-resent.md)). A review of the checks that had been loosened since the first release found that the page of promises was then reworded, and no assertion added.

A wait's whole length says nothing, since faults may hold it up. So the checker now gives the longest part of any wait with no fault in force, and each drawn schedule demands 30 s of that.
That judges every storm, and not only the last. `TestAWaitIsTimedFromTheLastFault` has the cases. No schedule has broken it.
