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
	a := c.auditors.hear(from, want, k.status.Leading)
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
				k.Host.Send(from, host.KindToHolder, piece.Encode())
			}
		})
	}
	return nil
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
