package ballotbox

// PaperByTown is [record.Amendments.PaperByTown] for a lane.
func (b *Box) PaperByTown(lane int) []uint64 { return b.amendments.lanes[lane].PaperByTown() }
