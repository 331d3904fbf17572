package record_test

import (
	"errors"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// plainBallot signs a choice in the first referendum, as releases up to 0.6.0 did.
func plainBallot(m *federation.Manifest, run shuffle.RunID, seed [32]byte, choice int) record.Ballot {
	b := record.Ballot{Run: run, Plain: record.Plain{Choice: choice}}
	if m.Version > 1 && record.Choices(m, 0) <= 8 {
		menu := sig.Menu(sig.Hash(m.Hash, "token", run[:], make([]byte, 4)))
		b.Token, b.Plain.Signature = menu.Public(seed), menu.Sign(seed, choice)
		return b
	}
	key := sig.NewKey(seed)
	b.Token = key.Public()
	b.Plain.Signature = key.Sign(sig.Hash(m.Hash, "ballot", b.Append(nil)[:71]))
	return b
}

func checkPlain(m *federation.Manifest, b record.Ballot) error {
	var later sig.Batch
	if err := b.CheckForm(m, 0); err != nil {
		return err
	}
	if err := b.CheckSignature(m, &later); err != nil || later.Verify() != nil {
		return record.ErrSignature
	}
	return nil
}

func TestAPlainBallotCannotBeAltered(t *testing.T) {
	for _, c := range []struct{ version, options int }{{1, 3}, {2, 3}, {2, 8}, {2, 9}, {3, 3}, {3, 7}, {3, 8}, {3, 9}} {
		spec, version := federationtest.Flat(40, 40), c.version
		spec.Version, spec.Referenda = version, []federation.DraftReferendum{{ID: "q", Options: strings.Split("abcdefghi"[:c.options], "")}}
		m := federationtest.New(spec).Manifest
		for choice := range record.Choices(m, 0) {
			good := plainBallot(m, shuffle.RunID{1}, [32]byte{1}, choice)
			refusesEveryChange(t, good.Append(nil), func(b []byte) error {
				entry, err := record.ParseEntry(b)
				return errors.Join(err, checkPlain(m, entry.Ballot))
			})
			spec.Seed++
			if err := checkPlain(federationtest.New(spec).Manifest, good); !errors.Is(err, record.ErrSignature) {
				t.Errorf("version %d, under another manifest: %v", version, err)
			}
		}
		if b := plainBallot(m, shuffle.RunID{1}, [32]byte{1}, record.Choices(m, 0)); !errors.Is(checkPlain(m, b), record.ErrMalformed) {
			t.Errorf("version %d: a signed ballot for an option past the last passed", version)
		}
	}
}

func TestAManifestAdmitsOneKindOfBallot(t *testing.T) {
	old := *manifest
	old.Version = federation.MixVersion
	plain, encrypted := plainBallot(&old, shuffle.RunID{1}, [32]byte{1}, 0), casts(1)[0]
	if plain.CheckForm(&old, town) != nil || plain.CheckForm(manifest, town) == nil ||
		encrypted.CheckForm(manifest, town) != nil || encrypted.CheckForm(&old, town) == nil {
		t.Error("a ballot passes under the wrong manifest, or fails under its own")
	}
}

func TestAPlainTokenCountsOnce(t *testing.T) {
	old := *manifest
	old.Version = federation.MixVersion
	ballot := func(seed byte, choice int) *record.Ballot {
		return new(plainBallot(&old, shuffle.RunID{1}, [32]byte{seed}, choice))
	}
	box := record.NewBox(&old, town, 0)
	box.Issue(record.Batch{Run: shuffle.RunID{1}, Polynomial: shuffle.NewPolynomial([]shuffle.Tag{ballot(1, 0).Tag(&old, town), ballot(2, 0).Tag(&old, town)})})
	box.AddPlain(ballot(1, 0))
	box.AddPlain(ballot(1, 1))
	if box.CheckPlain(ballot(1, 0)) || box.CheckPlain(ballot(3, 0)) || box.CheckPlain(ballot(2, 4)) || !box.CheckPlain(ballot(2, 0)) {
		t.Error("the box takes a used token, a stranger's or no option, or refuses a fresh ballot")
	}
	if log := box.Seal(); !log.Seal().Equal(record.Tally{Tokens: 2, Counts: []uint64{1, 0, 0}}) || log.Sum() != nil {
		t.Errorf("sealed %+v", log.Seal())
	}
}
