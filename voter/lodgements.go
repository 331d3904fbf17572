package voter

import (
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
	"referendum/wire"
)

// This file is the part of a wallet that keeps lodgements.

// maxLodgements allows one for each choice in each lane, one that is doubted, and those that were withdrawn, so none is ever dropped to make room.
const maxLodgements = federation.MaxLanes*(elgamal.MaxChoices+1) + record.MaxWithdrew

// A Lodgement is the voter's own note of a ballot that it has sent for the pool.
type Lodgement struct {
	Referendum int
	Stub       lodging.Stub
	Secret     *record.LodgedSecret // gives the same bytes again. Once it is forgotten, the receipt has the ballot
	// Receipt is set once a majority has signed that this one stands. It may say only that it is held.
	Receipt *record.LodgedReceipt
	// Refused is set once two replicas have signed that a held one will never count.
	Refused protocol.Code
	Doubt   Doubt
}

// A Doubt says whether the office has answered as if it no longer held a lodgement. Officials'
// orders can withdraw a held one, and the receipt is kept in case none did.
type Doubt uint8

// The values are part of the wallet's format.
const (
	Undoubted Doubt = iota
	Denied          // that is the office's last word
	Resent          // release 0.10.0 has sent it again since, and has had no answer
)

// UnderWay reports whether the lodgement has been sent, and the office has not answered since.
func (g *Lodgement) UnderWay() bool { return g.Receipt == nil || g.Doubt == Resent && g.Refused == 0 }

// held reports whether the office's last word on the lodgement is that it holds it.
func (g *Lodgement) held() bool { return g.Receipt != nil && !g.final() && g.Doubt == Undoubted }

// final reports whether the office can have no more to say of the lodgement.
func (g *Lodgement) final() bool { return g.Receipt != nil && (!g.Receipt.Held() || g.Refused != 0) }

// ballot returns as much of the ballot as needs no encryption.
func (g *Lodgement) ballot() *record.Ballot {
	if g.Secret == nil {
		return &record.Ballot{Referendum: g.Referendum, Token: g.Receipt.KeptBallot().Token()}
	}
	return &record.Ballot{Referendum: g.Referendum, Token: g.Secret.Token()}
}

// choice returns the option's position, NoAnswer or Forgotten.
func (g *Lodgement) choice(m *federation.Manifest) int {
	if g.Secret == nil {
		return Forgotten
	}
	return choiceOf(m, g.Referendum, g.Secret.Choice)
}

func appendLodgement(b []byte, g Lodgement) []byte {
	b = wire.AppendBool(append(wire.AppendU32(b, g.Referendum), g.Stub[:]...), g.Secret != nil)
	if g.Secret != nil {
		b = record.AppendOrigin(g.Secret.Append(b), g.Secret.Origin)
	}
	if b = wire.AppendBool(b, g.Receipt != nil); g.Receipt != nil {
		receipt := *g.Receipt
		receipt.Secret = nil // which is written above
		b = wire.AppendU8(wire.AppendU8(receipt.Append(b), int(g.Refused)), int(g.Doubt))
	}
	return b
}

func readLodgement(r *wire.Reader, version int) (g Lodgement) {
	g.Referendum = r.U32()
	r.Fill(g.Stub[:])
	if version < walletWithOrigins {
		g.Secret = record.ReadLodgedSecret(r)
	} else if r.Bool() {
		g.Secret = record.ReadLodgedSecret(r)
		g.Secret.Origin = record.ReadOrigin(r)
	}
	if r.Bool() {
		g.Receipt, g.Refused = record.ReadLodgedReceipt(r), protocol.Code(r.U8())
		if g.Receipt.Secret = g.Secret; version > walletWithLodgements {
			if g.Doubt = Doubt(r.U8()); g.Doubt > Resent {
				r.Fail("a lodgement has the unknown state %d", g.Doubt)
			}
		}
	}
	if g.Secret == nil && (g.Receipt == nil || g.Receipt.KeptBallot() == nil) {
		r.Fail("a lodgement has neither its secret nor its ballot")
	}
	return g
}

// lodgement returns the one that stands in a referendum, or else the one that was sent last, or nil.
func (w *Wallet) lodgement(referendum int) *Lodgement {
	for i := range slices.Backward(w.Lodgements) {
		if w.Lodgements[i].Referendum == referendum {
			return &w.Lodgements[i]
		}
	}
	return nil
}

// noteSent makes a lodgement the last that was sent in its referendum, and reports whether that changed the wallet.
func (w *Wallet) noteSent(g Lodgement) bool {
	if last := w.lodgement(g.Referendum); last != nil && last.Stub == g.Stub {
		return false
	}
	if i := slices.IndexFunc(w.Lodgements, func(other Lodgement) bool { return other.Stub == g.Stub }); i >= 0 {
		g = w.Lodgements[i]
		w.Lodgements = slices.Delete(w.Lodgements, i, i+1)
	}
	w.Lodgements = append(w.Lodgements, g)
	return true
}

// stand keeps a receipt, which has its secret or its ballot. The first entry in the office's log
// wins, so nothing else that the voter has sent in that referendum can count.
func (w *Wallet) stand(receipt *record.LodgedReceipt) {
	if g := w.lodgement(receipt.Referendum); g != nil && g.final() && receipt.Held() {
		return // the word that it is held is the older one
	}
	w.disown(receipt.Referendum)
	w.Lodgements = append(w.Lodgements, Lodgement{Referendum: receipt.Referendum, Stub: receipt.Stub, Secret: receipt.Secret, Receipt: receipt})
}

// disown drops all that may have counted in a referendum, once a majority has shown what does.
func (w *Wallet) disown(referendum int) {
	w.retire(func(t *Token) bool { return t.Referendum == referendum })
	w.forget(referendum)
}
