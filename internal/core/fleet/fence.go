package fleet

import (
	"fmt"
	"slices"
	"strings"

	"prearm/internal/core/directive"
)

// A change that its sender has given up may still be on its way: in a proxy, or between two nodes. It must not
// undo what the sender does next (promise 6). So it says which Turn its sender had seen, and the log refuses it if
// the same sender, or the authority, has touched the same thing since. A sender that is still waiting sends it again.
// Other tokens' changes do not count, or a thief could keep the operator from ever making one.

// maxMarks bounds the changes that a Fence remembers.
const maxMarks = 1024

// A Turn counts the changes that have passed the fence. The count can go back when an epoch begins.
type Turn struct{ Epoch, Number uint64 }

// A Fence remembers who last touched what.
type Fence struct {
	// Last is the number of the newest mark, and Forgotten that of the newest that was dropped for room.
	Last, Forgotten uint64
	Marks           []Mark
}

// A Mark is an actor's last change of one subject.
type Mark struct {
	Number         uint64
	Actor, Subject string
}

// Turn returns the turn that a change may name if it is sent now.
func (s *State) Turn() Turn { return Turn{s.Config.Edition().Epoch, s.Fence.Last} }

func (x *Extension) subject() string {
	if x.Regions == nil {
		return ""
	}
	return "regions/"
}

func (x *Ordering) subject() string {
	switch {
	case len(x.Orders) > 0 && x.Orders[0].Edit != nil:
		return "edits/"
	case len(x.Orders) == 0 || x.Orders[0].Suspension.Action == 0:
		return ""
	case x.Orders[0].Suspension.Action == directive.ResumeAll:
		return "suspensions/"
	default:
		return fmt.Sprintf("suspensions/%v/", x.Orders[0].Suspension.Device)
	}
}

func tokenSubject(name string) string {
	if CheckTokenName(name) != nil {
		return "" // there can be no such token, and the name may be of any length
	}
	return "tokens/" + name + "/"
}

func alarmSubject(id uint64) string { return fmt.Sprintf("alarms/%d/", id) }

// passFence refuses a command that a later one has overtaken, and otherwise marks it. One that then
// changes nothing, or is refused, is marked too: its sender has been told how things stand.
func (s *State) passFence(c *Command) *Refusal {
	subject := c.subject()
	if c.After == nil || subject == "" {
		return nil
	}
	if c.After.Epoch != s.Turn().Epoch || s.Fence.touched(subject, c.Actor, c.After.Number) {
		return refuse(Overtaken, "a later change has overtaken this one, which would undo it: if it is still wanted, send it again")
	}
	if _, proposes := c.Change.(*Propose); !c.PostsMeter() && !proposes { // posts may come in any order, and a proposal's Amend comes at the same turn
		s.Fence.mark(subject, c.Actor)
	}
	return nil
}

// touched reports whether the actor or the authority may have touched a subject since the given number.
func (f *Fence) touched(subject, actor string, since uint64) bool {
	return since < f.Forgotten || since > f.Last || slices.ContainsFunc(f.Marks, func(m Mark) bool {
		return m.touches(subject, since) && (m.Actor == actor || m.Actor == AuthorityActor)
	})
}

func (m Mark) touches(subject string, since uint64) bool {
	return m.Number > since && (strings.HasPrefix(m.Subject, subject) || strings.HasPrefix(subject, m.Subject))
}

func (f *Fence) mark(subject, actor string) {
	f.Last++
	f.Marks = slices.DeleteFunc(f.Marks, func(m Mark) bool { return m.Actor == actor && m.Subject == subject })
	f.Marks = append(f.Marks, Mark{f.Last, actor, subject})
	if len(f.Marks) > maxMarks {
		f.Forgotten = f.Marks[0].Number
		f.Marks = f.Marks[1:]
	}
}
