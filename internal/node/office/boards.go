package office

import (
	"referendum/federation"
	"referendum/record"
)

// checkSeated makes sure that those who signed a document hold their seats at this place in the log.
func (n *Node) checkSeated(d *record.Document) error {
	return d.CheckSeated(n.manifest, n.boards.Of(d.Signers))
}

// mayLog reports whether a document in an entry is by seated officials, and has the stamp by which an audit can tell so.
func (n *Node) mayLog(d *record.Document) bool {
	return n.checkSeated(d) == nil && n.boards.CheckStamp(d) == nil
}

// officialReplaced also drops a declaration that is on its way into the log, if the old key signed it.
func (n *Node) officialReplaced() {
	n.noteSuccession()
	if n.parent != nil {
		n.parent.DropUnseated()
	}
}

// Boards implements public.Source.
func (n *Node) Boards() ([]federation.LoggedBoard, error) { return n.boards.All() }

// Succeed implements public.Source.
func (n *Node) Succeed(next *federation.Board) (done bool, _ error) {
	done, err := n.boards.Succeed(next)
	return n.passOnUnless(done, err, errandSuccession, next.Encode)
}

// LearnBoard implements public.Source.
func (n *Node) LearnBoard(board federation.LoggedBoard) (done bool, _ error) {
	done, err := n.boards.Learn(board)
	return n.passOnUnless(done, err, errandBoard, func() []byte { return board.Statement.Append(nil) })
}
