package replica

// SealedEntry returns an entry as the keepers store it.
func (r *Replica) SealedEntry(index uint64) ([]byte, error) {
	e, err := sealedLog{r.log}.Sealed(index)
	return e.Bytes, err
}

// OverlooksWork reports whether Raft has something to do, and no turn is going to see to it.
func (r *Replica) OverlooksWork() bool {
	return r.err == nil && !r.superseded && r.settled && r.node != nil && (r.node.HasReady() || r.hasToApply() || r.hasToExamine())
}

// WriteListsAsEarlier has this process write lists that do not say whether an order made them, as release 0.11.0 did.
func (r *Replica) WriteListsAsEarlier() { r.panel.doubtsLists = false }
