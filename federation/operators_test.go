package federation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// layout reads offices written as "id parent operator", with a dash for none.
func layout(offices ...string) (drafts []DraftOffice) {
	for _, office := range offices {
		f := strings.Split(strings.ReplaceAll(office, "-", ""), " ")
		drafts = append(drafts, DraftOffice{ID: f[0], Parent: f[1], Operator: f[2]})
	}
	return drafts
}

func TestALayoutInTooFewHandsIsRefused(t *testing.T) {
	for want, offices := range map[string][]DraftOffice{
		`"a" would run both N and its relays`: layout("LV - b", "N LV a", "S LV a", "E LV a", "W LV a"),
		`"a" would run both N and its holder`: layout("LV - b", "N LV a", "S LV a", "E LV a", "W LV c"),
		`"b" would run all the keepers of N`:  layout("LV - b", "N LV a", "S LV b", "E LV b", "W LV b"),
	} {
		if err := CheckLayout(offices); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %s, got %v", want, err)
		}
	}
	if err := CheckLayout(layout("LV - -", "N LV -", "S LV -")); err != nil {
		t.Errorf("offices that run their own machines: %v", err)
	}
}

// The choice is greedy, so it is held against what would be possible at all.
func TestALayoutIsRefusedOnlyIfNoChoiceOfRolesWouldDo(t *testing.T) {
	t.Parallel()
	random, verdicts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 500 {
		names := []string{"a", "b", "c", "d"}[:2+random.IntN(3)]
		operator := func() string { return names[random.IntN(len(names))] }
		offices := layout("LV - "+operator(), "P0 LV "+operator(), "P1 LV "+operator())
		for town := range 4 + random.IntN(12) {
			offices = append(offices, DraftOffice{ID: fmt.Sprint("M", town), Parent: fmt.Sprint("P", town%2), Operator: operator(), RollSize: 1 << random.IntN(21)})
		}
		err, possible := CheckLayout(offices), !slices.ContainsFunc(offices, func(o DraftOffice) bool { return !canHaveRoles(offices, o) })
		if verdicts[possible]++; (err == nil) != possible {
			t.Fatalf("possible: %v, but got %v for %+v", possible, err, offices)
		}
	}
	if verdicts[true] < 50 || verdicts[false] < 50 {
		t.Errorf("the layouts are too alike: %v", verdicts)
	}
}

func canHaveRoles(offices []DraftOffice, o DraftOffice) bool {
	isTown := func(o DraftOffice) bool { return o.ID[0] == 'M' }
	strangers, towns, keepers := 0, 0, map[string]bool{}
	for _, other := range offices {
		if other.Operator != o.Operator {
			strangers, towns = strangers+1, towns+oneIf(isTown(other))
		}
		if other.Operator != o.Operator || other.ID == o.Parent || !isTown(o) && other.ID != o.ID {
			keepers[other.Operator] = true
		}
	}
	return len(keepers) > 1 && (!isTown(o) || strangers >= MaxHolders && towns > 0)
}

func chosenFor(t *testing.T, offices []DraftOffice) *Manifest {
	m, err := (&Draft{Offices: offices}).resolve()
	if err != nil || m.linkChildren() != nil {
		t.Fatal(err)
	}
	m.chooseKeepers(m.Operators())
	return m
}

func TestNoOtherOfThreeOperatorsRunsThreeOfAnOfficesKeepers(t *testing.T) {
	random, names := rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c"}
	for range 100 {
		offices := layout("LV - a", "P0 LV b", "P1 LV c")
		for town := range 6 + random.IntN(30) {
			operator := names[town%3]
			if town >= 6 {
				operator = names[random.IntN(3)]
			}
			offices = append(offices, DraftOffice{ID: fmt.Sprint("M", town), Parent: fmt.Sprint("P", random.IntN(2)), Operator: operator})
		}
		offices[3].Parent, offices[4].Parent = "P0", "P1"
		for i, o := range chosenFor(t, offices).Offices {
			runs := map[string]int{}
			for _, keeper := range o.Keepers {
				if runs[offices[keeper].Operator]++; runs[offices[keeper].Operator] > 2 && offices[keeper].Operator != offices[i].Operator {
					t.Fatalf("%s has the keepers %v of %+v", o.ID, o.Keepers, offices)
				}
			}
		}
	}
}

func TestTownsOwnOperatorNeverRunsTwoOfItsRecorders(t *testing.T) {
	for operators, wantsSix := range map[int]bool{2: false, 3: false, 4: true} {
		offices := layout("LV - 0")
		for town := 1; town < 12; town++ {
			offices = append(offices, DraftOffice{ID: fmt.Sprint("M", town), Parent: "LV", Operator: fmt.Sprint(town % operators)})
		}
		m := chosenFor(t, offices)
		for town := 1; town < 12; town++ {
			isStranger := func(other int) bool { return offices[other].Operator != offices[town].Operator }
			recorders := m.Recorders(town)
			if own := slices.DeleteFunc(slices.Clone(recorders), isStranger); len(own) > 1 || len(recorders) == MaxKeepers != wantsSix {
				t.Errorf("with %d operators, town %d has the recorders %v", operators, town, recorders)
			}
		}
		if len(m.Offices[1].Keepers) < MaxKeepers { // as an organiser with another program could choose them
			m.Offices[1].Keepers = append(m.Offices[1].Keepers, 3, 5, 7)
		}
		if m.Offices[1].KeepersRecord = true; strings.Contains(fmt.Sprint(m.operatorFaults(1, m.Operators())), "two of its recorders") == wantsSix {
			t.Errorf("with %d operators, six recorders have the faults %v", operators, m.operatorFaults(1, m.Operators()))
		}
	}
}

// The towns are listed in no order of regions, so spacing alone would put three keepers of many into one.
func TestNoThreeKeepersAreInOneRegion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, regions := range []int{3, 4, 12} {
		offices, regionOf := []DraftOffice{{ID: "TOP"}}, map[string]int{"TOP": -1}
		add := func(id, parent string, region int) {
			offices, regionOf[id] = append(offices, DraftOffice{ID: id, Parent: parent}), region
		}
		for province := range 4 * regions {
			if province < regions {
				add(fmt.Sprint("R", province), "TOP", province)
			}
			add(fmt.Sprint("P", province), fmt.Sprint("R", province%regions), province%regions)
		}
		for town := range 300 {
			province := random.IntN(4 * regions)
			if town < 4*regions {
				province = town
			}
			add(fmt.Sprint("M", town), fmt.Sprint("P", province), province%regions)
		}
		for _, o := range chosenFor(t, offices).Offices {
			in := map[int]int{}
			for _, keeper := range o.Keepers {
				region := regionOf[offices[keeper].ID]
				if in[region]++; in[region] > 2 {
					t.Fatalf("of %d regions, one has three of the keepers %v of %s", regions, o.Keepers, o.ID)
				}
			}
		}
	}
}

// Three of five keepers hold an entry. So once one was left out, an operator with three would have every copy of the newest ballots.
func TestNoOperatorRunsAnOfficeAndThreeOfItsKeepers(t *testing.T) {
	for name, operatorOf := range map[string]func(town int) string{
		"two operators":             func(town int) string { return fmt.Sprint(town % 2) },
		"one large and three small": func(town int) string { return fmt.Sprint(town * oneIf(town <= 3)) },
	} {
		offices := layout("LV - 0")
		for town := 1; town < 12; town++ {
			offices = append(offices, DraftOffice{ID: fmt.Sprint("M", town), Parent: "LV", Operator: operatorOf(town)})
		}
		for i, o := range chosenFor(t, offices).Offices {
			isStranger := func(other int) bool { return offices[other].Operator != offices[i].Operator }
			if own := slices.DeleteFunc(slices.Clone(o.Keepers), isStranger); len(own) > 2 || len(o.Keepers) < MaxHolders {
				t.Errorf("with %s, %s has the keepers %v, of which its operator runs %v", name, o.ID, o.Keepers, own)
			}
		}
	}
}

func TestNoThreeKeepersAreUnderOneParent(t *testing.T) {
	var offices []DraftOffice
	for _, pair := range []string{"TOP:", "V:TOP", "Q:TOP", "A:V", "B:V", "C:V", "X:Q", "Y:Q", "Z:Q"} {
		id, parent, _ := strings.Cut(pair, ":")
		offices = append(offices, DraftOffice{ID: id, Parent: parent})
	}
	m := chosenFor(t, offices)
	for _, o := range m.Offices {
		under := map[int]int{}
		for _, keeper := range o.Keepers {
			if under[m.Offices[keeper].Parent]++; under[m.Offices[keeper].Parent] > 2 {
				t.Errorf("%s has the keepers %v", o.ID, o.Keepers)
			}
		}
	}
}

// M1 runs its own machines, and so names no operator. Two towns say that it runs theirs too.
func TestAnOfficeThatRunsAnotherIsNotItsRelayOrHolder(t *testing.T) {
	offices := layout("LV - -", "M0 LV m1", "M1 LV -", "M2 LV northbay", "M3 LV -", "M4 LV -")
	offices[2].Name = "North Bay"
	m := chosenFor(t, offices)
	for i := range m.Offices {
		m.Offices[i].Replicas = make([]Replica, MinRelays)
	}
	if err := m.chooseRoles(); err != nil {
		t.Fatal(err)
	}
	isRunByM1 := func(office int) bool { return slices.Contains([]string{"M0", "M1", "M2"}, m.Offices[office].ID) }
	for town := range m.Offices {
		if isRunByM1(town) && slices.ContainsFunc(m.Helpers(town), isRunByM1) {
			t.Errorf("%s has the helpers %v", m.Offices[town].ID, m.Helpers(town))
		}
	}
}

// A canton and its city share a name. Whoever names that may mean either, so all who name one of them are in the same hands.
func TestOperatorsThatShareANameAreOne(t *testing.T) {
	for _, named := range [][]string{{"city", "lake"}, {"lake", "city"}} {
		m := Manifest{Offices: []Office{
			{ID: "canton", Name: "Lake"}, {ID: "city", Name: "Lake"}, {ID: "A", Operator: named[0]}, {ID: "B", Operator: named[1]}, {ID: "C"},
		}}
		if o := m.Operators(); !o.same(0, 1) || !o.same(1, 2) || !o.same(2, 3) || o.same(3, 4) {
			t.Errorf("towns that name %v have the operators %q", named, o)
		}
	}
}
