package federationtest

import (
	"math/rand/v2"
	"slices"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/sig"
)

// The classes of [WithClasses].
const (
	Citizen = iota
	Abroad
	Foreign
)

// WithClasses is [Flat] with three classes. Only M0 has any but citizens, and there each class has two spare
// credentials. Citizens at home and abroad vote on "federal", and all who live in M0 on "local".
func WithClasses(citizens, abroad, foreign int, others ...int) Spec {
	spec := Flat(append([]int{0}, others...)...)
	spec.Classes = []federation.Class{
		Citizen: {ID: "citizen", Name: "Citizens", Number: "1"},
		Abroad:  {ID: "abroad", Name: "Citizens abroad", Number: "2"},
		Foreign: {ID: "foreign", Name: "Foreign residents", Number: "3"},
	}
	for class, voters := range []int{citizens, abroad, foreign} {
		spec.Offices[0].Cohorts = append(spec.Offices[0].Cohorts, federation.Cohort{Class: class, Headcount: federation.Headcount{Voters: voters, Reserve: 2}})
	}
	for i, voters := range others {
		spec.Offices[1+i].Cohorts = []federation.Cohort{{Class: Citizen, Headcount: federation.Headcount{Voters: voters}}}
	}
	spec.Referenda = []federation.DraftReferendum{
		{ID: "federal", Franchise: federation.Franchise{Classes: []int{Citizen, Abroad}}},
		{ID: "local", District: "M0", Franchise: federation.Franchise{Classes: []int{Citizen, Foreign}}},
	}
	return spec
}

// WithLanes returns the places on an office's roll that have a right to just some lanes. Those of the reserve come last.
func (f *Federation) WithLanes(office int, lanes federation.Lanes) (places []int) {
	for place := range f.Rolls[office].Len() {
		if f.Manifest.Offices[office].LanesAt(place) == lanes {
			places = append(places, place)
		}
	}
	return places
}

func countCohorts(draft *federation.DraftOffice, cohorts []federation.Cohort) {
	draft.Cohorts, draft.Places, draft.JoinedRoots = cohorts, slices.Clone(draft.Places), make([]merkle.Hash, 1+len(draft.Places))
	for _, c := range cohorts {
		draft.RollSize, draft.Reserve, draft.Paper = draft.RollSize+c.Voters, draft.Reserve+c.Reserve, draft.Paper+c.Paper
		if c.Place > 0 {
			draft.Places[c.Place-1].Voters += c.Voters
		}
	}
}

// enrolCohorts draws the rolls of the offices that have cohorts, once the draft has its referenda.
func (f *Federation) enrolCohorts(random *rand.ChaCha8) {
	if !slices.ContainsFunc(f.Draft.Offices, func(o federation.DraftOffice) bool { return len(o.Cohorts) > 0 }) {
		return
	}
	m := must.Get(f.Draft.Outline())
	for office := range m.Offices {
		if len(m.Offices[office].Cohorts) == 0 {
			continue
		}
		draft, owners := &f.Draft.Offices[office], map[sig.PublicKey]federation.Credential{}
		var handedIn []*federation.Roll
		for place := range draft.JoinedRoots {
			handedIn = append(handedIn, drawPlace(m, office, place, owners, random))
			draft.JoinedRoots[place] = handedIn[place].Root()
		}
		roll := must.Get(m.JoinRolls(office, handedIn...))
		f.Rolls[office], draft.RollRoot, draft.TownsHash = roll, roll.Root(), roll.TownsHash()
		for i := range roll.Len() {
			f.Credentials[office] = append(f.Credentials[office], owners[roll.Key(i)])
		}
	}
}

// drawPlace returns the roll that a place would hand in, and notes the credential of each key.
func drawPlace(m *federation.Manifest, office, place int, owners map[sig.PublicKey]federation.Credential, random *rand.ChaCha8) *federation.Roll {
	o := &m.Offices[office]
	label := federation.Label{Office: federation.FoldID(o.Sharers()[place].ID)}
	var divisions []federation.Division
	for position, c := range o.CohortsOf(place) {
		drawn := make([]federation.Credential, c.Voters+c.Reserve)
		for i := range drawn {
			drawn[i] = must.Get(federation.NewClassCredential(label.Office, position, random))
		}
		keys := federation.PublicKeys(drawn)
		for i := range keys {
			if i < c.Paper {
				keys[i] = federation.NewPaperKey(random)
			}
			owners[keys[i]] = drawn[i]
		}
		divisions = append(divisions, federation.Division{Electorate: keys[:c.Voters], Reserve: keys[c.Voters:]})
		if len(m.Classes) > 0 {
			label.Classes = append(label.Classes, federation.FoldID(m.Classes[c.Class].ID))
		}
	}
	return must.Get(federation.NewDividedRoll(label, divisions...))
}
