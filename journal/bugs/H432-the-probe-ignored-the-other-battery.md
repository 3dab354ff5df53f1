# H432: the probe ignored the site's other battery

Fixed. A tester of homes saw a site export 5,680 W of its 3,680 for 5 s, while one battery was probed and another gave 2 kW.

With no meter the probe took only `solar_w` off the limit. It now reads the other batteries first, and takes off what they give, for either limit.
Taking off their ratings would have needed no reading, but leaves nothing to probe with at most sites.

The test is `TestAProbeLeavesAnotherBatteryWhatItExports`. The cost is that such a probe fails, and says why, if another battery cannot be read. They are read once, before it begins.
