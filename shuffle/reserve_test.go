package shuffle_test

import (
	"sync"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

const residents = 60

// reserved has two offices, each with more letters in its reserve than a batch needs.
var reserved = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.Flat(residents, residents)
	spec.Offices[0].Reserve, spec.Offices[1].Reserve = 40, 40
	return federationtest.New(spec)
})

// aroundOneVoter returns a batch of the first resident and 29 letters of the reserve.
func aroundOneVoter() *shuffletest.Batch {
	return shuffletest.NewBatch(shuffletest.Config{Federation: reserved(), Voters: append(span(residents, 29), 0), Memo: memo})
}

func TestAReserveThatNoOrderHasIssuedIsNoCompany(t *testing.T) {
	type proofs = map[sig.PublicKey]federation.Replacement
	f := reserved()
	key := f.Rolls[0].Key
	first, second := key(residents), key(residents+1)
	order := func(office int, lost sig.PublicKey) federation.Replacement {
		c := record.Cancellation{Credential: lost, Cause: record.Lost, Replacement: first}
		return recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, office, c))).Replacement()
	}
	altered := func(alter func(*federation.Replacement)) func(proofs) {
		return func(p proofs) {
			r := p[first]
			alter(&r)
			p[first] = r
		}
	}
	for name, lie := range map[string]func(proofs){
		"no order at all":               func(p proofs) { clear(p) },
		"one order too few":             func(p proofs) { delete(p, first) },
		"the order of another letter":   func(p proofs) { p[first], p[second] = p[second], p[first] },
		"an order to another office":    func(p proofs) { p[first] = order(1, key(1)) },
		"two letters for one resident":  func(p proofs) { p[first] = order(0, p[second].Lost) },
		"a letter beside the lost one":  func(p proofs) { p[first] = order(0, key(0)) },
		"one official who signs twice":  altered(func(r *federation.Replacement) { r.Signatures[1] = r.Signatures[0] }),
		"a false second signature":      altered(func(r *federation.Replacement) { r.Signatures[1].Signature[0]++ }),
		"an official who is not listed": altered(func(r *federation.Replacement) { r.Signatures[1].Official = 200 }),
	} {
		t.Run(name, func(t *testing.T) {
			b := aroundOneVoter()
			lie(b.Join().Replacements)
			_, err := b.Play()
			if err == nil {
				t.Fatal("the relay gave the office one voter's envelope among its own")
			}
			want(t, err, shuffle.ErrInvalid)
		})
	}
	b := aroundOneVoter()
	b.Join().Replacements[first] = order(0, key(1))
	_, err := b.Play()
	check(t, err)
}

func FuzzARequestWithAReserve(f *testing.F) {
	b := aroundOneVoter()
	check(f, b.Answer())
	f.Add(b.Request)
	f.Fuzz(func(t *testing.T, request []byte) {
		if mix, err := shuffle.NewMix(reserved().Manifest, 0, request); err == nil && mix.Run() != b.Invite().Run {
			t.Fatal("the relay took a run that nobody signed")
		}
	})
}
