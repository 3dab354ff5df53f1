# H1024: a new departure in the agent's file undid the owner's need

Fixed, by 29c8df7a.

- **Found by** a tester of the clients and connectors, on real processes, at 1b2866d4.
- **Symptom.** The owner set `need_kwh` to 60 on the page. Only `departure` was then changed in the file. After a restart the need was the file's old 10, and the car was paused in a dip. With the file left alone it went on charging.
- **Cause.** `folder.limits` compared the whole of `owner`, and deleted all the page's choices if any limit differed.
- **Run again.** After that commit, the same steps on real processes did not show it.
- **Fix and cost.** Each limit is compared with the file by itself. A departure and a need that no longer fit together both come from the file. It costs one write when the file has changed.
