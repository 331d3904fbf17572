package record_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"testing"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/shuffle"
)

func repeated(b byte) (all [32]byte) {
	for i := range all {
		all[i] = b
	}
	return all
}

// The worked example in the manual is what the code makes. That also pins the
// formats: a change to one needs a new version.
func TestTheManualsExampleIsTrue(t *testing.T) {
	m := &federation.Manifest{
		Hash: repeated(0x11), Version: federation.MixVersion,
		Offices: []federation.Office{
			{ID: "P", Parent: -1, Children: []int{1, 2}, Electorate: 90, Referenda: []int{0}},
			{ID: "A", Electorate: 50, Referenda: []int{0}},
			{ID: "B", Electorate: 40, Referenda: []int{0}},
		},
		Referenda: []federation.Referendum{{ID: "rail", Options: []string{"yes", "no"}}},
	}
	ballot := plainBallot(m, repeated(0x22), repeated(0x33), 1)
	batch := record.Batch{Run: ballot.Run, Transcript: repeated(0x44), Polynomial: shuffle.NewPolynomial([]shuffle.Tag{ballot.Tag(m, 1)})}
	box := record.NewBox(m, 1, 0)
	box.Issue(batch)
	box.AddPlain(&ballot)
	seal := box.Seal().Seal()
	failure := must.Get(record.NewDeclaration(m, 0, 2, "The building was flooded."))
	total := must.Get(record.Combine(m, 0, 0, []record.Filling{
		{Seal: &record.SignedSeal{Seal: seal, Hash: sha256.Sum256(seal.Text(m))}}, {Declaration: failure},
	}))
	first := *m
	first.Version = federation.FirstVersion
	signed := plainBallot(&first, ballot.Run, repeated(0x33), 1)
	scope, secret := elgamal.Scope(m.Hash, 1, 0), repeated(0x55)
	office := elgamal.Derive(secret, scope, elgamal.Office, 3)
	key := must.Get(elgamal.NewKey(scope, 3, office.Public(), elgamal.Derive(secret, scope, elgamal.Holders, 3).Public()))
	encrypted := record.Encrypt(key, ballot.Run, 0, repeated(0x33), 1)
	manual := string(must.Get(os.ReadFile("../docs/formats.md")))
	for _, want := range []string{
		fmt.Sprintf("token        %x\ntag          %x\nsignature    %x\ncoefficient  %x\n",
			ballot.Token[:], ballot.Tag(m, 1), ballot.Plain.Signature[:], batch.Polynomial.Append(nil)[2:]),
		fmt.Sprintf("token        %x\ntag          %x\nsignature    %x\n", signed.Token[:], signed.Tag(m, 1), signed.Plain.Signature[:]),
		fmt.Sprintf("office's     %x\nholders'     %x\nencrypted    %x\ntag          %x\n",
			key.Part(elgamal.Office), key.Part(elgamal.Holders), encrypted.Encrypted, encrypted.Tag(m, 1)),
		string(seal.Text(m)), string(seal.CheckpointText(m)), string(failure.Encode()), string(total.Text(m)),
		fmt.Sprintf("%x", m.StatementDigest(record.PurposeSeal, 1, seal.Text(m))),
	} {
		if !strings.Contains(manual, want) {
			t.Errorf("docs/formats.md lacks\n%s", want)
		}
	}
}
