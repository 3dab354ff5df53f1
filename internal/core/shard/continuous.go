package shard

import "prearm/protocol/unit"

// continuousFloor returns the shares of the continuous plans that homes surely hold.
func (s *Shard) continuousFloor() unit.Watts { return 0 }

// continuousShare returns one home's part of that.
func (s *Shard) continuousShare(position int) unit.Watts { return 0 }
