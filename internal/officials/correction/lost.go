package correction

import (
	"context"
	"errors"
	"fmt"
	"time"

	"referendum/api"
	"referendum/api/remote"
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
