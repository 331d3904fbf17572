package public

import (
	"referendum/api"
	"referendum/federation"
)

// A BoardSource is the part of a [Source] that knows which officials have been replaced. Each error is ErrNotReady or ErrRefused.
type BoardSource interface {
	// Boards returns those with a replaced official that the office goes by.
	Boards() ([]federation.LoggedBoard, error)

	// Succeed is like Source.Order, for the office's own next board.
	Succeed(next *federation.Board) (done bool, err error)

	// LearnBoard is like Source.Order, for a board that its own office has logged.
	LearnBoard(federation.LoggedBoard) (done bool, err error)
}

func (h *Handler) boards(query) ([]byte, error) {
	boards, err := locked(h, Source.Boards)
	return api.EncodeBoards(boards), err
}

// succeed checks the signatures before it takes the lock.
func (h *Handler) succeed(q query) ([]byte, error) {
	next, err := h.manifest.OpenBoard(q.body)
	if err != nil {
		return nil, refused("%v", err)
	}
	return orderAnswer(locked(h, func(s Source) (bool, error) { return s.Succeed(next) }))
}

func (h *Handler) learnBoard(q query) ([]byte, error) {
	board, err := h.manifest.ParseLoggedBoard(q.body, nil)
	if err != nil {
		return nil, refused("%v", err)
	}
	return orderAnswer(locked(h, func(s Source) (bool, error) { return s.LearnBoard(board) }))
}
