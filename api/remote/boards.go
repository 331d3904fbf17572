package remote

import (
	"context"

	"referendum/api"
	"referendum/federation"
)

// Boards returns, by their offices, the boards with a replaced official that an office goes by. It takes the latest
// that any of a majority of its replicas shows. Along with an error it returns those that fewer have shown.
func (c *Client) Boards(ctx context.Context, office int) (map[int]federation.LoggedBoard, error) {
	latest := map[int]federation.LoggedBoard{}
	return latest, poll(ctx, c, office, api.Reader.Boards).Newest(func(_ int, shown []federation.LoggedBoard) {
		for _, board := range shown {
			if known, found := latest[board.Office]; !found || board.Supersedes(known.Board) {
				latest[board.Office] = board
			}
		}
	})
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
