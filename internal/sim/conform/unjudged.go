package conform

// unjudgedRules are listed in every full run, so that a pass claims no more than was seen.
var unjudgedRules = []Rule{
	unseen("clock", "what-a-device-must-do", "Its clock is monotonic, counts suspend, and is good to 500 ppm.", "the test is the clock"),
	unseen("sensor", "responding", "It reads the frequency at 20 Hz or faster (rule 10).", "the test is the sensor"),
	unseen("equipment", "curves", "The equipment obeys in time, and delivery is measured against its baseline.", "the test's battery is ideal"),
	unseen("disk-sync", "plans", "What it syncs outlasts a real power cut (rules 1, 5 and 12).", "a killed process loses nothing that it has written"),
	unseen("secrets", "the-credential", "Its key stays secret, and its nonces and request ids are random.", "a few messages cannot show that"),
	unseen("https", "transport", "It tries HTTPS when UDP is blocked.", "the harness carries only datagrams"),
	untried("switched-loads", "request", "A heater or a charger offers all or nothing, and keeps within its rating."),
	untried("overlap", "responding", "A new dip before the load is restored keeps the old response's end (rules 13 and 15)."),
	untried("storm-resends", "numbers", "From a release until it is re-armed, resends have their own turns and waits (rule 3)."),
	untried("long-reports", "responding", "Long reports go in parts, and full storage merges reports (rules 16 and 18)."),
	untried("undated-reports", "responding", "A report with no good fix is held back, and given bounds (rule 16)."),
	untried("extreme-values", "extreme-values", "No reply leaves it unable to go on."),
	untried("changing-nodes", "the-directory", "It follows a long directory, gateways and a new credential."),
	untried("other-grids", "other-products", "It mirrors the high side and follows a 60 Hz grid, or refuses their credentials."),
	untried("optional-parts", "reply", "Any of these that it uses is right: signposts, later fallbacks, pacing, slow, tests and managed batteries."),
	untried("continuous", "a-continuous-product", "If it serves FCR-N or another continuous product, it keeps that plan, its line, its trace and its tallies."),
}

func unseen(name, section, says, why string) Rule {
	return Rule{Name: name, Link: page + section, Says: says, unjudged: "cannot be seen from outside: " + why}
}

func untried(name, section, says string) Rule {
	return Rule{Name: name, Link: page + section, Says: says, unjudged: "has no trial"}
}
