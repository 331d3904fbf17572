package correction

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/officials/clerk"
)

// lostWait is how long an office has to answer, of which officials say that it never ran or is lost.
const lostWait = 5 * time.Second

// CheckLost refuses to go without the orders of an office whose replicas answer, whether or not they have withdrawn the vote.
func CheckLost(ctx context.Context, offices Offices, ask api.Ask, said []int) error {
	for _, asked := range clerk.ToEach(remote.WithoutPatience(ctx), said, lostWait, func(ctx context.Context, office int) error {
		_, err := offices.FinalOrders(ctx, office)
		return err
	}) {
		if asked.Err == nil || errors.Is(asked.Err, api.ErrNotFound) {
			return fmt.Errorf("%s is running the vote that is to be corrected, so --without-orders cannot cover it: "+
				"it makes its roll with `referendum roll import --corrects`", offices.Manifest().Offices[asked.Office].ID)
		}
	}
	heard := statuses(ctx, offices.Manifest(), ask, said)
	for _, office := range said {
		if len(heard[office]) > 0 && CheckUnstarted(ctx, offices.Manifest(), ask, office) != nil {
			return fmt.Errorf("%s answers, and may have a log of the vote that is to be corrected, so --without-orders cannot cover it: "+
				"start all its replicas and keepers, and make its roll with `referendum roll import --corrects`. If it never ran, stop it", offices.Manifest().Offices[office].ID)
		}
	}
	return ctx.Err()
}

// ShowsNoOrders reports whether an office's final orders are empty. It fails if the office is known to have any that a correction must keep.
func ShowsNoOrders(ctx context.Context, offices Offices, office int) (bool, error) {
	m := offices.Manifest()
	orders, err := EachWithin(lostWait, offices).FinalOrders(remote.WithoutPatience(ctx), office)
	if m.Replaces != [32]byte{} || err == nil && len(orders.Cancellations)+len(orders.Admissions) > 0 {
		return false, fmt.Errorf("%s has cancellations to keep, of the replaced vote or of one before it: it makes its roll with `referendum roll import --corrects`", m.Offices[office].ID)
	}
	return err == nil, nil
}

// CheckUnstarted makes sure that most replicas of each of an office's keepers say that they have nothing of its log.
// Silence shows nothing. An office that has lost only its machines gets its log back from them.
func CheckUnstarted(ctx context.Context, m *federation.Manifest, ask api.Ask, office int) error {
	const doThis = "Start that vote at every office, rebuilding any that is lost, and give `referendum withdraw`"
	o := &m.Offices[office]
	heard := statuses(ctx, m, ask, o.Keepers)
	for _, keeper := range o.Keepers {
		empty := slices.DeleteFunc(heard[keeper], func(s api.Status) bool { return !slices.Contains(s.Unstarted, o.ID) })
		if len(empty) < m.Offices[keeper].Majority() {
			return fmt.Errorf("%s may have cancelled letters in the vote that the manifest replaces: it shows no final orders, and its keeper %s does not say that it never ran. %s",
				o.ID, m.Offices[keeper].ID, doThis)
		}
	}
	return nil
}
