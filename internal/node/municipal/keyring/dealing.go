package keyring

import (
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/holder"
	"referendum/merkle"
	"referendum/record"
)

// confirmEvery limits how often monitoring makes a replica call holders that have not confirmed.
const confirmEvery = 900 * time.Millisecond

// dealing is what a replica has gathered about the keys, beside the log.
type dealing struct {
	errand  *errand
	deals   answers
	signing bool
	encoded []byte         // of signed
	signed  *record.KeySet // once a majority has the keys in its log

	confirmed map[federation.ReplicaID]bool // false for a replica that has found the deal false
	next      time.Duration                 // nobody is asked to confirm before it
}

// wantsKeys is false once all is closed: an office with no ballot seals without keys.
func (k *Keyring) wantsKeys() bool {
	return k.keys == nil && k.m.TakesVoters() && k.closed < len(k.m.Offices[k.self.Office].Referenda)
}

func (k *Keyring) askForDeals() {
	if !k.backlog.Has(merkle.Hash{}) {
		k.send(holder.Message{Topic: holder.Deal}, k.dealing.deals.lacks)
	}
}

// takeDeal makes the key set from the first true deal that a majority of a holder has signed.
func (k *Keyring) takeDeal(from federation.ReplicaID, body []byte) error {
	if !k.wantsKeys() || k.backlog.Has(merkle.Hash{}) {
		return nil
	}
	deal, err := k.take(k.dealing.deals, record.PurposeDeal, from, body)
	if err != nil || !k.isMajority(deal) {
		return err
	}
	keys, err := record.ParseKeySet(k.m, k.self.Office, record.KeySetBody(k.m, k.self.Office, deal, k.Secrets), k.Memo)
	if err == nil {
		k.Offer(append([]byte{KeysMark}, keys.Body()...))
	}
	return err
}

func (k *Keyring) signKeys() {
	d := &k.dealing
	if k.keys == nil || d.signing {
		return
	}
	d.signing, d.deals = true, nil
	k.Cosign.Insist(record.PurposeKeySet, k.keys.Body(), func(s federation.Statement) {
		d.signed = k.keys.Signed(s.Signatures)
		d.encoded = d.signed.Encode()
		k.advance()
	})
}

// Keys returns the key set as it is published, or nil until a majority has signed it.
func (k *Keyring) Keys() []byte { return k.dealing.encoded }

func (k *Keyring) takeConfirmation(from federation.ReplicaID, body []byte) {
	k.dealing.confirmed[from] = slices.Equal(body, []byte{1})
}

// Status says who has dealt and confirmed, and asks those who have yet to. Nobody is
// asked unless somebody wants to know, since a holder needs to keep nothing.
func (k *Keyring) Status() *api.KeyStatus {
	d, status := &k.dealing, new(api.KeyStatus)
	if !k.m.TakesVoters() || len(k.m.Offices[k.self.Office].Referenda) == 0 {
		return nil
	}
	if d.signed == nil {
		return status
	}
	status.Dealer = k.m.Offices[d.signed.Dealer()].ID
	var silent []int
	for _, office := range k.holders {
		switch o := &k.m.Offices[office]; {
		case office == d.signed.Dealer() || d.said(office, true) >= o.Majority():
		case d.said(office, false) >= o.Majority():
			status.Refused = append(status.Refused, o.ID)
		default:
			status.Unconfirmed, silent = append(status.Unconfirmed, o.ID), append(silent, office)
		}
	}
	if now := k.Host.Now(); silent != nil && now >= d.next {
		d.next = now + confirmEvery
		k.send(holder.Message{Topic: holder.Confirm, Body: d.encoded}, func(id federation.ReplicaID) bool {
			_, answered := d.confirmed[id]
			return !answered && slices.Contains(silent, id.Office)
		})
	}
	return status
}

// said counts the replicas of a holder that gave one answer when asked to confirm.
func (d *dealing) said(office int, answer bool) (n int) {
	for id, confirmed := range d.confirmed {
		if id.Office == office && confirmed == answer {
			n++
		}
	}
	return n
}
