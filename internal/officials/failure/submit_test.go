package failure

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
)

// scriptedParent answers the n-th declaration with script[n].
type scriptedParent struct {
	sync.Mutex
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
	p.Lock()
	defer p.Unlock()
	return []record.Filling{{}, p.slot}, nil
}

func (p *scriptedParent) fill(f record.Filling) {
	p.Lock()
	defer p.Unlock()
	p.slot = f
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
		return Submit(t.Context(), f.Manifest, &scriptedParent{m: f.Manifest, script: script}, declared.Declaration)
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

// A follower has refused the declaration, while another has kept it and passed it on at the end of its life.
func TestOutcomeOutlastsEveryCopyOfARefusedDeclaration(t *testing.T) {
	f := federationtest.New(federationtest.Flat(1, 1))
	declared := recordtest.Failed(f, 0, 1, "Flooded")
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(f.Manifest.Referenda[0].LastPoll()))
		parent := &scriptedParent{m: f.Manifest}
		go func() {
			time.Sleep(2*record.DeclarationLife - time.Millisecond)
			parent.fill(declared)
		}()
		if got := must.Get(Outcome(t.Context(), f.Manifest, parent, declared.Declaration)); got.Empty() {
			t.Error("the officials are told that nothing was recorded")
		}
	})
}
