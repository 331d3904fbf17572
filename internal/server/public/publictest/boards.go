package publictest

import (
	"referendum/api"
	"referendum/federation"
)

// Boards implements public.Source.
func (o *Office) Boards() ([]federation.LoggedBoard, error) { return o.Replaced, nil }

// Succeed implements public.Source. A test uses [Network.Seat] instead.
func (o *Office) Succeed(*federation.Board) (bool, error) { return false, api.ErrNotReady }

// LearnBoard implements public.Source, in the same way.
func (o *Office) LearnBoard(federation.LoggedBoard) (bool, error) { return false, api.ErrNotReady }

// Seat has a board's office sign it, and some offices show it.
func (n *Network) Seat(board *federation.Board, at ...int) {
	logged := federation.LoggedBoard{Board: board, Statement: n.Majority(board.Office, federation.PurposeBoard, board.Encode())}
	for _, office := range at {
		o := n.Offices[office]
		o.Change(func() { o.Replaced = append(o.Replaced, logged) })
	}
}
