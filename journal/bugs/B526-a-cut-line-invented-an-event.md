# B526 and B527: a recording's cut last line made an event, and its heading's zone was ignored

Fixed. A tester of the clients imported a recording that was copied while it was being written. It ended in `49.`, which was read as 49.000 Hz. Under `Time (UTC)`, another `--zone` won in silence (B527).

A last line with no line break is now refused if its value has fewer digits than the one before, and is over 20 mHz lower. Refusing every such line would refuse most files that people type, and dropping it would lose a true sample in silence.
A heading that contradicts `--zone` is refused.

Both have rows in `TestARecordingIsReadAsItIsPublishedOrItsFaultNamed`. The cost: a typed file that ends so needs its line break.
