package record

import (
	"referendum/elgamal"
	"referendum/federation"
	"referendum/lodging"
	"referendum/sig"
	"referendum/wire"
)

// A LodgedSecret is all that went into a deposit, so that another device can make it again,
// with no network. The keys need no signature here, since a receipt names their lane.
type LodgedSecret struct {
	Secret
	Choice                int
	KeySet                sig.Digest
	OfficeKey, HoldersKey lodging.Key
}

// Lodge makes the lodgement of a choice, which is an option's position or NoAnswer. The same
// arguments give the same bytes. The seed must not be that of any ballot in a run: a
// relay or an office that has seen that ballot's token could recognise this one.
func Lodge(lane *lodging.Lane, credential *sig.PrivateKey, seed elgamal.Secret, choice int) (lodging.Lodgement, *LodgedSecret) {
	keys := lane.Keys()
	secret := &LodgedSecret{*NewSecret(keys.Ballots, seed), choice, keys.Set, keys.Office, keys.Holders}
	_, deposit := secret.wrap(lane, credential.Public())
	return lane.Sign(credential, deposit), secret
}

func (s *LodgedSecret) wrap(lane *lodging.Lane, credential sig.PublicKey) (ballot elgamal.Ballot, deposit lodging.Parcel) {
	ballot = lane.BallotKey().Encrypt(s.Seed, s.Choice)
	return ballot, lane.Deposit(credential, lane.Envelope(ballot, s.Seed), s.Seed)
}

// Token returns that of the ballot in the deposit.
func (s *LodgedSecret) Token() sig.PublicKey { return s.Seed.Token() }

// open verifies that the secret gives the lane and the deposit of a standing, and returns the ballot in that deposit.
func (s *LodgedSecret) open(m *federation.Manifest, office int, standing Standing) (elgamal.Ballot, error) {
	key, err := s.key(m, office, standing.Referendum)
	if err != nil {
		return nil, err
	}
	lane, err := lodging.NewLane(m, office, standing.Referendum, lodging.Keys{Set: s.KeySet, Ballots: key, Office: s.OfficeKey, Holders: s.HoldersKey})
	if err != nil {
		return nil, err
	}
	if lane.ID() == standing.Lane && s.Choice < key.Choices() {
		if ballot, deposit := s.wrap(lane, standing.Credential); deposit.Stub() == standing.Stub {
			return ballot, nil
		}
	}
	return nil, inconsistent("the secret is not that of the lodgement")
}

// Append appends the secret without its origin.
func (s *LodgedSecret) Append(b []byte) []byte { return s.appendRest(s.Secret.Append(b)) }

// appendRest appends what a lodged ballot's secret has beyond that of a run's.
func (s *LodgedSecret) appendRest(b []byte) []byte {
	b = append(wire.AppendU8(b, s.Choice), s.KeySet[:]...)
	return append(append(b, s.OfficeKey[:]...), s.HoldersKey[:]...)
}

// ReadLodgedSecret reads what Append wrote.
func ReadLodgedSecret(r *wire.Reader) *LodgedSecret { return readRest(r, ReadSecret(r)) }

func readRest(r *wire.Reader, secret *Secret) *LodgedSecret {
	s := &LodgedSecret{Secret: *secret, Choice: r.U8()}
	r.Fill(s.KeySet[:])
	r.Fill(s.OfficeKey[:])
	r.Fill(s.HoldersKey[:])
	return s
}
