package voter

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/record"
)

// This file erases what shows a choice, so that whoever later gets a voter's letter and her device learns nothing.

// Forgotten is the choice in a [Result] whose wallet no longer has it; see [Config.Forget].
const Forgotten = NoAnswer - 1

// hasCheckCodes reports whether every honest device has voted with check codes. In an
// earlier vote only the receipts can show a second device the choice, so they must keep it.
func hasCheckCodes(m *federation.Manifest) bool { return m.Version >= federation.LineageVersion }

// Forget erases from a wallet the seed, the choice and the check code of each ballot in some referenda
// that the office has answered. Call it once the voter has seen those answers and her check code.
//
// The wallet keeps each encrypted ballot with its receipt, which still leads to the total. A ballot
// that has no answer stays as it is, and so does all of a vote that was set up before release 0.11.0.
func (c *Config) Forget(store Store, referenda ...int) error {
	saved, err := store.Load()
	if err != nil {
		return fmt.Errorf("loading the wallet: %w", err)
	}
	w, err := c.OpenWallet(saved)
	if err != nil || !hasCheckCodes(c.Manifest) {
		return err
	}
	changed := false
	for i := range w.Tokens {
		if t := &w.Tokens[i]; t.Issued && t.Secret != nil && slices.Contains(referenda, t.Referendum) {
			if t.Secret, t.Choice, changed = nil, Forgotten, true; t.Receipt != nil {
				t.Receipt = t.Receipt.Evidence()
			}
		}
	}
	for i := range w.Lodgements {
		if g := &w.Lodgements[i]; g.Receipt != nil && g.Secret != nil && slices.Contains(referenda, g.Referendum) {
			kept, err := g.Receipt.Receipt().WithoutChoice(c.Manifest)
			if err != nil {
				return fmt.Errorf("%w: %w", ErrWallet, err)
			}
			g.Secret, g.Receipt, changed = nil, kept.Lodged, true
		}
	}
	if !changed {
		return nil
	}
	return store.Save(w.Encode())
}

// ReceiptsToKeep is [EncodeReceipts] without the seeds, choices and check codes, except in a vote that has no check codes.
func ReceiptsToKeep(m *federation.Manifest, results []Result) []byte {
	results = slices.Clone(results)
	for i, r := range results {
		if r.Receipt == nil || !hasCheckCodes(m) {
			continue
		}
		results[i].Receipt, _ = r.Receipt.WithoutChoice(m) // a damaged secret leaves the office's word, which is all that is sound
	}
	return EncodeReceipts(m, results)
}

// remembered returns the choices of which a ballot can be made.
func (c Choices) remembered() Choices {
	known := Choices{}
	for referendum, choice := range c {
		if choice != Forgotten {
			known[referendum] = choice
		}
	}
	return known
}

// choiceIn returns the choice that a checked receipt shows, or Forgotten.
func choiceIn(m *federation.Manifest, receipt *record.Receipt) (int, error) {
	if !receipt.ShowsChoice() {
		return Forgotten, nil
	}
	number, err := receipt.Choice(m)
	return choiceOf(m, receipt.Cast.Referendum, number), err
}
