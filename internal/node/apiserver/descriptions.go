package apiserver

// description returns what docs/openapi.json says of a route beyond its summary, if anything.
func description(pattern string) string {
	for _, d := range descriptions {
		if d.pattern == pattern {
			return d.text
		}
	}
	return ""
}

var descriptions = []struct{ pattern, text string }{
	{"GET /v1/alarms/history", "The cluster keeps the last 2,000."},

	{"PUT /v1/alarms/{id}/acknowledgement", "Give the severity that you saw. The answer is 409 if the alarm is now worse."},

	{"GET /v1/audit", "A page has fewer entries once their actions take 1 MiB. The five lines of an entry's hash have no newline " +
		"at the end, and the hash before the first entry is empty."},

	{"GET /v1/availability", "Every shard must answer. Without from, the list begins a day ago, or at the cluster's founding if that is later. " +
		"It includes the half hour that holds to.\n\n" +
		"Every answer is recorded before it is given. A correction begins a half hour's next revision when that is next " +
		"read. A half hour that is too old to be in the record is worked out afresh.\n\n" +
		"If the cluster's clock was wrong, the armed time moves to its true half hour once the clock is corrected. Where " +
		"it then straddles two, each gets only the part that surely fell in it. Disowning a device corrects the half " +
		"hours in which it was enrolled, in whichever regions."},

	{"GET /v1/backup", "It needs no quorum."},

	{"GET /v1/capacity", "Each shard is read during the call, through a committed log entry, so no figure is stale, and armed_w is their " +
		"sum as of one moment. A shard has 800 ms to answer, or up to 9 s while its leader and a majority of its replicas " +
		"can be reached.\n\n" +
		"The plans in force add up to at most 105% of share_limit_w plus borrowed_w. A region's equipment is what its " +
		"homes offer, whether or not its product admits them. Its lasting is how much of the offer would be left under " +
		"longer sustain times, and unstated_w is from homes that do not say.\n\n" +
		"The warning contract_short names a region if that is under 97% with its loans, though the fleet is not."},

	{"GET /v1/cluster", "A node that has just started has the warning node_waiting, until it has heard from the others."},

	{"GET /v1/continuous/log.csv", "The period may be up to 32 days. Every shard of the region must answer."},

	{"GET /v1/continuous/records.csv", "The period may be up to 32 days. Every shard of the region must answer."},

	{"PUT /v1/contract", "Whatever is left out is kept. A 422 for one of a block's values names it in errors, as in " +
		"body.blocks[0].shares_w.north.\n\n" +
		"A change that lowers a share or a cover, or changes the product, is first proposed to the shards that lose by " +
		"it, and to those that cover for them. So is a sale of a product that nobody else sold, if it comes within about " +
		"five hours before a shard is booked to turn to that product. It is recorded as sold only once all have accepted " +
		"it.\n\n" +
		"After you shorten the lease, older plans may be valid until long_plans_end. A block that asks for less than " +
		"those plans may give, in watts or as droop does after static, is refused if they could outlast its first lease. " +
		"So is an earlier end of a block. The error gives the earliest time that can be met.\n\n" +
		"Send Prearm-Partial: true if you only copied some share, product or term from the cluster. The contract then " +
		"does not end a time that a restore has forgotten."},

	{"DELETE /v1/contract/blocks/{from}", "Cancelling a block that is running counts as a change of the standing contract. It is refused as overselling " +
		"only if it makes a turn to a longer product, in a region with agents of 0.2.0 or earlier."},

	{"POST /v1/contract/declarations", "It cannot cover the future. Settle again afterwards, and the statements' share_source is declared. An hour whose " +
		"pay depends on a cover_percent that was left out for a forgotten time has cover_assumed."},

	{"POST /v1/contract/preview", "It also says what would be refused, and where more would be sold than is on offer."},

	{"GET /v1/customers/{customer}", "These are the devices that are named after the customer. Every shard must answer."},

	{"PUT /v1/customers/{customer}/region", "Beyond the day's allowance the answer is 403."},

	{"PUT /v1/customers/{customer}/removal", "Beyond the day's allowance the answer is 403."},

	{"POST /v1/decisions", "It lets a node go on without a stopped node or a lost disk. Send it to each node."},

	{"POST /v1/devices", "Up to 10,000 at once. New devices make two audit entries: one when the enrolment is recorded, and one when all " +
		"shards have answered. A fault can lose the second, so only the list of devices shows that a device is not " +
		"enrolled."},

	{"PUT /v1/devices/{id}/bar", "Only the fleet group needs a quorum."},

	{"POST /v1/events/{event}/statements", "If the live meter has only just started to read the nodes' clocks, this waits for up to 5 s.\n\n" +
		"If a device was revoked while the meter missed the event's start, the answer is 409 until most of that shard's " +
		"homes have reported, or for a minute after the event. If neither the meter nor most reports show which came " +
		"first, the device has a record.\n\n" +
		"The answer can also be 409 if no meter read the nodes' clocks for months, and most homes have over 64 reports " +
		"that may be of this time. Link that whole period, or trust the wall clocks."},

	{"GET /v1/events/{event}/statements/{revision}", "A revision's name can stand for its number, here and in the routes below this one. After a restore or an " +
		"accepted loss, names end in a hash. The revisions of a withdrawn event can still be read."},

	{"GET /v1/events/{event}/statements/{revision}/records.csv", "It is compressed if you accept gzip. The answer is 410 if retention has deleted its reports, or a restore or an " +
		"accepted loss has lost some. The header Prearm-Lacking-Shard names any shard that could not be read when the " +
		"revision was made."},

	{"GET /v1/events/{event}/statements/{revision}/records.parquet", "As records.csv. Forgetting a device changes only the cell with its name, but other bytes too, since the file is " +
		"compressed."},

	{"GET /v1/feed", "A cursor is text with no order of its own.\n\n" +
		"An event's item comes when the meter's trace shows a dip or its end, or when later samples alter it or take it " +
		"away. An alarm's comes a few seconds after it happens. An item about devices comes once their shard has obeyed, " +
		"even if they were so already, and devices.moved once they have arrived. A gap is a time that a restore or an " +
		"accepted loss has forgotten."},

	{"GET /v1/frequency", "It needs no quorum at a node that has a replica of the fleet group."},

	{"POST /v1/meter", "A live meter reads each node's clock about once a second, with GET /v1/clock, and posts those round trips as " +
		"trips, with its samples. It times both by one clock that never jumps, called a run. It names the run by its " +
		"boot, and by stepped_ms, which is how far it has followed steps of its wall clock since then.\n\n" +
		"A post with no boot is a recording. It adds only times that have not been measured.\n\n" +
		"The answer is 409, and no sample is taken, in five cases. The post is all calm, and its clock has yet to catch " +
		"up with the end of the trace. The trace's clock would put it over a minute in the future. It falls under 49.76 " +
		"Hz where another meter posted no event, so that one sensor is faulty. Nothing connects its clock to the trace, " +
		"and it has a dip at a time that has samples, or in any hole but the latest. Or it has a dip that spans two runs, " +
		"whose clocks differ by over 0.5 s."},

	{"PUT /v1/meter", "Later posts cannot change the period. Settle its remaining events again. Send a recording of over 100,000 " +
		"samples in parts, each with whole_from and whole_to. At most 4,096 separate periods can be replaced, and each " +
		"hole in a recording begins another.\n\n" +
		"An event with excluded devices is protected. A replacement is refused if it overwrites a sample within 5 s of " +
		"one. Any part is refused if one is within 35 s of the whole period."},

	{"POST /v1/meter/undated", "Send a dip here if it stays refused. The cluster seeks its length and depth in the homes' reports from the " +
		"trace's gaps: the last 64, within 31 days.\n\n" +
		"It is imported if over half of the enrolled homes, not counting any one of them, reported it at just one time. A " +
		"home counts only if it has checked in since the last of those gaps. A recording may have 16 events, and as many " +
		"homes must have reported each that is clearly past the trigger.\n\n" +
		"Otherwise the answer is 409, as it is if an event of that period looks the same. Try again once more homes have " +
		"reported."},

	{"POST /v1/revocations", "All are revoked or none, in one audit entry."},

	{"POST /v1/skips", "Only that group needs a quorum."},

	{"GET /v1/strays", "The answer can be 409 if no meter read the nodes' clocks for months, as in settling."},

	{"DELETE /v1/tokens/{name}", "The token stops at once, but this is confirmed only when the shards have taken the changes that it made. Until " +
		"then the answer is a 503 that names a shard."},
}
