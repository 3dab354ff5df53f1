# B585: a third dip pays nothing

Open. A tester of [K14](K14-a-second-dip-paid-nothing.md)'s fix played a dip to 49.5 Hz under `nordic-fcr-d-up-static`, and two to 49.87 Hz, which began 18 s and 81 s after it. There was no fault.
The third had an error of a third of the share, and a pay factor of 0, in both of two runs. Put 38 s later, it was paid in full.

Each release puts load that is still off on a new ramp (`ending.release`), so that a server cannot make ramps add up (promise 9). The deep dip's load so stays off for up to 75 s after the second dip, while the score allows it for 75 s after the first.

Letting the score follow such chains is easy, and was not done: the fleet truly takes longer to ease down than its product says. Keeping the first ramp needs another argument for promise 9, which was not attempted.
`TestShallowDipsDoNotKeepADeepOnesLoadOff` shows it.
