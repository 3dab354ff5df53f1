# C580: a home that booted between levels was a suspect

Fixed. A tester of [C408](C408-a-dead-plan-answered-a-second-crossing.md)'s fix held frequency at 49.835 Hz in a static fleet that allowed FCR-D, and restarted one agent. Nothing was responding. That home was named for a false response and lost its share, leaving 35 kW of 40 armed.

The fix caused it. A device that turned to a lower band assumed a dip there whenever frequency was under that band's release. But its neighbours stay calm down to 49.82 Hz, and so belied it.
It now claims a dip in the watched band only if it has seen the crossing. Claiming too little costs nothing, since the flag never hides a plan's response.

The test is `TestAnActivationIsShallowUntilTheWatchedTriggerIsCrossed`.
