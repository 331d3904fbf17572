package ballotbox

// PaperByTown is [record.Amendments.PaperByTown] for a lane.
func (b *Box) PaperByTown(lane int) []uint64 { return b.amendments.lanes[lane].PaperByTown() }

// Split is [record.Amendments.Split] for a lane.
func (b *Box) Split(lane int) []byte { return b.amendments.lanes[lane].Split() }
