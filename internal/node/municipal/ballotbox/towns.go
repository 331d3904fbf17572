package ballotbox

// PaperByTown is [record.Entitlements.PaperByTown] for a lane.
func (b *Box) PaperByTown(lane int) []uint64 { return b.orders.lanes[lane].PaperByTown() }

// Split is [record.Entitlements.Split] for a lane.
func (b *Box) Split(lane int) []byte { return b.orders.lanes[lane].Split() }
