// Package correction ends a vote whose manifest is to be corrected, and finds out
// what its orders have left each resident, so that the new rolls can keep that.
package correction

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
	"referendum/record"
	"referendum/sig"
)

// Withdraw hands a withdrawal to every municipal office that it binds, and gives each so long to confirm it.
func Withdraw(ctx context.Context, client *remote.Client, order *record.Order, timeout time.Duration) []clerk.Delivery {
	m := client.Manifest()
	var towns []int
	for office := range m.Offices {
		if m.Offices[office].Municipal() && m.Covers(order.Office, office) {
			towns = append(towns, office)
		}
	}
	return clerk.ToEach(ctx, towns, timeout, func(ctx context.Context, office int) error { return client.Order(ctx, office, order) })
}

// Offices are those of a withdrawn vote. A remote.Client is one.
type Offices interface {
	Manifest() *federation.Manifest
	FinalCancellations(ctx context.Context, office int) ([]record.Cancellation, error)
}

// Recall returns what a withdrawn vote has left the residents of some of its rolls, each
// given by the directory that `roll import` made.
func Recall(ctx context.Context, offices Offices, dirs []string) (residents.Earlier, error) {
	earlier := residents.Earlier{Fates: map[residents.Person]residents.Fate{}}
	if len(dirs) > federation.MaxFollowed {
		return earlier, fmt.Errorf("a roll can follow at most %d others", federation.MaxFollowed)
	}
	for _, dir := range dirs {
		if err := recall(ctx, offices, dir, &earlier); err != nil {
			return earlier, fmt.Errorf("%s: %w", dir, err)
		}
	}
	return earlier, nil
}

func recall(ctx context.Context, offices Offices, dir string, earlier *residents.Earlier) error {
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
	cancellations, err := offices.FinalCancellations(ctx, office)
	if errors.Is(err, api.ErrNotFound) {
		return fmt.Errorf("%s can still cancel letters in that vote: its officials must first run `referendum withdraw`", m.Offices[office].ID)
	} else if err != nil {
		return fmt.Errorf("the replicas of that vote must run, since only they know whose letters were cancelled: %w", err)
	}
	earlier.Rolls = append(earlier.Rolls, roll.Root())
	fates := fatesOf(cancellations)
	for _, row := range book {
		person := residents.Person{ID: row.ID, Name: row.Name}
		earlier.Fates[person] = max(earlier.Fates[person], fates[row.Key])
		if federation.IsPaperKey(row.Key) {
			earlier.Fates[person] = max(earlier.Fates[person], residents.OnPaper)
		}
	}
	if len(roll.Label().Follows) == 0 {
		return nil
	}
	leftOut, err := residents.ReadLeftOut(dir)
	for _, person := range leftOut {
		earlier.Fates[person] = residents.LeftOut
	}
	return err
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

// fatesOf goes backward through the log, so that a lost credential can take the fate of its
// replacement, and a reinstatement is known before what it undoes.
func fatesOf(cancellations []record.Cancellation) map[sig.PublicKey]residents.Fate {
	fates, reinstated := map[sig.PublicKey]residents.Fate{}, map[sig.PublicKey]bool{}
	for _, c := range slices.Backward(cancellations) {
		var fate residents.Fate
		switch {
		case c.Cause == "":
			reinstated[c.Credential] = true
		case c.Cause == record.Lost:
			fate = fates[c.Replacement]
		case c.Cause == record.Paper:
			fate = residents.OnPaper
		case !reinstated[c.Credential]:
			fate = residents.LeftOut
		}
		fates[c.Credential] = max(fates[c.Credential], fate)
	}
	return fates
}
