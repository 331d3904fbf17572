package remote

import (
	"cmp"
	"context"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/fan"
)

// Boards returns, by their offices, the boards with a replaced official that an office goes by. It takes the latest
// that any of a majority of its replicas shows. Along with an error it returns those that fewer have shown.
func (c *Client) Boards(ctx context.Context, office int) (map[int]federation.LoggedBoard, error) {
	ask := question[[]federation.LoggedBoard](func(ctx context.Context, id federation.ReplicaID) ([]federation.LoggedBoard, error) {
		return c.reader(ctx, id, 0).Boards()
	})
	o, answers, failures := &c.manifest.Offices[office], 0, api.NewFailures(c.manifest, office)
	latest := map[int]federation.LoggedBoard{}
	for a := range fan.Once(ctx, len(o.Replicas), ask.at(office)) {
		if a.Err != nil {
			failures.Add(a.From, a.Err)
			continue
		}
		for _, board := range a.Value {
			if known, found := latest[board.Office]; !found || board.Supersedes(known.Board) {
				latest[board.Office] = board
			}
		}
		if answers++; answers == o.Majority() {
			return latest, nil
		}
	}
	return latest, cmp.Or(failures.Err(), ctx.Err())
}

// Board returns an office's own. It has no statement while it is that of the manifest.
func (c *Client) Board(ctx context.Context, office int) (federation.LoggedBoard, error) {
	own := federation.LoggedBoard{Board: c.manifest.FirstBoard(office)}
	err := c.persist(ctx, func() (again bool, _ error) {
		boards, err := c.Boards(ctx, office)
		if logged, found := boards[office]; found {
			own = logged
		}
		return api.Passing(err), err
	})
	return own, err
}

// Succeed is like [Client.Order], for an office's next board. It returns the office's board after that.
func (c *Client) Succeed(ctx context.Context, next *federation.Board) (federation.LoggedBoard, error) {
	if err := c.insist(ctx, next.Office, api.SuccessionName, next.Encode()); err != nil {
		return federation.LoggedBoard{}, err
	}
	return c.Board(ctx, next.Office)
}

// TellBoard is like [Client.Order], for an office of a board's audience.
func (c *Client) TellBoard(ctx context.Context, office int, board federation.LoggedBoard) error {
	return c.insist(ctx, office, api.BoardsName, board.Statement.Append(nil))
}
