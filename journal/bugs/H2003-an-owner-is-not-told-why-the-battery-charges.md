# H2003: an owner was not told why the battery charged against the schedule

Fixed. A tester booked a block of 2 kW, and looked at the home as its owner would.

The schedule said to discharge at 5 kW, and the battery bought 2.8 kW from the grid. The status had no note, and the page said "beside the reserve, it may draw 2.8 kW" of a battery that was made to. An owner would take that for a fault.
The manual also said that it charges by no more than its part of the sale, which was 2.2 kW. The sum adds what fetches its cushion in 20 minutes.

The page, the status and the MQTT status now say that it is charging, or discharging, for what the aggregator has sold. The manual has the true bound. The test is `TestAComingSale`.
