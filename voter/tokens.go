package voter

import (
	"slices"

	"referendum/federation"
	"referendum/record"
	"referendum/shuffle"
)

// This file moves tokens between a wallet's two lists.

func (w *Wallet) token(referendum int) *Token {
	i := slices.IndexFunc(w.Tokens, func(t Token) bool { return t.Referendum == referendum })
	if i < 0 {
		return nil
	}
	return &w.Tokens[i]
}

// number returns the token's choice as ballots and tallies number it.
func (t *Token) number(m *federation.Manifest) int { return numberOf(m, t.Referendum, t.Choice) }

func numberOf(m *federation.Manifest, referendum, choice int) int {
	if choice == NoAnswer {
		return record.NoAnswer(m, referendum)
	}
	return choice
}

// choiceOf undoes numberOf.
func choiceOf(m *federation.Manifest, referendum, number int) int {
	if number == record.NoAnswer(m, referendum) {
		return NoAnswer
	}
	return number
}

func (t *Token) mayCount() bool { return t.Receipt == nil && t.Refused == 0 && t.Choice != NoChoice }

func (t *Token) answered() bool { return t.Run != shuffle.RunID{} }

// Unsettled returns the run that the voter has answered without hearing how it ended, if there is one.
func (w *Wallet) Unsettled() (shuffle.RunID, bool) {
	i := slices.IndexFunc(w.Tokens, func(t Token) bool { return !t.Issued })
	if i < 0 {
		return shuffle.RunID{}, false
	}
	return w.Tokens[i].Run, true
}

// retire moves some of the unsettled tokens to the others. Any of those may have counted behind the
// voter's back, so none is dropped to make room. They stay few, since a voter lodges after two runs.
func (w *Wallet) retire(which func(*Token) bool) {
	w.Tokens = slices.DeleteFunc(w.Tokens, func(t Token) bool {
		if t.Issued || !which(&t) {
			return false
		}
		w.Others = append(w.Others, t)
		return true
	})
}

// MayCount reports whether a ballot in a referendum may have left the device, with neither
// a receipt nor proof that it does not count. If not, and it has no receipt, none from this wallet counts.
func (w *Wallet) MayCount(referendum int) bool {
	if t := w.token(referendum); t != nil {
		return t.mayCount()
	}
	if g := w.lodgement(referendum); g != nil {
		return !g.final()
	}
	return w.othersMayCount(referendum)
}

func (w *Wallet) othersMayCount(referendum int) bool {
	return slices.ContainsFunc(w.Others, func(t Token) bool { return t.Referendum == referendum && t.Choice != NoChoice })
}

// answers returns how many of a referendum's other tokens have answered a run.
func (w *Wallet) answers(referendum int) (n int) {
	for i := range w.Others {
		if t := &w.Others[i]; t.Referendum == referendum && t.answered() {
			n++
		}
	}
	return n
}

// mostAnswers returns how many runs the voter has answered without a receipt, in the referendum that has most.
func (w *Wallet) mostAnswers() (most int) {
	answers := map[int]int{}
	for _, t := range slices.Concat(w.Tokens, w.Others) {
		if !t.Issued {
			answers[t.Referendum]++
			most = max(most, answers[t.Referendum])
		}
	}
	return most
}

// forget drops a referendum's other tokens and its lodgements, once they are known not to count.
func (w *Wallet) forget(referendum int) {
	w.Others = slices.DeleteFunc(w.Others, func(t Token) bool { return t.Referendum == referendum })
	w.Lodgements = slices.DeleteFunc(w.Lodgements, func(g Lodgement) bool { return g.Referendum == referendum })
}

// settle makes t the token of its referendum, which has none that is issued.
func (w *Wallet) settle(t Token) {
	w.Others = slices.DeleteFunc(w.Others, func(other Token) bool { return other.Token == t.Token })
	if t.Issued {
		w.forget(t.Referendum)
	}
	w.Tokens = append(slices.DeleteFunc(w.Tokens, func(other Token) bool { return other.Referendum == t.Referendum }), t)
}

// issue finds the tokens that a run has issued, and returns their referenda in ascending order.
func (w *Wallet) issue(issued func(*Token) bool) (referenda []int) {
	for _, t := range slices.Concat(w.Tokens, w.Others) {
		if current := w.token(t.Referendum); (current == nil || !current.Issued) && issued(&t) {
			t.Issued, referenda = true, append(referenda, t.Referendum)
			w.settle(t)
		}
	}
	slices.Sort(referenda)
	return referenda
}
