// Package correction ends a vote whose manifest is to be corrected, and finds out
// what its orders have left each resident, so that the new rolls can keep that.
package correction

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

// Offices are those of a withdrawn vote. A remote.Client is one.
type Offices interface {
	Manifest() *federation.Manifest
	FinalOrders(ctx context.Context, office int) (*api.FinalOrders, error)
}

// EachWithin gives every office its own time to answer, so that a lost one does not use up another's.
func EachWithin(timeout time.Duration, offices Offices) Offices {
	return timedOffices{offices, timeout}
}

type timedOffices struct {
	Offices
	timeout time.Duration
}

func (o timedOffices) FinalOrders(ctx context.Context, office int) (*api.FinalOrders, error) {
	ctx, cancel := context.WithTimeout(ctx, o.timeout)
	defer cancel()
	return o.Offices.FinalOrders(ctx, office)
}

// Recall returns what a withdrawn vote has left the residents of some of its rolls, each
// given by the directory that `roll import` made.
func Recall(ctx context.Context, offices Offices, dirs []string) (residents.Earlier, error) {
	earlier := residents.Earlier{
		Fates: map[residents.Person]residents.Fate{}, Doubts: map[residents.Person]string{},
		Owed: map[residents.Person][]string{}, MovedTo: map[residents.Person][]string{},
	}
	if len(dirs) > federation.MaxFollowed {
		return earlier, fmt.Errorf("a roll can follow at most %d others", federation.MaxFollowed)
	}
	t := &tracer{Offices: offices, heard: map[int]*letters{}}
	gone := map[residents.Person]residents.Fate{} // of those who have moved away
	for _, dir := range dirs {
		if err := recall(ctx, t, dir, &earlier, gone); err != nil {
			return earlier, fmt.Errorf("%s: %w", dir, err)
		}
	}
	for person := range earlier.MovedTo {
		if _, admitted := earlier.Fates[person]; !admitted { // on another of these rolls, which are being merged
			earlier.Fates[person] = max(residents.LeftOut, gone[person])
		}
	}
	return earlier, nil
}

func recall(ctx context.Context, offices *tracer, dir string, earlier *residents.Earlier, gone map[residents.Person]residents.Fate) error {
	roll, book, err := readVoters(dir)
	if err != nil {
		return err
	}
	m := offices.Manifest()
	office := slices.IndexFunc(m.Offices, func(o federation.Office) bool {
		return o.RollRoot == roll.Root() || slices.Contains(o.JoinedRoots, roll.Root())
	})
	if office < 0 {
		return errors.New("its roll is not in the manifest that is to be corrected")
	}
	if err := offices.lettersOf(ctx, office).err; errors.Is(err, api.ErrNotFound) {
		return fmt.Errorf("%s can still cancel letters in that vote: its officials must first run `referendum withdraw`", m.Offices[office].ID)
	} else if err != nil {
		return fmt.Errorf("the replicas of that vote must run, since only they know whose letters were cancelled: %w", err)
	}
	if err := offices.checkSupplement(ctx, office, roll, book); err != nil {
		return err
	}
	earlier.Rolls = append(earlier.Rolls, roll.Root())
	enrolled := map[residents.Person]bool{}
	for _, row := range book {
		person := residents.Person{ID: row.ID, Name: row.Name}
		fate, err := offices.fateOf(ctx, office, row.Key)
		l := offices.lettersOf(ctx, office)
		if _, left := l.moves[row.Key]; !left || fate != residents.LeftOut {
			earlier.Fates[person] = max(earlier.Fates[person], fate)
		} else if offices.hasMovedOn(ctx, l, row.Key) {
			gone[person] = residents.MovedAway
		}
		if enrolled[person] = true; err != nil {
			earlier.Doubts[person] = err.Error()
		}
		offices.follow(ctx, office, row, fate, earlier)
	}
	if len(roll.Label().Follows) == 0 {
		return nil
	}
	leftOut, err := residents.ReadLeftOut(dir)
	for person, fate := range leftOut {
		if !enrolled[person] { // or else officials have admitted the resident again
			earlier.Fates[person] = fate
		}
	}
	return err
}

// checkSupplement makes sure that a poll book names each admitted resident who must get no new letter, and nobody of another roll.
func (t *tracer) checkSupplement(ctx context.Context, office int, roll *federation.Roll, book []clerk.Row) error {
	const file = residents.PollbookName + clerk.AddedSuffix
	named := map[sig.PublicKey]bool{}
	for _, row := range book {
		if !row.Added {
			continue
		}
		if _, onRoll := roll.Index(row.Key); !onRoll {
			return fmt.Errorf("resident %v has no letter of this roll, so %s is that of another place or vote", row, file)
		}
		named[row.Key] = true
	}
	for spare := range t.lettersOf(ctx, office).arrivals {
		if _, onRoll := roll.Index(spare); !onRoll || named[spare] {
			continue
		}
		if fate, doubt := t.fateOf(ctx, office, spare); fate != residents.KeepsLetter || doubt != nil {
			return fmt.Errorf("%s names nobody for the spare with the key %x, whose holder must get no new letter: "+
				"put that row back, or repeat its `referendum admit` with this poll book", file, spare[:])
		}
	}
	return nil
}

// follow notes what a resident whose fate is known has done beyond their office, and what they still lack.
func (t *tracer) follow(ctx context.Context, office int, row clerk.Row, fate residents.Fate, earlier *residents.Earlier) {
	m, l, person := t.Manifest(), t.lettersOf(ctx, office), residents.Person{ID: row.ID, Name: row.Name}
	switch move, left := l.moves[row.Key]; {
	case fate == residents.OnPaper: // of one who has come back, only the row with the first ballot
		stays := t.journey(ctx, office, row.Key)
		for _, s := range stays[1:] {
			earlier.MovedTo[person] = append(earlier.MovedTo[person], homes(&m.Offices[s.office])...)
		}
		ballots, doubt := t.ballots(ctx, row, stays)
		if earlier.Owed[person] = ballots.Words(); doubt != nil {
			earlier.Doubts[person] = doubt.Error()
			earlier.Notes = append(earlier.Notes, fmt.Sprintf("Resident %v gets no ballot that the silent office can have given. The poll book says: %s", person, strings.Join(earlier.Owed[person], " ")))
		}
	case left && earlier.Fates[person] != residents.OnPaper:
		earlier.MovedTo[person] = homes(&m.Offices[move.To])
	}
	if earlier.Fates[person] == residents.PaperElsewhere && !l.ended[row.Key].CanBeUndone() {
		earlier.Notes = append(earlier.Notes, fmt.Sprintf("Resident %v stays on the roll of the office that first gave them a paper ballot. "+
			"For any question that only this office has, repeat their move in the new vote.", person))
		for _, referendum := range m.Offices[office].ReferendaOf(l.lanes[row.Key]) {
			earlier.Notes = append(earlier.Notes, fmt.Sprintf("  Their paper ballot for %s is counted here, as one that is --unregistered.", m.Referenda[referendum].ID))
		}
	}
}

// readVoters makes sure that a directory's poll book names every voter of its roll, since one who is missing could be cancelled.
func readVoters(dir string) (*federation.Roll, []clerk.Row, error) {
	roll, err := setup.ReadOwnRoll(filepath.Join(dir, residents.RollName))
	if err != nil {
		return nil, nil, err
	}
	book, err := clerk.ReadPollBook(filepath.Join(dir, residents.PollbookName))
	if err != nil {
		return nil, nil, err
	}
	rows := book.Residents()
	return roll, rows, clerk.CheckResidents(roll, rows)
}
