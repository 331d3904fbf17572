package keyring

import (
	"referendum/federation"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
)

// takeWant sends an auditor the pieces that it asks for. Any that is left out, it asks for again with the next warrant.
func (k *Keyring) takeWant(c *count, from federation.ReplicaID, q holder.Message) error {
	pieces, encoder := holder.LogPieces(c.closing), k.logPiece
	if q.Topic == holder.RollPiece {
		pieces, encoder = holder.RollPieces(k.Roll.Len()), k.rollPiece
	}
	want, err := holder.ParseWant(q.Body, pieces)
	if err != nil || c.opening || want.Closing != c.hash {
		return err
	}
	a := c.auditors.hear(from)
	for _, n := range want.Pieces {
		if a == nil || a.piecesLeft == 0 || a.reading == 2*holder.MaxWant {
			break
		}
		encode, err := encoder(c, n)
		if err != nil {
			return err
		}
		a.piecesLeft--
		a.reading++
		piece := holder.Message{Topic: q.Topic, Referendum: q.Referendum}
		k.Host.Work(func() { piece.Body, err = encode() }, func() {
			if a.reading--; err == nil { // the replica itself acts on a damaged disk
				k.sendPiece(c, from, piece.Encode())
			}
		})
	}
	return nil
}

// sendPiece also has the errand allow for the pieces on a thin line. A warrant would wait behind them, and their auditor seem silent.
func (k *Keyring) sendPiece(c *count, to federation.ReplicaID, piece []byte) {
	k.Host.Send(to, host.KindToHolder, piece)
	c.errand.outbox.Bytes = max(c.errand.outbox.Bytes, k.longestRound()+holder.MaxWant*len(piece))
	if c.piecesSent++; c.piecesSent <= c.auditors.pieces { // any more may be a liar's doing
		k.Line.Moved()
	}
}

// rollPiece returns a function that encodes a piece outside any turn.
func (k *Keyring) rollPiece(_ *count, n int) (func() ([]byte, error), error) {
	return func() ([]byte, error) { return holder.EncodeRollPiece(k.Roll, n), nil }, nil
}

// logPiece does the same for a piece of the log.
func (k *Keyring) logPiece(c *count, n int) (func() ([]byte, error), error) {
	var transcripts []func() ([]byte, error)
	for _, run := range c.log.RunsIn(n) {
		read, err := k.Transcript(run)
		if err != nil {
			return nil, err
		}
		transcripts = append(transcripts, read)
	}
	return func() ([]byte, error) { return holder.EncodeLogPiece(c.log, n, transcripts) }, nil
}
