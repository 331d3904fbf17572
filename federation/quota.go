package federation

// CopyQuota returns how many bytes each keeper's replica stores at most of an office's log.
func (m *Manifest) CopyQuota(office int) int64 {
	const base, perBallot = 1 << 30, 16 << 10
	o := &m.Offices[office]
	return base + perBallot*int64(o.RollSize())*int64(len(o.Referenda))
}
