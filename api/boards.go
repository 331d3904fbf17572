package api

import (
	"referendum/federation"
	"referendum/wire"
)

const (
	// BoardsName lists the boards with a replaced official that an office goes by. It takes one that another office has logged.
	BoardsName = "officials"
	// SuccessionName is where an office takes its own next board.
	SuccessionName = "successions"

	// MaxLoggedBoardSize bounds a board with its replicas' signatures.
	MaxLoggedBoardSize = federation.MaxBoardBytes + 1024
)

// EncodeBoards encodes what [Reader.Boards] reads.
func EncodeBoards(boards []federation.LoggedBoard) []byte {
	return wire.AppendList([]byte{version}, boards, func(b []byte, board federation.LoggedBoard) []byte { return board.Statement.Append(b) })
}

// Boards returns those with a replaced official that one replica's log has. Each is signed by its own office, and nothing shows that none is missing.
func (r Reader) Boards() ([]federation.LoggedBoard, error) {
	offices := len(r.Manifest.Offices)
	return read(r, BoardsName, offices*MaxLoggedBoardSize, func(body []byte) ([]federation.LoggedBoard, error) {
		last := -1
		return parseList(body, offices, func(in *wire.Reader) federation.LoggedBoard {
			signed := federation.ReadStatement(in)
			if signed.Office <= last {
				in.Fail("an office's board is repeated or out of order")
			}
			last = signed.Office
			board, err := r.Manifest.OpenLoggedBoard(signed, r.Memo)
			if err != nil {
				in.Fail("%v", err)
			}
			return board
		})
	})
}
