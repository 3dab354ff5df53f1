# When the site's meter is believed

Self-consumption and the site's limits both work out the rest of the house: the meter's figure, less what the devices draw. That is right only if the figure is as new as the devices' own readings.
The agent took that for granted after 2 s. A meter that [stuck, or gave a figure every 10 s](bugs/P3600-a-meter-that-does-not-show-a-step.md), had each step of the battery put down to the house, which called for another step.

**The rule.** The agent knows one thing about the site for certain: the steps that it asked for, and saw its devices take. `meterCheck` passes a reading on only if it has moved by half of such a step. Until then, what the meter showed before stands.
After 10 s it counts as silent, so 5 s later the inverter takes over and the limits go by `solar_w` and `load_w`. It is believed again once it moves by 100 W.

These options were thought through, and not built:

| option | why it lost |
|---|---|
| Have the probe refuse a slow meter | Meters that update every 10 s are ordinary, and a meter can stick after its probe |
| Wait 10 s after every step | A prompt meter would follow the house five times as slowly, and a stuck one would still run away |
| Doubt a figure that never changes | A quiet house on a coarse meter gives one too |
| Go by measured steps alone | An inverter that is left alone moves just so as to keep the meter still |
| Ask for a move in the step's direction | A burst of sun that hides a step would be ignored, just when the limit needs it |
| Let the limits wait only 5 s | On a slow meter each step would end the belief, which cuts the battery, which is a step |

**What it cannot see.** A meter that sticks while the agent takes no step looks like a quiet house. The first step on its word may then pass a limit, for up to 15 s. A meter on the wrong wire, or with the wrong sign, moves, and so is believed.
