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
func CheckLost(ctx context.Context, offices Offices, said []int) error {
	for _, asked := range clerk.ToEach(remote.WithoutPatience(ctx), said, lostWait, func(ctx context.Context, office int) error {
		_, err := offices.FinalOrders(ctx, office)
		return err
	}) {
		if asked.Err == nil || errors.Is(asked.Err, api.ErrNotFound) {
			return fmt.Errorf("%s is running the vote that is to be corrected, so --without-orders cannot cover it: "+
				"it makes its roll with `referendum roll import --corrects`", offices.Manifest().Offices[asked.Office].ID)
		}
	}
	return ctx.Err()
}

// CheckUnstarted makes sure that an office can have carried out no order: most replicas of each of its keepers must say that they have
// nothing of its log. Silence shows nothing. An office that has lost its machines, and still has its secrets, gets its log back from them.
func CheckUnstarted(ctx context.Context, m *federation.Manifest, ask api.Ask, office int) error {
	o := &m.Offices[office]
	heard := statuses(ctx, m, ask, o.Keepers)
	for _, keeper := range o.Keepers {
		empty := slices.DeleteFunc(heard[keeper], func(s api.Status) bool { return !slices.Contains(s.Unstarted, o.ID) })
		if len(empty) < m.Offices[keeper].Majority() {
			return fmt.Errorf("%s may have cancelled letters in the vote that the manifest replaces, since its keeper %s does not say that it never ran. "+
				"If it never did, have its keepers run that vote. Otherwise start or rebuild its replicas, and use `referendum withdraw` and `referendum roll import --corrects`",
				o.ID, m.Offices[keeper].ID)
		}
	}
	return nil
}
