package fleet

import "fmt"

// A Change is what a [Command] asks for. It is a pointer, never nil, to one of the types in kinds.
type Change interface{ isChange() }

// kinds has a row for each [Change]. Its names are part of the format.
var kinds = []anyKind{
	// The cluster
	kind[Founding]{begins: "Found", do: surely(func(s *State, x *Founding) string { return s.found(&x.Config) })},
	kind[Loss]{under: "Loss", do: surely((*State).answerLoss)},
	kind[Reshape]{under: "Reshape", config: true, about: "nodes/", do: plainly((*State).reshape)},
	kind[Extension]{under: "Extend", config: true, aboutFor: (*Extension).subject, do: plainly((*State).extend)},
	kind[Retirement]{under: "Retire", config: true, about: "regions/", do: plainly((*State).retire)},
	kind[Move]{under: "Move", role: Customers, config: true, about: "moves/", do: (*State).move},
	kind[Rerouting]{under: "Reroute", do: (*State).reroute},
	kind[Division]{under: "Divide", do: func(s *State, x *Division, c *Command) (string, *Refusal) {
		s.divide(x, s.now(c))
		return "", nil
	}},
	kind[Rebalance]{begins: "Balance", config: true, do: quietly((*State).rebalance)},
	kind[Upgrade]{begins: "Upgrade", config: true, anyOrder: true, do: plainly(func(s *State, x *Upgrade) (string, *Refusal) { return s.upgrade(x.To) })},

	// The contract
	kind[Propose]{
		begins: "Propose", role: Operate, config: true, about: "contract/",
		do: func(s *State, x *Propose, c *Command) (string, *Refusal) { return "", s.propose(x, c) },
	},
	kind[Retract]{begins: "Retract", role: Operate, config: true, anyOrder: true, do: (*State).retractIfProposed},
	kind[Amend]{
		begins: "Amend", role: Operate, config: true, about: "contract/",
		do: func(s *State, x *Amend, c *Command) (string, *Refusal) {
			return s.amend(x, s.now(c))
		},
	},
	kind[Arming]{
		under: "Arm", role: Operate, config: true, about: "contract/",
		do: func(s *State, x *Arming, c *Command) (string, *Refusal) { return s.arm(x, s.now(c)) },
	},
	kind[NoBlock]{under: "NoBlock", role: Operate, config: true, about: "contract/", do: plainly((*State).findNoBlock)},
	kind[Advance]{under: "Advance", do: func(s *State, x *Advance, c *Command) (string, *Refusal) { return s.advance(x, s.now(c)), nil }},
	kind[ContinuousBooking]{under: "BookContinuous", role: Operate, config: true, about: "contract/", do: (*State).bookContinuous},
	kind[Lending]{under: "Lend", do: (*State).lend},
	kind[Widen]{begins: "Widen", config: true, do: plainly(func(s *State, x *Widen) (string, *Refusal) { return s.widen(x.Signed) })},
	kind[Test]{under: "Test", config: true, about: "test/", do: plainly(func(s *State, x *Test) (string, *Refusal) { return s.orderTest(x.Signed, x.Region) })},
	kind[StopTest]{under: "StopTest", role: Operate, config: true, about: "test/", do: surely(func(s *State, _ *StopTest) string { return s.stopTest() })},

	// Access, and keys
	kind[Grant]{
		begins: "Grant", role: Administer, config: true,
		aboutFor: func(x *Grant) string { return tokenSubject(x.Token.Name) },
		do:       plainly(func(s *State, x *Grant) (string, *Refusal) { return s.grant(x.Token) }),
	},
	kind[Withdraw]{
		begins: "Withdraw", role: Administer, config: true,
		aboutFor: func(x *Withdraw) string { return tokenSubject(x.Name) },
		do:       plainly(func(s *State, x *Withdraw) (string, *Refusal) { return s.withdraw(x.Name) }),
	},
	kind[ResetTokens]{
		begins: "ResetTokens", config: true, about: "tokens/",
		do: surely(func(s *State, x *ResetTokens) string { return s.resetTokens(x.Token) }),
	},
	kind[Provider]{under: "Provider", config: true, do: plainly((*State).setProvider)},
	kind[SignIn]{under: "SignIn", config: true, anyOrder: true, do: plainly((*State).signIn)},
	kind[Confirmation]{under: "Confirm", config: true, do: plainly((*State).confirm)},
	kind[Rekey]{under: "Rekey", role: Administer, config: true, anyOrder: true, do: surely(func(s *State, x *Rekey) string { return s.rekey(*x) })},
	kind[Rotate]{under: "Rotate", config: true, do: plainly(func(s *State, x *Rotate) (string, *Refusal) { return s.rotate(*x) })},
	kind[Publish]{
		begins: "Publish", config: true, anyOrder: true,
		do: plainly((*State).publish),
	},

	// What operators are shown
	kind[TimeZone]{
		begins: "TimeZone", role: Operate, config: true,
		do: plainly(func(s *State, x *TimeZone) (string, *Refusal) { return s.setTimeZone(x.Name, x.Months) }),
	},
	kind[Seen]{under: "Seen", do: quietly((*State).recordSeen)},
	kind[Acknowledge]{
		begins: "Acknowledge", role: Operate,
		aboutFor: func(x *Acknowledge) string { return alarmSubject(x.Alarm) },
		do:       func(s *State, x *Acknowledge, c *Command) (string, *Refusal) { return s.acknowledge(x.Alarm, c.Actor) },
	},

	// The books
	kind[Measure]{
		begins: "Measure Run Trips HoldsRefused MustAgree DryRun", roleFor: (*Measure).needs, about: "meter/",
		do: (*State).post,
	},
	kind[Deny]{begins: "Deny", do: plainly((*State).deny)},
	kind[Replace]{under: "Replace", about: "meter/", do: plainly((*State).replaceTrace)},
	kind[Link]{under: "Link", about: "clock/", do: plainly((*State).link)},
	kind[TrustWall]{begins: "TrustWall", about: "clock/", do: surely(func(s *State, x *TrustWall) string { return s.trustWall(x.Trust) })},
	kind[Declare]{under: "Declare", about: "declarations/", do: plainly((*State).declare)},
	kind[ContinuousDeclaration]{under: "DeclareContinuous", about: "declarations/", do: plainly((*State).declareContinuous)},
	kind[Armed]{under: "Armed", do: plainly(func(s *State, x *Armed) (string, *Refusal) { return "", s.recordArmed(x) })},
	kind[Shelving]{under: "Shelve", do: plainly(func(s *State, x *Shelving) (string, *Refusal) { return "", s.shelve(x) })},
	kind[Revise]{begins: "Revise", role: Operate, anyOrder: true, do: (*State).reviseIfKept},
	kind[Exclude]{
		under: "Exclude", role: Operate,
		aboutFor: func(x *Exclude) string { return fmt.Sprintf("exclusions/%d/%v/", x.Event, x.Device) },
		do:       func(s *State, x *Exclude, c *Command) (string, *Refusal) { return s.exclude(x, c.Bearer != nil) },
	},
	kind[Close]{
		under: "Close", role: Operate,
		aboutFor: func(x *Close) string { return fmt.Sprintf("closings/%d/", x.Event) },
		do:       plainly((*State).closeIfReplayed),
	},
	kind[Reopen]{
		begins:   "Reopen",
		aboutFor: func(x *Reopen) string { return fmt.Sprintf("closings/%d/", x.Event) },
		do:       plainly(func(s *State, x *Reopen) (string, *Refusal) { return s.reopen(x.Event) }),
	},
	kind[Retain]{
		begins: "Retain", config: true, about: "retention/",
		do: plainly(func(s *State, x *Retain) (string, *Refusal) { return s.retain(x.Period) }),
	},
	kind[FileEarnings]{under: "FileEarnings", anyOrder: true, do: quietly((*State).fileEarnings)},
	kind[FileAlmanac]{under: "FileAlmanac", do: quietly((*State).fileAlmanac)},
	kind[Expire]{under: "Expire", config: true, anyOrder: true, do: plainly((*State).expire)},

	// Devices
	kind[Bar]{
		under: "Bar", config: true,
		aboutFor: func(x *Bar) string { return fmt.Sprintf("bars/%v/", x.Device) },
		do:       plainly(func(s *State, x *Bar) (string, *Refusal) { return s.bar(*x) }),
	},
	kind[Removal]{under: "Removal", role: Customers, aboutFor: (*Removal).subject, do: (*State).remove},
	kind[Reclaim]{begins: "Reclaim", do: quietly(func(s *State, x *Reclaim) { s.register.add(x.Names, x.KeyOwners) })},
	kind[Reclaimed]{begins: "Reclaimed", do: quietly(func(s *State, x *Reclaimed) { s.NamesInDoubt = s.NamesInDoubt && x.Epoch != s.Config.Epoch })},
	kind[Receipt]{under: "Receipt", do: quietly((*State).takeReceipt)},
	kind[Ordering]{
		begins: "Claim Sought KeyOwners Note Orders AlreadySo AsSeen FirstRoutes", roleFor: (*Ordering).needs, aboutFor: (*Ordering).subject,
		do: (*State).orderAndNote,
	},
}

func (*Acknowledge) isChange()           {}
func (*Advance) isChange()               {}
func (*Amend) isChange()                 {}
func (*Armed) isChange()                 {}
func (*Arming) isChange()                {}
func (*Bar) isChange()                   {}
func (*Close) isChange()                 {}
func (*Confirmation) isChange()          {}
func (*ContinuousBooking) isChange()     {}
func (*ContinuousDeclaration) isChange() {}
func (*Declare) isChange()               {}
func (*Deny) isChange()                  {}
func (*Division) isChange()              {}
func (*Exclude) isChange()               {}
func (*Expire) isChange()                {}
func (*Extension) isChange()             {}
func (*FileAlmanac) isChange()           {}
func (*FileEarnings) isChange()          {}
func (*Founding) isChange()              {}
func (*Grant) isChange()                 {}
func (*Lending) isChange()               {}
func (*Link) isChange()                  {}
func (*Loss) isChange()                  {}
func (*Measure) isChange()               {}
func (*Move) isChange()                  {}
func (*NoBlock) isChange()               {}
func (*Ordering) isChange()              {}
func (*Propose) isChange()               {}
func (*Provider) isChange()              {}
func (*Publish) isChange()               {}
func (*Rebalance) isChange()             {}
func (*Receipt) isChange()               {}
func (*Reclaim) isChange()               {}
func (*Reclaimed) isChange()             {}
func (*Rekey) isChange()                 {}
func (*Removal) isChange()               {}
func (*Reopen) isChange()                {}
func (*Replace) isChange()               {}
func (*Rerouting) isChange()             {}
func (*ResetTokens) isChange()           {}
func (*Reshape) isChange()               {}
func (*Retain) isChange()                {}
func (*Retirement) isChange()            {}
func (*Retract) isChange()               {}
func (*Revise) isChange()                {}
func (*Rotate) isChange()                {}
func (*Seen) isChange()                  {}
func (*Shelving) isChange()              {}
func (*SignIn) isChange()                {}
func (*StopTest) isChange()              {}
func (*Test) isChange()                  {}
func (*TimeZone) isChange()              {}
func (*TrustWall) isChange()             {}
func (*Upgrade) isChange()               {}
func (*Widen) isChange()                 {}
func (*Withdraw) isChange()              {}
