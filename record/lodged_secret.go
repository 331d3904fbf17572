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
	return lane.Sign(credential, secret.deposit(lane, credential.Public())), secret
}

func (s *LodgedSecret) deposit(lane *lodging.Lane, credential sig.PublicKey) lodging.Parcel {
	return lane.Deposit(credential, lane.Envelope(lane.BallotKey().Encrypt(s.Seed, s.Choice), s.Seed), s.Seed)
}

// Token returns that of the ballot in the deposit.
func (s *LodgedSecret) Token() sig.PublicKey { return s.Seed.Token() }

// check verifies that the secret gives the lane and the deposit of a standing.
func (s *LodgedSecret) check(m *federation.Manifest, office int, standing Standing) error {
	key, err := s.key(m, office, standing.Referendum)
	if err != nil {
		return err
	}
	lane, err := lodging.NewLane(m, office, standing.Referendum, lodging.Keys{Set: s.KeySet, Ballots: key, Office: s.OfficeKey, Holders: s.HoldersKey})
	if err != nil {
		return err
	}
	if lane.ID() != standing.Lane || s.Choice >= key.Choices() || s.deposit(lane, standing.Credential).Stub() != standing.Stub {
		return inconsistent("the secret is not that of the lodgement")
	}
	return nil
}

// Append appends the secret.
func (s *LodgedSecret) Append(b []byte) []byte {
	b = append(wire.AppendU8(s.Secret.Append(b), s.Choice), s.KeySet[:]...)
	return append(append(b, s.OfficeKey[:]...), s.HoldersKey[:]...)
}

// ReadLodgedSecret reads what Append wrote.
func ReadLodgedSecret(r *wire.Reader) *LodgedSecret {
	s := &LodgedSecret{Secret: *ReadSecret(r), Choice: r.U8()}
	r.Fill(s.KeySet[:])
	r.Fill(s.OfficeKey[:])
	r.Fill(s.HoldersKey[:])
	return s
}
