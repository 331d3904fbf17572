package keeper

// Unstarted returns the ids of the offices that have told this keeper of no entry. It cannot say that of a copy which it has lost.
func (k *Keeper) Unstarted() (ids []string) {
	for _, c := range k.copies {
		if c.durable && c.memory.Known && c.memory.Reached.IsClaim() {
			ids = append(ids, k.manifest.Offices[c.office].ID)
		}
	}
	return ids
}
