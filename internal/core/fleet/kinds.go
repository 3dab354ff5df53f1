package fleet

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"prearm/internal/core/shard"
)

// A kind is all that the log knows of one kind of [Command].
type kind struct {
	// when names the fields of which any makes a command one of this kind, and with the others that it may have.
	when, with string
	// needs is the least role that may set those fields. Zero is the authority, so tokens cannot use a new kind by default.
	needs Role
	// config says that it asks for a change of the fleet config, and not only of the books.
	config bool
	// subject returns what it touches, as a path that covers all those below it. Without one it can undo no other command.
	subject func(*Command) string
	// do returns its line for the audit log, if it has one.
	do func(*State, *Command) (string, *Refusal)
}

// A command is of the first of these kinds that it fits.
var kinds = []kind{
	// The cluster
	{when: "Found", do: func(s *State, c *Command) (string, *Refusal) { return s.found(c.Found), nil }},
	{when: "Loss", do: func(s *State, c *Command) (string, *Refusal) { return s.answerLoss(c.Loss), nil }},
	{when: "Reshape", config: true, subject: about("nodes/"), do: func(s *State, c *Command) (string, *Refusal) { return s.reshape(c.Reshape) }},
	{when: "Extend", config: true, subject: (*Command).extensionSubject, do: func(s *State, c *Command) (string, *Refusal) { return s.extend(c.Extend) }},
	{when: "Retire", config: true, subject: about("regions/"), do: func(s *State, c *Command) (string, *Refusal) { return s.retire(c.Retire) }},
	{when: "Move", config: true, subject: about("moves/"), do: func(s *State, c *Command) (string, *Refusal) { return s.move(c.Move) }},
	{when: "Reroute", do: func(s *State, c *Command) (string, *Refusal) { return "", s.reroute(c) }},
	{when: "Divide", do: quietly(func(s *State, c *Command) { s.divide(c.Divide, s.now(c)) })},
	{when: "Balance", config: true, do: (*State).rebalance},
	{when: "Upgrade", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.upgrade(c.Upgrade) }},

	// The contract
	{
		when: "Propose", with: "IfVersion", needs: Operate, config: true, subject: about("contract/"),
		do: func(s *State, c *Command) (string, *Refusal) { return "", s.propose(c) },
	},
	{when: "Retract", needs: Operate, config: true, do: (*State).retractIfProposed},
	{
		when: "Amend", with: "IfVersion", needs: Operate, config: true, subject: about("contract/"),
		do: func(s *State, c *Command) (string, *Refusal) { return s.amend(*c.Amend, c.IfVersion, s.now(c)) },
	},
	{
		when: "Arm", needs: Operate, config: true, subject: about("contract/"),
		do: func(s *State, c *Command) (string, *Refusal) { return s.arm(c.Arm, s.now(c)) },
	},
	{when: "NoBlock", with: "IfVersion", needs: Operate, config: true, subject: about("contract/"), do: (*State).findNoBlock},
	{when: "Advance", do: func(s *State, c *Command) (string, *Refusal) { return s.advance(c.Advance, s.now(c)), nil }},
	{when: "Widen", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.widen(c.Widen) }},
	{when: "Test", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.orderTest(c.Test.Signed, c.Test.Region) }},
	{when: "StopTest", needs: Operate, config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.stopTest(), nil }},

	// Access, and keys
	{
		when: "Grant", needs: Administer, config: true,
		subject: func(c *Command) string { return tokenSubject(c.Grant.Name) },
		do:      func(s *State, c *Command) (string, *Refusal) { return s.grant(*c.Grant) },
	},
	{
		when: "Withdraw", needs: Administer, config: true,
		subject: func(c *Command) string { return tokenSubject(c.Withdraw) },
		do:      func(s *State, c *Command) (string, *Refusal) { return s.withdraw(c.Withdraw) },
	},
	{
		when: "ResetTokens", config: true, subject: about("tokens/"),
		do: func(s *State, c *Command) (string, *Refusal) { return s.resetTokens(*c.ResetTokens), nil },
	},
	{when: "Provider", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.setProvider(c.Provider) }},
	{when: "SignIn", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.signIn(c.SignIn) }},
	{when: "Confirm", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.confirm(c.Confirm) }},
	{when: "Rekey", needs: Administer, config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.rekey(*c.Rekey), nil }},
	{when: "Rotate", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.rotate(*c.Rotate) }},
	{when: "Publish", with: "Follows", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.publish(c.Publish, c.Follows) }},

	// What operators are shown
	{
		when: "TimeZone", with: "Months", needs: Operate, config: true,
		do: func(s *State, c *Command) (string, *Refusal) {
			return s.setTimeZone(c.TimeZone, *cmp.Or(c.Months, new(shard.MonthOffsets)))
		},
	},
	{when: "Seen", do: quietly(func(s *State, c *Command) { s.recordSeen(c.Seen) })},
	{when: "Acknowledge", needs: Operate, do: func(s *State, c *Command) (string, *Refusal) { return s.acknowledge(c.Acknowledge, c.Actor) }},

	// The books
	{
		when: "Measure Trips", with: "Run HoldsRefused MustAgree", needs: Meter, subject: about("meter/"),
		do: func(s *State, c *Command) (string, *Refusal) { return s.measure(c, s.Time, s.Config.Envelope.Side) },
	},
	{when: "Replace", subject: about("meter/"), do: (*State).replaceTrace},
	{when: "Link", subject: about("clock/"), do: func(s *State, c *Command) (string, *Refusal) { return s.link(c.Link) }},
	{when: "TrustWall", subject: about("clock/"), do: func(s *State, c *Command) (string, *Refusal) { return s.trustWall(*c.TrustWall), nil }},
	{when: "Declare", subject: about("declarations/"), do: func(s *State, c *Command) (string, *Refusal) { return s.declare(c.Declare, s.moment()) }},
	{when: "Armed", do: func(s *State, c *Command) (string, *Refusal) { return "", s.recordArmed(c.Armed) }},
	{when: "Shelve", do: func(s *State, c *Command) (string, *Refusal) { return "", s.shelve(c.Shelve) }},
	{when: "Revise", with: "Shelved", needs: Operate, do: (*State).reviseIfKept},
	{
		when: "Exclude", needs: Operate,
		subject: func(c *Command) string { return fmt.Sprintf("exclusions/%d/%v/", c.Exclude.Event, c.Exclude.Device) },
		do:      func(s *State, c *Command) (string, *Refusal) { return s.exclude(c.Exclude, c.Bearer != nil) },
	},
	{
		when: "Close", with: "Shelved", needs: Operate,
		subject: func(c *Command) string { return fmt.Sprintf("closings/%d/", c.Close.Event) },
		do:      func(s *State, c *Command) (string, *Refusal) { return s.close(*c.Close, s.Config.Epoch) },
	},
	{
		when:    "Reopen",
		subject: func(c *Command) string { return fmt.Sprintf("closings/%d/", c.Reopen) },
		do:      func(s *State, c *Command) (string, *Refusal) { return s.reopen(c.Reopen) },
	},
	{when: "Retain", config: true, subject: about("retention/"), do: func(s *State, c *Command) (string, *Refusal) { return s.retain(*c.Retain) }},
	{when: "Expire", config: true, do: func(s *State, c *Command) (string, *Refusal) { return s.expire(c.Expire) }},

	// Devices
	{
		when: "Bar", config: true,
		subject: func(c *Command) string { return fmt.Sprintf("bars/%v/", c.Bar.Device) },
		do:      func(s *State, c *Command) (string, *Refusal) { return s.bar(*c.Bar) },
	},
	{when: "Reclaim", with: "KeyOwners", do: quietly(func(s *State, c *Command) { s.register.add(c.Reclaim, c.KeyOwners) })},
	{when: "Reclaimed", do: quietly(func(s *State, c *Command) { s.NamesInDoubt = s.NamesInDoubt && c.Reclaimed != s.Config.Epoch })},
	{when: "Receipt", do: quietly(func(s *State, c *Command) { s.takeReceipt(c.Receipt) })},
	{when: "Orders Claim Note", with: "KeyOwners Sought AlreadySo", needs: Operate, subject: (*Command).ordersSubject, do: (*State).orderAndNote},
}

// commonFields may be set in any command.
const commonFields = "ID Time Clocks Actor Bearer After"

func about(subject string) func(*Command) string {
	return func(*Command) string { return subject }
}

// quietly is for a kind that is neither refused nor audited.
func quietly(do func(*State, *Command)) func(*State, *Command) (string, *Refusal) {
	return func(s *State, c *Command) (string, *Refusal) {
		do(s, c)
		return "", nil
	}
}

func lists(names, name string) bool { return strings.Contains(" "+names+" ", " "+name+" ") }

// given returns the names of the command's own fields that are set.
func (c *Command) given() (names []string) {
	value := reflect.ValueOf(c).Elem()
	for i := range value.NumField() {
		if value.Field(i).IsZero() {
			continue
		}
		if name := value.Type().Field(i).Name; !lists(commonFields, name) {
			names = append(names, name)
		}
	}
	return names
}

// kind returns the zero kind for a command that does nothing.
func (c *Command) kind() kind {
	given := c.given()
	for _, k := range kinds {
		if slices.ContainsFunc(given, func(name string) bool { return lists(k.when, name) }) {
			return k
		}
	}
	return kind{}
}

// ChangesConfig reports whether the command asks for a change of the fleet config, and not only of the books.
func (c *Command) ChangesConfig() bool { return c.kind().config }

func (c *Command) subject() string {
	if subject := c.kind().subject; subject != nil {
		return subject(c)
	}
	return ""
}

// Needs returns the least role that may give the command, which is the greatest that any of its fields needs.
func (c *Command) Needs() Role {
	if c.HoldsRefused && c.Measure == nil || slices.ContainsFunc(c.Orders, Order.needsAuthority) {
		return Authority
	}
	needs := Meter
	if c.MustAgree { // it is an import
		needs = Operate
	}
	for _, name := range c.given() {
		least := Authority
		for _, k := range kinds {
			if lists(k.when, name) || lists(k.with, name) {
				least = min(least, cmp.Or(k.needs, Authority))
			}
		}
		needs = max(needs, least)
	}
	return needs
}

// do carries out a command, and returns its line for the audit log, if it has one.
func (s *State) do(c *Command) (string, *Refusal) {
	switch k := c.kind(); {
	case c.Found == nil && s.Config == nil:
		return "", refuse(Conflict, "the cluster is still being founded: try again")
	case c.Found == nil && c.Loss == nil && s.UnansweredLoss() != 0:
		return "", refuse(Conflict, "the cluster is beginning a new epoch: try again")
	case k.do == nil:
		return "", nil
	default:
		return k.do(s, c)
	}
}

func (s *State) now(c *Command) Now { return Now{s.Time, c.Clocks.Meter} }
