package audit

import (
	"maps"

	"referendum/record"
)

// noteVoided keeps what the late orders of a town below its floor have taken off its list.
func (w *walker) noteVoided(at place, voided uint64) {
	w.update(func(r *Report) {
		if r.Voided == nil {
			r.Voided = map[int]record.Voided{}
		}
		if r.Voided[at.referendum] == nil {
			r.Voided[at.referendum] = record.Voided{}
		}
		r.Voided[at.referendum][at.office] = voided
	})
}

// checkStatedDropped holds a certificate, which may be nil, against the late orders of the towns below their floor.
// A town whose orders are not known proves nothing against it. If the audit was to read them, it is incomplete.
func (a auditor) checkStatedDropped(seal *record.Seal, c *record.Certificate) error {
	if c == nil || !record.DroppedMayGiveWay(a.manifest, seal.Referendum) {
		return nil
	}
	shown, most := record.Voided{}, record.Voided{}
	maps.Copy(shown, a.report.Voided[seal.Referendum])
	for _, town := range seal.MayHaveDropped(a.manifest) {
		voided, known := shown[town]
		if !known {
			voided = a.manifest.Electorate(town, seal.Referendum) + a.manifest.Offices[town].Reserve
		}
		if most[town] = voided; !a.selected(town) {
			shown[town] = voided
		}
	}
	switch {
	case c.HidesDropped(a.manifest, seal, most):
		return invalid("the certificate states fewer dropped ballots than the seals and the later orders leave")
	case c.HidesDropped(a.manifest, seal, shown):
		return errNoOrdersForVoided
	}
	return nil
}
