package replica

import "referendum/internal/base/smallset"

// LeftOut names the keeper offices that this office need not hear, and then the single keepers that it cannot count on.
func (r *Replica) LeftOut() []string {
	m, out := r.signer.Manifest(), r.log.lists.LeftOut()
	names := r.namesOf(out.InBoth.Offices)
	for _, s := range r.panel.panelists {
		if out.InEither.Keepers.Has(s.place) {
			names = append(names, m.ReplicaName(s.id))
		}
	}
	return names
}

func (r *Replica) namesOf(keeperOffices smallset.Set) (names []string) {
	for place, office := range r.panel.offices {
		if keeperOffices.Has(place) {
			names = append(names, r.signer.Manifest().Offices[office].ID)
		}
	}
	return names
}
