package replica

// SlowClocks returns no replica: the witnesses' clocks now show which are slow.
func (r *Replica) SlowClocks(uint8) uint8 { return 0 }

// ResumeClock does nothing, for the same reason.
func (r *Replica) ResumeClock(uint8) {}
