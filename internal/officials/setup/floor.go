package setup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"referendum/federation"
)

const (
	// UsualOnlinePercent is the share of a roll that votes online if about half of it votes, and one in six of those online.
	UsualOnlinePercent = 8
	// bearableRisk is the chance of missing the floor that a ballot box of its own may have.
	bearableRisk = 0.01
	// lenientFloors is how many floors of voters a roll needs under a plan of versions 1 to 3.
	lenientFloors = 5
)

// An Outlook judges whether a roll will reach the floor, below which a box counts nothing.
type Outlook struct {
	floor         int
	onlinePercent float64
	safeRoll      int // the fewest voters with whom the risk is bearable
}

// NewOutlook takes each voter to vote online with a chance of 1 to 100 percent, whatever the others do.
func NewOutlook(floor int, onlinePercent float64) Outlook {
	o := Outlook{floor: floor, onlinePercent: onlinePercent, safeRoll: floor}
	for o.chanceToMiss(o.safeRoll) > bearableRisk {
		o.safeRoll++
	}
	return o
}

// chanceToMiss sums the binomial distribution below the floor, for a roll of at least that size.
func (o Outlook) chanceToMiss(voters int) (chance float64) {
	share, ways := o.onlinePercent/100, 1.0
	for online := range o.floor {
		chance += ways * math.Pow(1-share, float64(voters-online))
		ways *= share * float64(voters-online) / float64(online+1)
	}
	return chance
}

// Risk says why an office's box may count nothing. It is empty for a roll that is large enough.
func (o Outlook) Risk(office string, voters int) string {
	switch {
	case voters < o.floor:
		return fmt.Sprintf("%s has %d voters, but no batch runs with fewer than %d: NONE OF THEM CAN VOTE in a ballot box of their own", office, voters, o.floor)
	case voters < o.safeRoll:
		return fmt.Sprintf("%s has %d voters, and none is counted unless %d of them vote online. If %v%% are expected to, that fails with a chance of about %.0f%%",
			office, voters, o.floor, o.onlinePercent, 100*o.chanceToMiss(voters))
	}
	return ""
}

// risks says why a box, or some of its questions, may count nothing with fewer than least voters.
func (o Outlook) risks(m *federation.Manifest, office, least int) (risks []string) {
	box := &m.Offices[office]
	if int(box.Electorate) < least {
		risks = append(risks, o.Risk(box.ID, int(box.Electorate)))
	}
	// Each question needs a floor of its own. Where it has no voter, it loses nothing.
	for _, referendum := range box.Questions() {
		if voters := m.Electorate(office, referendum); 0 < voters && voters < box.Electorate && int(voters) < least {
			risks = append(risks, o.Risk(fmt.Sprintf("the question %s at %s", m.Referenda[referendum].ID, box.ID), int(voters)))
		}
	}
	return risks
}

func (s *smallRolls) setDefaults(version int) error {
	if s.OnlinePercent == nil {
		s.OnlinePercent, s.lenient = new(float64(UsualOnlinePercent)), version < zonedPlanVersion
	}
	if percent := *s.OnlinePercent; percent < 1 || percent > 100 || math.IsNaN(percent) {
		return errors.New("online_percent must be from 1 to 100")
	}
	return nil
}

// check refuses every roll that is too small for one of its questions, unless the plan accepts it, and proposes what to do.
func (s smallRolls) check(m *federation.Manifest) error {
	accepted := make(map[int]bool)
	for _, id := range s.Accept {
		office, found := m.OfficeIndex(id)
		if !found || !m.Offices[office].Municipal() {
			return fmt.Errorf("the plan accepts the small roll of %q, but that is no office with a ballot box of its own", id)
		}
		accepted[office] = true
	}
	outlook := NewOutlook(m.Mixing.Floor, *s.OnlinePercent)
	least := outlook.safeRoll
	if s.lenient {
		least = lenientFloors * m.Mixing.Floor
	}
	var faults, small []string
	for i := range m.Offices {
		if o := &m.Offices[i]; !o.Municipal() || len(o.Questions()) == 0 || accepted[i] {
			continue
		}
		if risks := outlook.risks(m, i, least); len(risks) > 0 {
			faults, small = append(faults, risks...), append(small, m.Offices[i].ID)
		}
	}
	if len(small) == 0 {
		return nil
	}
	return fmt.Errorf("%w\n%s", listFaults(faults), advise(proposeBoxes(m, accepted, least), small, least))
}

// A box is a proposed ballot box.
type box struct {
	ids    []string // the office that counts it, and then its places
	voters int      // in its smallest question from above
	// smallLocal is set if it has a local question with too few voters, which no sharing helps.
	smallLocal bool
}

// boxOf returns an office's box as it is, and whether sharing could help it.
func boxOf(m *federation.Manifest, office, least int) (own box, mayShare bool) {
	o := &m.Offices[office]
	own.voters = int(o.Electorate)
	for _, place := range o.Sharers() {
		own.ids = append(own.ids, place.ID)
	}
	for _, referendum := range o.Questions() {
		switch voters := int(m.Electorate(office, referendum)); {
		case m.Referenda[referendum].District == office:
			own.smallLocal = own.smallLocal || voters < least
		case voters > 0:
			own.voters, mayShare = min(own.voters, voters), true
		}
	}
	isArea := func(referendum int) bool { return m.Referenda[referendum].Rule.IsArea(office) }
	return own, mayShare && !slices.ContainsFunc(o.Questions(), isArea)
}

// proposeBoxes has every box of the manifest, with those of fewer than least voters joined to others where they can be.
func proposeBoxes(m *federation.Manifest, accepted map[int]bool, least int) (boxes []box) {
	byParent := map[int][]box{}
	for i := range m.Offices {
		o := &m.Offices[i]
		if !o.Municipal() || len(o.Questions()) == 0 || accepted[i] {
			continue
		}
		if own, mayShare := boxOf(m, i, least); !mayShare {
			boxes = append(boxes, own)
		} else {
			byParent[o.Parent] = append(byParent[o.Parent], own)
		}
	}
	for _, parent := range slices.Sorted(maps.Keys(byParent)) {
		boxes = append(boxes, joinSmallest(byParent[parent], least)...)
	}
	return boxes
}

// joinSmallest joins the smallest box to the next that has room for its places, until none is too small.
// Small places thus share with each other, and the large ones keep results of their own.
func joinSmallest(boxes []box, least int) (done []box) {
	for len(boxes) > 0 {
		slices.SortStableFunc(boxes, func(a, b box) int { return cmp.Compare(a.voters, b.voters) })
		smallest := boxes[0]
		boxes = boxes[1:]
		host := slices.IndexFunc(boxes, func(b box) bool { return len(b.ids)+len(smallest.ids) <= 1+federation.MaxPlaces })
		if smallest.voters >= least || host < 0 {
			done = append(done, smallest)
		} else {
			boxes[host] = box{slices.Concat(boxes[host].ids, smallest.ids), boxes[host].voters + smallest.voters, boxes[host].smallLocal || smallest.smallLocal}
		}
	}
	return done
}

// advise spells out, as lines of a plan, the proposed boxes that hold one of the small offices.
func advise(boxes []box, small []string, least int) string {
	var lines, left []string
	for _, b := range boxes {
		if !slices.ContainsFunc(b.ids, func(id string) bool { return slices.Contains(small, id) }) {
			continue
		}
		for _, place := range b.ids[1:] {
			lines = append(lines, fmt.Sprintf("count_with.%s = %q", place, b.ids[0]))
		}
		if b.voters < least || b.smallLocal {
			left = append(left, b.ids[0])
		}
	}
	advice := fmt.Sprintf("A ballot box needs %d voters. Under [small_rolls] in the plan, online_percent says how much of a roll you expect online.", least)
	if len(lines) > 0 {
		advice += "\nThese lines there would share boxes. They go by size alone, so choose other neighbours if the map calls for it:\n" + strings.Join(lines, "\n")
	}
	if len(left) > 0 {
		advice += fmt.Sprintf("\nNo sharing makes these large enough, so the plan must also accept that their votes may be lost:\naccept = [%s]", quoted(left))
	}
	return advice
}
