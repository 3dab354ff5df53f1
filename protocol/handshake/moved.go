package handshake

import (
	"slices"

	"prearm/protocol/checkin"
	"prearm/protocol/directory"
	"prearm/protocol/unit"
)

// A movedNode is one of the directory's nodes, at the addresses of its newest signpost.
type movedNode struct {
	*directory.Node
	made unit.UTC
}

// whereIs returns a node at its present addresses. When nothing answers, it gives the directory's by turns.
func (c *Client) whereIs(listed *directory.Node) *directory.Node {
	moved, ok := c.moved[listed.ID]
	if !ok || c.unanswered > maxUnanswered && c.unanswered/maxUnanswered%2 == 1 {
		return listed
	}
	return moved.Node
}

// followSignpost takes a reply's signpost. A reply that sends the device to a node, and has no place for it, says that the node is where the directory has it.
func (c *Client) followSignpost(reply *checkin.Reply) {
	if c.kept.Directory == nil || reply.Signpost == "" && c.moved == nil {
		return
	}
	s, err := directory.ReadSignpost([]byte(reply.Signpost))
	if sentTo := reply.Gateways[0]; !slices.ContainsFunc(s.Places, func(p directory.Place) bool { return p.Node == sentTo }) {
		delete(c.moved, sentTo)
	}
	news := slices.DeleteFunc(slices.Clone(s.Places), func(p directory.Place) bool {
		old, known := c.moved[p.Node]
		return c.kept.Directory.Node(p.Node) == nil || known && (s.Made <= old.made || p.UDP == old.UDP && p.HTTPS == old.HTTPS)
	})
	if err != nil || len(news) == 0 || !s.Valid(c.kept.Directory) {
		return
	}
	if c.moved == nil {
		c.moved = map[uint16]movedNode{}
	}
	for _, p := range news {
		n := *c.kept.Directory.Node(p.Node)
		n.UDP, n.HTTPS = p.UDP, p.HTTPS
		c.moved[p.Node] = movedNode{&n, s.Made}
	}
}
