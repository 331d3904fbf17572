package federationtest

import "referendum/federation"

// WithGroup gives a spec the group "cash", whose questions need a majority in some areas if any are given.
func WithGroup(spec Spec, areas ...federation.Area) Spec {
	rule := federation.Rule{Majority: federation.MoreThanHalf, Areas: areas}
	if areas != nil {
		rule.AreaMajority = federation.MoreThanHalf
	}
	spec.Groups = []federation.Group{{ID: "cash"}}
	spec.Referenda = []federation.DraftReferendum{
		{ID: "cash-a", Options: []string{"yes", "no"}, Rule: rule},
		{ID: "cash-b", Options: []string{"yes", "no"}, Rule: rule},
		{ID: "cash-c", Options: []string{"initiative", "counter-proposal"}, Rule: rule},
	}
	return spec
}
