package api

// An Upgrade commits a cluster to a format. There is no way back but a backup.
type Upgrade struct {
	Format int    `json:"format" minimum:"1" maximum:"254" doc:"Every node must be running, with a program that has it."`
	GiveUp string `json:"give_up,omitempty" doc:"The revision that holds up a committed upgrade, as EVENT/REVISION. It keeps its totals, and will have no files."`
}

// CommonFormat returns the newest format that every node could run, or zero if some node does not answer.
func (c *Cluster) CommonFormat() int {
	common := 0
	for i, n := range c.Nodes {
		if i == 0 || n.NewestFormat < common {
			common = n.NewestFormat
		}
	}
	return common
}
