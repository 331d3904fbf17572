package keyring

import (
	"bytes"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/holder"
	"referendum/merkle"
	"referendum/record"
	"referendum/wire"
)

// confirmEvery limits how often monitoring makes a replica call holders that have not confirmed.
const confirmEvery = 900 * time.Millisecond

// dealing is what a replica has gathered about the keys, beside the log.
type dealing struct {
	errand *errand
	deals  *holder.Answers
	// candidates has the first true deal of each holder. All are tried at once, so that a
	// false one costs no time. Once the log has a key set, only its deal is left.
	candidates []*candidate

	signing bool
	encoded []byte         // of signed
	signed  *record.KeySet // once a majority has the keys in its log
	next    time.Duration  // monitoring asks nobody to confirm before it
}

// A candidate is a key set, and what the other holders have said of its deal.
type candidate struct {
	keys    *record.KeySet
	answers *holder.Answers
	yes, no []byte // the bodies of the two possible answers
}

func (k *Keyring) newCandidate(keys *record.KeySet) *candidate {
	return &candidate{
		keys: keys, answers: holder.NewAnswers(k.m, k.self.Office, record.PurposeConfirmation, k.Memo),
		yes: record.Confirmation(k.m, keys.Deal(), true), no: record.Confirmation(k.m, keys.Deal(), false),
	}
}

// AdoptionEntry returns the entry that puts the body of a key set into the log.
func AdoptionEntry(body []byte, confirmations []federation.Statement) []byte {
	entry := wire.AppendList([]byte{AdoptionMark}, confirmations, func(b []byte, s federation.Statement) []byte { return s.Append(b) })
	return append(entry, body...)
}

// effectOfAdoption returns nil unless enough holders have confirmed the entry's deal. Each
// replica judges that for itself, so a leader cannot adopt a false deal either.
func (k *Keyring) effectOfAdoption(entry []byte) []byte {
	r := wire.NewReader(entry[1:])
	confirmations, body := wire.ReadList(r, federation.MaxHolders, federation.ReadStatement), r.Rest()
	keys, err := record.ParseKeySet(k.m, k.self.Office, body, k.Memo)
	if r.Done() != nil || err != nil || keys.CheckConfirmed(confirmations, k.Memo) != nil {
		return nil
	}
	return append([]byte{KeysMark}, body...)
}

// wantsKeys is false once all is closed: an office with no ballot seals without keys.
func (k *Keyring) wantsKeys() bool {
	return k.keys == nil && record.Encrypted(k.m) && k.closed < len(k.m.Offices[k.self.Office].Referenda)
}

// seeksDeal is false while a key set is on its way into the log.
func (k *Keyring) seeksDeal() bool { return k.wantsKeys() && !k.backlog.Has(merkle.Hash{}) }

func (k *Keyring) askForDeals() {
	if !k.seeksDeal() {
		return
	}
	k.send(holder.Message{Topic: holder.Deal}, k.dealing.deals.Lacks)
	for _, c := range k.dealing.candidates {
		k.askToConfirm(c, k.holders)
	}
}

func (k *Keyring) askToConfirm(c *candidate, holders []int) {
	k.send(holder.Message{Topic: holder.Confirm, Body: c.keys.Deal().Append(nil)}, func(id federation.ReplicaID) bool {
		return id.Office != c.keys.Dealer() && slices.Contains(holders, id.Office) && c.answers.Lacks(id)
	})
}

// takeDeal makes a candidate of a true deal, once a majority of its dealer has signed it.
func (k *Keyring) takeDeal(from federation.ReplicaID, encoded []byte) error {
	d := &k.dealing
	if !k.seeksDeal() || slices.ContainsFunc(d.candidates, func(c *candidate) bool { return c.keys.Dealer() == from.Office }) {
		return nil
	}
	body, err := d.deals.Take(from, encoded)
	if err != nil {
		return err
	}
	deal, isMajority := d.deals.Of(from.Office, body)
	if !isMajority {
		return nil
	}
	keys, err := record.ParseKeySet(k.m, k.self.Office, record.KeySetBody(k.m, k.self.Office, deal, k.Secrets), k.Memo)
	if err != nil {
		return err
	}
	c := k.newCandidate(keys)
	d.candidates = append(d.candidates, c)
	k.askToConfirm(c, k.holders)
	k.adoptIfConfirmed(c) // a dealer may be the only holder
	return nil
}

func (k *Keyring) takeConfirmation(from federation.ReplicaID, encoded []byte) error {
	said := federation.ReadStatement(wire.NewReader(encoded)).Body
	i := slices.IndexFunc(k.dealing.candidates, func(c *candidate) bool { return bytes.Equal(said, c.yes) || bytes.Equal(said, c.no) })
	if i < 0 {
		return nil // another deal has been adopted
	}
	c := k.dealing.candidates[i]
	if _, err := c.answers.Take(from, encoded); err != nil {
		return err
	}
	k.adoptIfConfirmed(c)
	return nil
}

func (k *Keyring) adoptIfConfirmed(c *candidate) {
	if _, confirmations := c.answers.Saying(c.yes); k.seeksDeal() && c.keys.CheckConfirmed(confirmations, k.Memo) == nil {
		k.Offer(AdoptionEntry(c.keys.Body(), confirmations))
	}
}

func (k *Keyring) signKeys() {
	d := &k.dealing
	if k.keys == nil || d.signing {
		return
	}
	d.signing, d.deals, d.candidates = true, nil, []*candidate{k.newCandidate(k.keys)}
	k.Cosign.Insist(record.PurposeKeySet, k.keys.Body(), func(s federation.Statement) {
		d.signed = k.keys.Signed(s.Signatures)
		d.encoded = d.signed.Encode()
		k.advance()
	})
}

// Keys returns the key set as it is published, or nil until a majority has signed it.
func (k *Keyring) Keys() []byte { return k.dealing.encoded }

// Signed returns the same set, decoded.
func (k *Keyring) Signed() *record.KeySet { return k.dealing.signed }

// Status says who has dealt and confirmed, and asks those who have yet to. Nobody is
// asked unless somebody wants to know, since a holder needs to keep nothing.
func (k *Keyring) Status() *api.KeyStatus {
	d, status := &k.dealing, new(api.KeyStatus)
	if !record.Encrypted(k.m) || len(k.m.Offices[k.self.Office].Referenda) == 0 {
		return nil
	}
	if d.signed == nil {
		return status
	}
	adopted := d.candidates[0]
	confirming, _ := adopted.answers.Saying(adopted.yes)
	refusing, _ := adopted.answers.Saying(adopted.no)
	status.Dealer = k.m.Offices[d.signed.Dealer()].ID
	var silent []int
	for _, office := range k.holders {
		switch id := k.m.Offices[office].ID; {
		case office == d.signed.Dealer() || slices.Contains(confirming, office):
		case slices.Contains(refusing, office):
			status.Refused = append(status.Refused, id)
		default:
			status.Unconfirmed, silent = append(status.Unconfirmed, id), append(silent, office)
		}
	}
	if now := k.Host.Now(); silent != nil && now >= d.next {
		d.next = now + confirmEvery
		k.askToConfirm(adopted, silent)
	}
	return status
}
