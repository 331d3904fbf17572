package setup

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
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

// scriptedParent answers the n-th declaration with script[n].
type scriptedParent struct {
	m      *federation.Manifest
	slot   record.Filling
	script []func(p *scriptedParent, text []byte) error
}

func (p *scriptedParent) Declare(_ context.Context, _ int, text []byte) error {
	step := p.script[0]
	p.script = p.script[1:]
	return step(p, text)
}

func (p *scriptedParent) Fillings(context.Context, int, int) ([]record.Filling, error) {
	return []record.Filling{{}, p.slot}, nil
}

func TestSubmitReportsWhatFilledTheSlot(t *testing.T) {
	f := federationtest.New(federationtest.Flat(1, 1))
	declared, sealed, refusal := recordtest.Failed(f, 0, 1, "Flooded"), recordtest.Sealed(f, 0, 1, 1, 0, 0), errors.New("refused")
	type step = func(*scriptedParent, []byte) error
	lose := func(*scriptedParent, []byte) error { return nil }
	refuse := func(*scriptedParent, []byte) error { return refusal }
	commit := func(p *scriptedParent, text []byte) (err error) {
		p.slot.Declaration, err = record.OpenDeclaration(p.m, text)
		return err
	}
	sealFirst := func(p *scriptedParent, _ []byte) error {
		p.slot = sealed
		return refusal
	}
	submit := func(script ...step) (record.Filling, error) {
		return SubmitDeclaration(t.Context(), f.Manifest, &scriptedParent{m: f.Manifest, script: script}, declared.Declaration)
	}
	if got := must.Get(submit(lose, commit)); got.Hash() != declared.Hash() {
		t.Errorf("a lost declaration was not sent again: %+v", got)
	}
	if got := must.Get(submit(sealFirst)); got.Seal == nil {
		t.Errorf("the seal that came first was not reported: %+v", got)
	}
	if _, err := submit(refuse); !errors.Is(err, refusal) {
		t.Errorf("got %v, want the refusal", err)
	}
}
