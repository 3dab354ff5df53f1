# N31: with every node short of a link, changes waited

- **Status.** Fixed: calls [go round a broken link](../detours.md). The rest of this page is the earlier, partial fix, which stays for two nodes that no third one joins.
- **Found by** a tester of the fix of N30, on real processes, at e76cecf. [N30](N30-one-broken-link-stops-changes.md)'s page gave it as a limit.
- **Symptom.** One node of five was down, two links were broken, and each node led a group. A confirmed change from droop to static was not ordered, so 0.1% of what was sold was armed, and an enrolment failed at every node.
- **Cause.** Every node had as many connections as every other, so no leader made way. By a model of the rule, from other starting places leaders could change places for ever.
- **Fix.** A connection to the fleet group's leader outweighs all others, so the other leaders gather round it. It makes way itself only for a node that reaches more peers, and no fewer leaders.
- **Test.** `apiserver.TestLeadersGatherThoughEveryNodeHasLostALink` fails without it. About 160 other sets of up to five broken links were played once each in virtual time, from the leaders' first places. All with up to three passed, and four with more did not.
- **Run again.** The same script on real processes: static was armed at the first look, after 10 s, and three of the four nodes enrolled. The fourth does not reach the fleet group's leader. N30's script still passes.
- **Cost.** More elections while several links are down. The number in a probe's answer is two bytes longer.
- **What that left.** With four or more links broken among five nodes, leaders can stay apart or keep moving. One test was expected to fail: with a ring of five links left, they did so in 10 plays of 30.
  From some starting places, three can leave two shards' leaders apart, which cannot then lend to each other. Another showed that, and was expected to fail. Neither was run on real processes.
- **What failed.** In the model, with every set of up to five broken links: the weight alone, and a fleet group's leader that moves for peers alone. Each left some sets apart or moving, as this rule does. A node sees only its neighbours' counts.
  Passing calls on through a third node should end this, and was not tried.
- **Attacked.** The first script, on real processes, gave the same result. The expected failure was played 12 times, and 4 times under `-race`, and always failed with its symptom.
  Of its 160 plays, 20 gathered by luck, and never more than 4 of 10. So all ten would about once in a billion.
- **The tests now.** With detours, leaders need not gather. So the two expected failures became `apiserver.TestLeadersAreInTouchThoughThreeLinksAreBroken` and `apiserver.TestLeadersAreInTouchThoughHalfOfTheLinksAreBroken`.
  They break the same links, and still demand that the leaders rest. They also demand that every node reads every shard and can enrol, which the old ones did not.
