package record_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
)

// ownReceipts returns a voter's receipts for the first option, of a run and of a lodgement. Nobody has signed them.
func ownReceipts(f *federationtest.Federation, voter *sig.PrivateKey) []*record.Receipt {
	keys, origin := recordtest.KeySet(f, 0), &record.SeedOrigin{Code: record.CheckCode{1, 2, 3}, Try: record.Tries - 1}
	seed := origin.Seed(f.Manifest, voter, 0, false)
	run := &record.Receipt{Cast: record.Cast{Ballot: record.Encrypt(keys.Key(0), shuffle.RunID{1}, 0, seed, 0)}, Secret: record.NewSecret(keys.Key(0), seed)}
	lodgement, secret := record.Lodge(keys.Lane(0), voter, origin.Seed(f.Manifest, voter, 0, true), 0)
	run.Secret.Origin, secret.Origin = origin, origin
	lodged := &record.LodgedReceipt{Standing: record.NewStanding(keys.Lane(0), lodgement.Member(), 0), Secret: secret}
	return []*record.Receipt{run, lodged.Receipt()}
}

func secretOf(r *record.Receipt) *record.Secret {
	if r.Lodged != nil {
		return &r.Lodged.Secret.Secret
	}
	return r.Secret
}

func twoVoters(version int) (f *federationtest.Federation, ann, bob *sig.PrivateKey) {
	spec := federationtest.Flat(100, 1, 1, 1)
	spec.Version = version
	f = federationtest.New(spec)
	return f, new(f.Credentials[0][0].Key()), new(f.Credentials[0][1].Key())
}

func TestAReceiptIsOneVotersOwn(t *testing.T) {
	for _, version := range []int{federation.LineageVersion - 1, federation.Version} {
		f, ann, bob := twoVoters(version)
		for _, made := range ownReceipts(f, ann) {
			r := must.Get(record.ParseReceipt(made.Encode()))
			want := func(what string, r *record.Receipt, office int, voter *sig.PrivateKey, own bool, err error) {
				t.Helper()
				if gotOwn, gotErr := r.IsOwn(f.Manifest, office, voter); gotOwn != own || !errors.Is(gotErr, err) {
					t.Errorf("manifest %d, %s: got %v, %v", version, what, gotOwn, gotErr)
				}
			}
			want("her own", r, 0, ann, true, nil)
			want("a neighbour's", r, 0, bob, false, record.ErrNotOwn)
			want("another office's", r, 1, ann, false, record.ErrNotOwn)
			want("evidence", r.Evidence(), 0, ann, false, nil)

			his := ownReceipts(f, bob)[0]
			his.Secret = ownReceipts(f, ann)[0].Secret
			want("her secret beside his ballot", his, 0, ann, false, record.ErrInconsistent)

			// Only a vote that an earlier release could hold has honest receipts without an origin.
			if secretOf(r).Origin = nil; version < federation.LineageVersion {
				want("without an origin", r, 0, ann, false, nil)
			} else {
				want("without an origin", r, 0, ann, false, record.ErrNotOwn)
			}
		}
	}
}

func TestAReceiptWithoutItsChoiceKeepsOnlyTheBallot(t *testing.T) {
	f, ann, _ := twoVoters(federation.Version)
	for _, own := range ownReceipts(f, ann) {
		encoded, secret := must.Get(own.WithoutChoice(f.Manifest)).Encode(), secretOf(own)
		kept := must.Get(record.ParseReceipt(encoded))
		if _, err := kept.Choice(f.Manifest); !errors.Is(err, record.ErrNoSecret) || bytes.Contains(encoded, secret.Seed[:]) || bytes.Contains(encoded, secret.Origin.Code[:]) {
			t.Errorf("it gives its choice away: %v", err)
		}
		if own.Lodged == nil {
			continue
		}
		if ballot := must.Get(kept.Lodged.Ballot(f.Manifest)); ballot.Token() != secret.Seed.Token() || !bytes.Equal(ballot, must.Get(own.Lodged.Ballot(f.Manifest))) {
			t.Error("it has another ballot")
		}
		if !reflect.DeepEqual(kept.Evidence().Encode(), own.Evidence().Encode()) {
			t.Error("its evidence ties the credential to a ballot")
		}
	}
}

func FuzzOwnReceipt(f *testing.F) {
	vote, ann, _ := twoVoters(federation.Version)
	receipts := ownReceipts(vote, ann)
	canonical(f, func(b []byte) (*record.Receipt, error) {
		r, err := record.ParseReceipt(b)
		if err == nil && r.Lodged != nil && r.Lodged.Secret == nil {
			if ballot := must.Get(r.Lodged.Ballot(vote.Manifest)); ballot != nil {
				ballot.Token() // which must not run past its end
			}
		}
		return r, err
	}, (*record.Receipt).Encode, append(receipts, must.Get(receipts[1].WithoutChoice(vote.Manifest)))...)
}
