package record

import (
	"bytes"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// PurposeConfirmation labels a holder's word on whether a deal gives it the holders' secrets.
const PurposeConfirmation sig.Purpose = "confirmed deal"

// Confirmation returns the body of that word. It names the deal, whichever majority has signed it.
func Confirmation(m *federation.Manifest, deal federation.Statement, isTrue bool) []byte {
	hash := m.StatementDigest(PurposeDeal, deal.Office, deal.Body)
	return wire.AppendBool(hash[:], isTrue)
}

// ConfirmDeal checks a signed deal for an office. It returns [ErrFalseDeal] unless
// a holder's secrets give all that the deal makes public.
func ConfirmDeal(m *federation.Manifest, office int, deal federation.Statement, holder int, secrets federation.Secrets, memo *sig.Memo) error {
	d, err := openDeal(m, office, deal, memo)
	if err != nil {
		return err
	}
	return d.confirm(m, holder, secrets)
}

// CheckConfirmed verifies that more than half of the holders know the secrets of the set's deal,
// counting the dealer. A dealer that lies and vanishes then leaves another holder that can decrypt.
//
// Where there are two holders, the parent breaks no tie here: it could be that dealer.
func (k *KeySet) CheckConfirmed(confirmations []federation.Statement, memo *sig.Memo) error {
	m, knowing := k.manifest, []int{k.Dealer()}
	body := Confirmation(m, k.dealt, true)
	for _, s := range confirmations {
		if !m.HoldsFor(s.Office, k.Office()) || !bytes.Equal(s.Body, body) {
			return inconsistent("a confirmation is of another deal, or no holder's")
		}
		if err := m.CheckMajority(PurposeConfirmation, s, memo); err != nil {
			return err
		}
		if !slices.Contains(knowing, s.Office) {
			knowing = append(knowing, s.Office)
		}
	}
	if 2*len(knowing) <= len(m.Holders(k.Office())) {
		return inconsistent("no majority of the holders has confirmed the deal")
	}
	return nil
}
