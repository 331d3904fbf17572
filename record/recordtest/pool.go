package recordtest

import (
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/lodging"
	"referendum/record"
	"referendum/sig"
)

// A Pool plays the voters, the holders and the office of one lane, under the keys that KeySet gives.
type Pool struct {
	*lodging.Lane
	federation *federationtest.Federation
	keys       *record.KeySet
}

// NewPool returns the pool of a referendum, in a vote with lodging.
func NewPool(f *federationtest.Federation, office, referendum int) *Pool {
	keys := KeySet(f, office)
	return &Pool{keys.Lane(referendum), f, keys}
}

// Credential returns the key at a place on the roll.
func (p *Pool) Credential(place int) *sig.PrivateKey {
	return new(p.federation.Credentials[p.Office()][place].Key())
}

// Lodgement returns that of the voter at a place on the roll. The choice is the place modulo 3.
func (p *Pool) Lodgement(place int) (lodging.Lodgement, *record.LodgedSecret) {
	return record.Lodge(p.Lane, p.Credential(place), Secret("lodged", p.Referendum(), place), place%3)
}

// Lodgements returns those of n voters, from a place on.
func (p *Pool) Lodgements(from, n int) []lodging.Lodgement {
	lodgements := make([]lodging.Lodgement, n)
	for i := range lodgements {
		lodgements[i], _ = p.Lodgement(from + i)
	}
	return lodgements
}

// Depositing returns a voter's sound deposit of any envelope.
func (p *Pool) Depositing(place int, envelope lodging.Parcel) lodging.Lodgement {
	credential := p.Credential(place)
	return p.Sign(credential, p.Deposit(credential.Public(), envelope, Secret("deposit", place)))
}

// Mix returns the transcript of a box's next batch.
func (p *Pool) Mix(box *record.Box, lodgements []lodging.Lodgement) *lodging.Transcript {
	return p.MixWith(box.Mixed(), box.Repeated, lodgements)
}

// MixWith is Mix for an office that chooses the batch's position and its repeats.
func (p *Pool) MixWith(first int, repeats func(*lodging.Mix) []lodging.Repeat, lodgements []lodging.Lodgement) *lodging.Transcript {
	secrets, dealer := p.federation.Secrets, p.keys.Dealer()
	batch, deposits := lodging.NewBatch(first, lodgements)
	reply := must.Get(p.MixDeposits(must.Get(p.keys.HoldersLodgingSecret(dealer, secrets[dealer][0])), batch, deposits))
	return must.Get(p.MixEnvelopes(p.keys.OfficeLodgingSecret(secrets[p.Office()][0]), batch, reply, repeats(&reply.Mix)))
}

// Save mixes a box's next batch, saves it there, and returns its transcript.
func (p *Pool) Save(box *record.Box, lodgements []lodging.Lodgement) *lodging.Transcript {
	t := p.Mix(box, lodgements)
	box.SaveMixed(t, must.Get(box.AdmitMixed(t, must.Get(record.CheckMixed(p.Lane, t)))))
	return t
}

// Receipt returns a majority's word that the voter at a place on the roll has a position, which may be record.Held.
func (p *Pool) Receipt(place, position int) *record.LodgedReceipt {
	lodgement, secret := p.Lodgement(place)
	docket := record.NewDocket([]record.Standing{{}, record.NewStanding(p.Lane, lodgement.Member(), position), {}})
	receipt := docket.Receipt(1, p.Office(), p.federation.Majority(p.Office(), record.PurposeDocket, docket.Body()).Signatures)
	receipt.Secret = secret
	return receipt
}
