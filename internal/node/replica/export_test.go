package replica

// SealedEntry returns an entry as the keepers store it.
func (r *Replica) SealedEntry(index uint64) ([]byte, error) {
	e, err := sealedLog{r.log}.Sealed(index)
	return e.Bytes, err
}
