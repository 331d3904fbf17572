package setup

import (
	"path/filepath"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/sig"
)

func TestTwoOfficialsSignAtDifferentMachines(t *testing.T) {
	f := federationtest.New(federationtest.Flat(1, 1))
	m, officials, file := f.Manifest, f.Officials[2], filepath.Join(t.TempDir(), "declaration")
	sign := func(reason string, key sig.PrivateKey) (complete bool, err error) {
		d := must.Get(record.NewDeclaration(m, 0, 1, reason))
		err = SignDocuments(m, Signers{Keys: []sig.PrivateKey{key}}, file, &d.Document)
		return d.Complete(), err
	}
	for times := 1; times <= 2; times++ {
		if must.Get(sign("Flooded", officials[2])) {
			t.Errorf("one official was enough, by signing %d times", times)
		}
	}
	_, err := sign("Flooded", f.Organiser)
	wantError(t, err, "not that of an official")
	_, err = sign("Burnt", officials[0])
	wantError(t, err, `reason Flooded`)
	if !must.Get(sign("Flooded", officials[0])) {
		t.Error("two officials were not enough")
	}
}

func TestAFileOfSecretsInPlaceOfSignaturesIsNotShown(t *testing.T) {
	f := federationtest.New(federationtest.Flat(1, 1))
	for _, file := range []string{secretKeyLabel + "hush\n", "id,name,code\n1,Ann,hush\n"} {
		d := must.Get(record.NewDeclaration(f.Manifest, 0, 1, "Flooded"))
		if err := TakeSignatures(f.Manifest, []byte(file), &d.Document); err == nil || strings.Contains(err.Error(), "hush") {
			t.Errorf("got %v", err)
		}
	}
}
