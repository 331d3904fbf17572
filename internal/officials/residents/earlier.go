package residents

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/internal/base/spreadsheet"
	"referendum/merkle"
)

// LeftOutName is the file in which the import of a correction names those whom it gave no
// credential, so that a further correction leaves them out too. It is confidential.
const LeftOutName = "left-out.csv"

// whyColumn is that file's heading for whyLeftOut.
const whyColumn = "why"

var whyLeftOut = map[Fate]string{PaperElsewhere: "on paper at another office", MovedAway: "moved to another office", MayHaveMoved: "not noted"}

// A Person is a resident as a poll book has them.
type Person struct{ ID, Name string }

func (p Person) String() string { return fmt.Sprintf("%s, %q", p.ID, p.Name) }

// A Fate is what the orders of a withdrawn vote have left a resident.
type Fate int

// The fates, from the least that is taken away to the most.
const (
	KeepsLetter    Fate = iota
	PaperElsewhere      // has moved here, and stays in the electorate of the office that gave them a paper ballot
	OnPaper             // stays in the electorate, and gets no code
	LeftOut             // has died, or lost the right to vote in another way
	MayHaveMoved        // is one or the other, since an import of release 0.10.0 did not note which
	MovedAway           // has left for an office that has admitted them, or may have
)

func (f Fate) leavesRoll() bool { return f != KeepsLetter && f != OnPaper }

// Earlier is what a correction keeps of the vote that it replaces.
type Earlier struct {
	Rolls []merkle.Hash
	Fates map[Person]Fate // of everyone on those rolls, or left out of them
	// Doubts says of some of those why it is not known whether they have a paper ballot. They count as newcomers.
	Doubts map[Person]string
	// Owed has for each who stays on paper the words of the poll book on which ballots they have had, here or where they have moved.
	Owed map[Person][]string
	// MovedTo has for each who has left the folded ids of the places that may have admitted them. Those decide on their letter, unless they stay on paper here.
	MovedTo map[Person][]string
	// Notes tell the officials what is left to do for those who stay on another office's roll.
	Notes []string
	// Newcomers has the ids of those whom officials add. Nobody else gets a letter who had none, since no list shows
	// whether such a one is a cancelled resident under another id and name, or one whom another office has cancelled.
	Newcomers map[string]bool
}

// A carrier finds the residents whose credentials were cancelled in a new list. It knows a
// resident only by id and name together, and refuses a list in which one may have got another of either.
type carrier struct {
	Earlier
	officeID string
	office   string // folded

	ended      []Person // sorted
	endedIDs   map[string]Person
	endedNames map[string]bool
	retyped    People // those of ended
	found      map[Person]bool
	movedOn    map[Person]bool // the list has them at their new place
	namesakes  map[string]int  // the line of a new resident who has one of endedNames
}

func newCarrier(earlier Earlier, office string) *carrier {
	c := &carrier{
		Earlier: earlier, officeID: office, office: federation.FoldID(office),
		endedIDs: map[string]Person{}, endedNames: map[string]bool{}, found: map[Person]bool{}, namesakes: map[string]int{},
		movedOn: map[Person]bool{}, retyped: People{},
	}
	c.ended = slices.DeleteFunc(slices.Collect(maps.Keys(c.Fates)), func(p Person) bool { return c.Fates[p] == KeepsLetter })
	slices.SortFunc(c.ended, func(a, b Person) int { return cmp.Or(strings.Compare(a.ID, b.ID), strings.Compare(a.Name, b.Name)) })
	for _, person := range c.ended {
		c.endedIDs[person.ID], c.endedNames[loosely(person.Name)] = person, true
		c.retyped.Add(person)
	}
	return c
}

func personOf(r resident) Person { return Person{r[columnID], r[columnName]} }

func (c *carrier) isOwn(r resident) bool { return federation.FoldID(r[columnOffice]) == c.office }

// leavesOut reports whether a line that [carrier.meet] has seen is to be passed over. That of a mover
// at her new place is not, since she is a resident there, and must be no newcomer here.
func (c *carrier) leavesOut(r resident) bool {
	return c.Fates[personOf(r)].leavesRoll() && (c.isOwn(r) || !c.movedOn[personOf(r)])
}

// whoIs returns the resident of a line. Another office's line may write a cancelled resident in any way.
func (c *carrier) whoIs(r resident) Person {
	person := personOf(r)
	if _, known := c.Fates[person]; !known && !c.isOwn(r) {
		if cancelled, isRetyped := c.retyped.Find(person); isRetyped {
			return cancelled
		}
	}
	return person
}

// bringBack makes the line of a mover at her new place a line of this office, if this one has her paper ballot.
func (c *carrier) bringBack(r resident) resident {
	if len(c.MovedTo) == 0 {
		return r
	}
	if person := c.whoIs(r); c.Fates[person] == OnPaper && slices.Contains(c.MovedTo[person], federation.FoldID(r[columnOffice])) {
		r[columnID], r[columnName], r[columnOffice] = person.ID, person.Name, c.officeID
	}
	return r
}

// meet notes a line of the list, and says what is wrong with it, if anything.
func (c *carrier) meet(r resident, line int) (problem string) {
	if len(c.Rolls) == 0 {
		return ""
	}
	person, own := c.whoIs(r), c.isOwn(r)
	cancelled, isRetyped := c.retyped.Find(person)
	fate, known := c.Fates[person]
	holder, idEnded := c.endedIDs[person.ID]
	switch {
	case own && c.Doubts[person] != "" && !c.Newcomers[person.ID]:
		return c.Doubts[person] + ". Have its replicas started, or make sure by other means and list the id with --newcomers"
	case fate != KeepsLetter && own:
		c.found[person] = true
	case fate == PaperElsewhere: // which is where the resident belongs
	case slices.Contains(c.MovedTo[person], federation.FoldID(r[columnOffice])):
		c.found[person], c.movedOn[person] = true, true
	case fate != KeepsLetter:
		return "this office cancelled the resident's letter in the withdrawn vote, and another would send a new one: keep the resident at this office"
	case known || !own:
	case idEnded:
		return fmt.Sprintf("the id was that of %q, whose letter was cancelled in the withdrawn vote: keep that name, or give a new resident a new id", holder.Name)
	case !c.Newcomers[person.ID]:
		return "this place had no such resident in the withdrawn vote. Make sure that no office cancelled their letter there, " +
			"even if they are now under a new id or name, and then list the id with --newcomers"
	case isRetyped:
		return fmt.Sprintf("this is resident %v under a new id, whose letter was cancelled in the withdrawn vote", cancelled)
	case c.endedNames[loosely(person.Name)]:
		c.namesakes[loosely(person.Name)] = line
	}
	return ""
}

// checkFound comes after the last line. The dead may be gone from a list, but not under another id.
func (c *carrier) checkFound() error {
	var faults []string
	for _, person := range c.ended {
		switch line := c.namesakes[loosely(person.Name)]; {
		case c.found[person]:
		case line > 0:
			faults = append(faults, fmt.Sprintf("resident %v is gone, and line %d has that name under a new id", person, line))
		case c.Fates[person] == OnPaper:
			faults = append(faults, fmt.Sprintf("resident %v has a paper ballot, and is gone", person))
		}
	}
	if len(faults) > 0 {
		return fmt.Errorf("the list must have these as the withdrawn vote's poll book does, since their letters were cancelled:\n%s", strings.Join(faults, "\n"))
	}
	return nil
}

// enrolOnPaper enters a resident who gets no letter.
func (im *importer) enrolOnPaper(person resident) error {
	key := federation.NewPaperKey(rand.Reader)
	im.addVoter(person, key)
	im.scan.summary.Paper++
	return im.enterInPollbook(person, key, "", "", "")
}

func (c *carrier) writeLeftOut(dir string) error {
	if len(c.Rolls) == 0 {
		return nil
	}
	return writeTable(filepath.Join(dir, LeftOutName), []string{"id", "name", RowCheckColumn, whyColumn}, func(out *spreadsheet.Writer) error {
		for _, person := range c.ended {
			if c.Fates[person].leavesRoll() && !c.movedOn[person] {
				why := whyLeftOut[c.Fates[person]]
				_ = out.Write(person.ID, person.Name, CheckValue(person.ID, person.Name+why), why) // the flush reports every error
			}
		}
		return nil
	})
}

// ReadNewcomers reads [Earlier.Newcomers] from a table with a column id.
func ReadNewcomers(path, encoding string) (map[string]bool, error) {
	lines, err := ReadFile(path, encoding, "id")
	ids := map[string]bool{}
	for _, line := range lines {
		ids[spreadsheet.Plain(strings.TrimSpace(line.Cells[0]))] = true
	}
	return ids, err
}

// ReadLeftOut returns those whom the import of a correction left out of a directory's roll.
func ReadLeftOut(dir string) (people map[Person]Fate, _ error) {
	path := filepath.Join(dir, LeftOutName)
	lines, err := ReadFile(path, "", "id", "name", RowCheckColumn)
	if err != nil {
		return nil, err
	}
	people = map[Person]Fate{}
	unexplained := LeftOut
	if _, err := os.Stat(filepath.Join(dir, EnrolledName)); err != nil { // which each import writes that notes the movers
		unexplained = MayHaveMoved
	}
	for _, line := range lines {
		why, _ := line.Under(whyColumn)
		if line.Cells[2] != CheckValue(line.Cells[0], line.Cells[1]+why) {
			return nil, fmt.Errorf("%s: line %d was changed: give the file as `roll import` wrote it", path, line.Number)
		}
		person := Person{spreadsheet.Plain(line.Cells[0]), spreadsheet.Plain(line.Cells[1])}
		people[person] = unexplained
		for fate, words := range whyLeftOut {
			if why == words {
				people[person] = fate
			}
		}
	}
	return people, nil
}
