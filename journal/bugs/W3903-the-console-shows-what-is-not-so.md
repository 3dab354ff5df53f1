# W3903, W3904, W3905, W3906, W3907, W3909, W3910, W3912, K3033: the console shows what is not so

- **Status.** Open
- **Found by** a tester of the console, in Chromium, on real nodes of 0.3.0.
- **Symptom.**
  - W3903: book FCR-N by command. Contract says "None", and Reserve says "Covered" while none of it is armed. No screen has a sale's price, group or cut.
  - W3904: pause a node for 30 s with consoles open. When it resumes, the shared log says that the other four were down.
  - W3905: on a home that earned in January, choose February. The request fails, and January's money stays under the new heading.
  - W3906: stand one region down, and cut another off. The log keeps the shortfall's first figure, and not its worst.
  - W3907: kill the fleet group's leader at the end of a minute. The history loses that minute, and counts 3 s as unknown for 63.
  - W3909: book over part of a block. The advised `contract cancel` fails, and would also cancel another region's sale.
  - W3910: stand down a small region. The headline says "Covered" while `status --check` fails.
  - W3912: with nine regions, Books hides the revenue in an inner box. An event's pay factor is its worst group's, with no label.
  - K3033: a test once got no reading from a plot for 90 s. That was probably [V3005](V3005-a-resize-blanked-the-reading.md).
- **Cause.** The screens were not taught FCR-N. A node records alarms from a view that it could know to be stale. `wording.js` rewrites times inside commands. The rest were not traced.
- **Proposed fix.** Show whatever is sold, record nothing from a stale view, clear a figure when its request fails, keep a shortfall's worst figure, and count a lost minute as a gap.
- **Test.** None shows these yet.
