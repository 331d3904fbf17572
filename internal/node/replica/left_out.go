package replica

// LeftOut names the keeper offices that this office need not hear, and then the single keepers that it cannot count on.
func (r *Replica) LeftOut() (names []string) {
	m, out := r.signer.Manifest(), r.log.lists.LeftOut()
	for place, office := range r.panel.offices {
		if out.InBoth.Offices.Has(place) {
			names = append(names, m.Offices[office].ID)
		}
	}
	for _, s := range r.panel.panelists {
		if out.InEither.Keepers.Has(s.place) {
			names = append(names, m.ReplicaName(s.id))
		}
	}
	return names
}
