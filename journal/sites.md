# A site with several devices

**Today.** One agent runs a site's devices, with one sensor, one page and one export limit. Each is still enrolled, planned and paid by itself.

**The problem.** A battery and a charger needed two agents and two pages, and nothing linked them. On a connection of 3.68 kW, a 5 kW battery was offered whole. The owner could neither see a response nor change a limit.

## Options

These were weighed by argument.

- *Enrol the site as one device.* Its response would be part step and part line, which no plan has, and the two have different baselines.
- *Let the battery count on the car to absorb its power.* The car may be shed in the same dip, or leave. So no load is counted on, and a load is not offered if the site needs it to stay within the limit.
- *Subtract the battery's reading from the site meter's.* They are not read at one moment. At a response's start the meter shows 3 kW that the battery does not yet, which looks like sun, and would cut the response short.
  **Chosen:** compare each reading with the least and most that the devices drew in the two seconds either side, and move the estimate only as far as that forces. In 34 phases of a dip against the meter, half of them with a meter a second late, no response was trimmed. A real rise of sun was obeyed within 4.5 s.
- *Let the page rewrite the agent's file.* The packaged agent may not write it, and its comments would go. The page's limits are kept in the state folder, with the file's at that time, so whichever was changed last stands.
- *List the device's reports as its past responses.* They stop at the release, and a battery that ran for 62 s would show 22. The agent keeps its own account, up to the hand-back.

## Not solved

A battery that follows the house's load backs off when the car is shed, unless it is responding too. The grid then gets less than the car's record says. Only a baseline at the site's meter would show that.
