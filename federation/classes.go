package federation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"referendum/wire"
)

// A Class is a kind of voter, such as citizens abroad, which a referendum may admit or leave out.
type Class struct {
	ID, Name string
	Number   string // the official one, for exports; may be empty
}

// A Cohort is the voters of one class in one place. An office lists its cohorts if the manifest has
// classes, or if a question is put to only one of the places that share its box.
type Cohort struct {
	Place int // 0 for the office's own town, and i+1 for Office.Places[i]
	Class int // 0 in a manifest without classes
	Headcount
}

// A Headcount is the size of a part of a roll.
type Headcount struct {
	Voters, Reserve int
	Paper           int // those of Voters who vote on paper from the start
}

func (h Headcount) plus(other Headcount) Headcount {
	return Headcount{h.Voters + other.Voters, h.Reserve + other.Reserve, h.Paper + other.Paper}
}

// A Section is all the cohorts of an office that vote on the same questions. A published roll tells
// sections apart, and nothing finer, so it shows no more of a voter's class or place than a recount needs.
type Section struct {
	Lanes Lanes
	Headcount
}

// A Franchise says who in a referendum's district may vote. The zero Franchise admits everybody.
type Franchise struct {
	Classes []int // ascending; none if and only if the manifest has none
	// Places are numbered as in a [Cohort], and ascend. They narrow the question of an office with a
	// shared box. None stands for all.
	Places []int
}

// Admits reports whether the voters of a cohort in the district may vote.
func (f Franchise) Admits(c Cohort) bool {
	return (len(f.Classes) == 0 || slices.Contains(f.Classes, c.Class)) && (len(f.Places) == 0 || slices.Contains(f.Places, c.Place))
}

// Electorate returns how many voters at or beneath an office may vote in a referendum that it takes part in.
func (m *Manifest) Electorate(office, referendum int) (voters uint64) {
	o, ref := &m.Offices[office], &m.Referenda[referendum]
	switch {
	case ref.IsTest():
		return o.TestCodes
	case len(o.Cohorts) > 0:
		return uint64(ref.admitted(o.Cohorts).Voters)
	case len(o.byClass) == 0:
		return o.Electorate
	}
	for _, class := range ref.Classes {
		voters += o.byClass[class]
	}
	return voters
}

// PlaceElectorate is the part of a municipal office's [Manifest.Electorate] that lives in one place, numbered as in a [Cohort].
func (m *Manifest) PlaceElectorate(office, place, referendum int) uint64 {
	o := &m.Offices[office]
	switch {
	case m.Referenda[referendum].IsTest(): // a test code is no resident's
		return 0
	case len(o.Cohorts) == 0:
		return uint64(o.Sharers()[place].Voters)
	}
	return uint64(m.Referenda[referendum].admitted(o.CohortsOf(place)).Voters)
}

// PlaceReserve returns how many spares of a municipal office can give a newcomer to one place a vote in a referendum.
func (m *Manifest) PlaceReserve(office, place, referendum int) uint64 {
	o := &m.Offices[office]
	switch {
	case m.Referenda[referendum].IsTest():
		return 0
	case len(o.Cohorts) == 0:
		return o.Reserve
	}
	return uint64(m.Referenda[referendum].admitted(o.CohortsOf(place)).Reserve)
}

// PaperAtStart is the part of a municipal office's [Manifest.Electorate] that has paper keys.
func (m *Manifest) PaperAtStart(office, referendum int) uint64 {
	o := &m.Offices[office]
	switch {
	case m.Referenda[referendum].IsTest():
		return 0
	case len(o.Cohorts) == 0:
		return o.Paper
	}
	return uint64(m.Referenda[referendum].admitted(o.Cohorts).Paper)
}

func (f Franchise) admitted(cohorts []Cohort) (sum Headcount) {
	for _, c := range cohorts {
		if f.Admits(c) {
			sum = sum.plus(c.Headcount)
		}
	}
	return sum
}

// NameIn is [Office.FullName], less any place that has no vote in a referendum.
func (m *Manifest) NameIn(office, referendum int) string {
	o, places := &m.Offices[office], m.Referenda[referendum].Places
	if len(places) == 0 || office != m.Referenda[referendum].District {
		return o.FullName()
	}
	var names []string
	for _, place := range places {
		names = append(names, o.Sharers()[place].Name)
	}
	return strings.Join(names, " + ")
}

// CohortsOf returns the cohorts of one place. A credential names its own by its position among them.
func (o *Office) CohortsOf(place int) []Cohort {
	return slices.DeleteFunc(slices.Clone(o.Cohorts), func(c Cohort) bool { return c.Place != place })
}

// LanesAt returns the lanes to which the key at an index of the office's roll has a right. A relay or a
// holder, which has no roll, can thus tell them from a proof that a key is on it.
func (o *Office) LanesAt(index int) Lanes {
	switch {
	case o.IsTestCode(index):
		return o.testLane
	case len(o.sections) == 0:
		return o.QuestionLanes()
	}
	for _, s := range o.sections {
		if index < s.Voters {
			return s.Lanes
		}
		index -= s.Voters
	}
	for _, s := range o.sections {
		if index < s.Reserve {
			return s.Lanes
		}
		index -= s.Reserve
	}
	return 0
}

// Sections returns those of the office's roll, by ascending lanes. An office without cohorts has none.
func (o *Office) Sections() []Section { return o.sections }

// LanesOf returns the lanes to which a credential has a right, at the office that [Manifest.OfficeOf] gave for it.
func (m *Manifest) LanesOf(office int, c Credential) Lanes {
	o := &m.Offices[office]
	switch {
	case c.IsTest():
		return o.testLane
	case len(o.Cohorts) == 0:
		return o.QuestionLanes()
	}
	cohort, found := o.cohortOf(c)
	if !found {
		return 0
	}
	return m.CohortLanes(office, cohort)
}

func (o *Office) cohortOf(c Credential) (Cohort, bool) {
	if len(o.Cohorts) == 0 {
		return Cohort{}, c.class == 0
	}
	cohorts := o.CohortsOf(o.PlaceIndex(c.office))
	if c.class >= len(cohorts) {
		return Cohort{}, false
	}
	return cohorts[c.class], true
}

// CohortLanes returns the lanes to which one of an office's cohorts has a right.
func (m *Manifest) CohortLanes(office int, c Cohort) (lanes Lanes) {
	for lane, referendum := range m.Offices[office].Questions() {
		if m.Referenda[referendum].Admits(c) {
			lanes |= Lane(lane)
		}
	}
	return lanes
}

// linkSections comes once an office's referenda are known.
func (m *Manifest) linkSections(office int) {
	o := &m.Offices[office]
	if test, found := m.Test(); found {
		o.testLane = o.LanesOf(test)
	}
	for _, c := range o.Cohorts {
		lanes := m.CohortLanes(office, c)
		at, found := slices.BinarySearchFunc(o.sections, lanes, func(s Section, lanes Lanes) int { return cmp.Compare(s.Lanes, lanes) })
		if !found {
			o.sections = slices.Insert(o.sections, at, Section{Lanes: lanes})
		}
		o.sections[at].Headcount = o.sections[at].plus(c.Headcount)
	}
}

// sumClasses comes once it has been done for an office's children.
func (m *Manifest) sumClasses(o *Office) {
	if len(m.Classes) == 0 {
		return
	}
	o.byClass = make([]uint64, len(m.Classes))
	for class := range o.byClass {
		o.byClass[class] = uint64(Franchise{Classes: []int{class}}.admitted(o.Cohorts).Voters)
		for _, child := range o.Children {
			o.byClass[class] += m.Offices[child].byClass[class]
		}
	}
}

func (m *Manifest) checkClasses() error {
	if len(m.Classes) > MaxClasses {
		return fmt.Errorf("there must be at most %d classes", MaxClasses)
	}
	if _, err := indexIDs("class", len(m.Classes), func(i int) string { return m.Classes[i].ID }); err != nil {
		return err
	}
	for _, class := range m.Classes {
		if err := cmp.Or(CheckText("name", class.Name, MaxNameBytes), CheckNumber(class.Number)); err != nil {
			return fmt.Errorf("class %s: %w", class.ID, err)
		}
	}
	return nil
}

// checkCohorts makes sure that an office has cohorts just if it needs them, and that they divide its roll.
func (m *Manifest) checkCohorts(o *Office) error {
	narrowed := func(referendum int) bool { return len(m.Referenda[referendum].Places) > 0 }
	needed := o.Municipal() && (len(m.Classes) > 0 || slices.ContainsFunc(o.Referenda, narrowed))
	if needed != (len(o.Cohorts) > 0) {
		return errors.New("it must count its voters by place and class if, and only if, its questions name either")
	}
	if !needed {
		return nil
	}
	for i, c := range o.Cohorts {
		same := func(other Cohort) bool { return other.Place == c.Place && other.Class == c.Class }
		switch {
		case c.Place < 0 || c.Place > len(o.Places) || c.Class < 0 || c.Class >= max(len(m.Classes), 1):
			return errors.New("it counts the voters of an unknown place or class")
		case slices.ContainsFunc(o.Cohorts[:i], same):
			return errors.New("it counts the voters of one place and class twice")
		case c.Reserve < 0 || c.Paper < 0 || c.Paper > c.Voters:
			return errors.New("it has an impossible count for a place and class")
		}
	}
	var everybody Franchise
	for i, place := range o.Sharers() {
		if everybody.admitted(o.CohortsOf(i)).Voters != place.Voters {
			return fmt.Errorf("the classes of %s do not add up to its voters", place.ID)
		}
	}
	if everybody.admitted(o.Cohorts) != o.headcount() {
		return errors.New("its places and classes do not add up to its roll")
	}
	return nil
}

func (o *Office) headcount() Headcount {
	return Headcount{Voters: int(o.Electorate), Reserve: int(o.Reserve), Paper: int(o.Paper)}
}

func (m *Manifest) checkFranchise(referendum int) error {
	ref := &m.Referenda[referendum]
	places := len(m.Offices[ref.District].Places)
	switch {
	case !ascendBelow(ref.Classes, len(m.Classes)) || len(m.Classes) > 0 && len(ref.Classes) == 0:
		return errors.New("it must name some of the manifest's classes, in order, each once")
	case !ascendBelow(ref.Places, 1+places) || len(ref.Places) > places:
		return errors.New("it may name only some of the places that share its district's box, in order, each once")
	case len(ref.Classes) == 0 && len(ref.Places) == 0:
		return nil
	case m.Electorate(ref.District, referendum) == 0:
		return errors.New("nobody in its district may vote on it")
	}
	for _, area := range ref.Rule.Areas {
		if m.Electorate(area.Office, referendum) == 0 {
			return fmt.Errorf("nobody in the area %s may vote on it, so that area could never be won", m.Offices[area.Office].ID)
		}
	}
	return nil
}

func ascendBelow(indexes []int, limit int) bool {
	previous := -1
	for _, index := range indexes {
		if index <= previous {
			return false
		}
		previous = index
	}
	return previous < limit
}

func appendClass(b []byte, c Class) []byte {
	return appendText(appendText(appendText(b, c.ID), c.Name), c.Number)
}

func readClass(r *wire.Reader) Class {
	return Class{ID: readText(r), Name: readText(r), Number: readText(r)}
}

func appendCohort(b []byte, c Cohort) []byte {
	b = wire.AppendU8(wire.AppendU8(b, c.Place), c.Class)
	return wire.AppendU32(wire.AppendU32(wire.AppendU32(b, c.Voters), c.Reserve), c.Paper)
}

func readCohort(r *wire.Reader) Cohort {
	return Cohort{Place: r.U8(), Class: r.U8(), Headcount: Headcount{Voters: r.U32(), Reserve: r.U32(), Paper: r.U32()}}
}

func appendFranchise(b []byte, f Franchise) []byte {
	return wire.AppendList(wire.AppendList(b, f.Classes, wire.AppendU16), f.Places, wire.AppendU16)
}

func readFranchise(r *wire.Reader) Franchise {
	return Franchise{Classes: readIndexes(r, MaxClasses), Places: readIndexes(r, MaxPlaces)}
}
