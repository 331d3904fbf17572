package federationtest

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/merkle"
)

// A Test describes the test before a vote. The zero Test is none.
type Test struct {
	Codes         int       // at each municipal office
	Opens, Closes time.Time // default: a day before those of a referendum
}

// TestCodes returns an office's test codes, in the order of its roll.
func (f *Federation) TestCodes(office int) []federation.Credential {
	return f.Credentials[office][f.Rolls[office].Len()-f.Rolls[office].TestCodes():]
}

// addTest comes once the rolls are drawn, so that they are the same as without a test.
func (f *Federation) addTest(test Test, top string, random *rand.ChaCha8) {
	if test.Codes == 0 {
		return
	}
	opens, closes := cmp.Or(test.Opens, Opens.AddDate(0, 0, -1)), cmp.Or(test.Closes, Closes.AddDate(0, 0, -1))
	f.Draft.Referenda = append(f.Draft.Referenda, federation.DraftTest(top, opens, closes))
	for office, without := range f.Rolls {
		if without == nil {
			continue
		}
		draft, codes := &f.Draft.Offices[office], make([]federation.Credential, test.Codes)
		for i := range codes {
			codes[i] = must.Get(federation.NewTestCredential(draft.ID, random))
		}
		keys := federation.PublicKeys(codes)
		roll := must.Get(without.WithTestCodes(keys))
		f.Rolls[office], f.Credentials[office] = roll, slices.Concat(f.Credentials[office], codes)
		for i, key := range keys {
			place, _ := roll.Index(key)
			f.Credentials[office][place] = codes[i]
		}
		if len(draft.JoinedRoots) == 0 {
			draft.JoinedRoots = []merkle.Hash{without.Root()}
		}
		draft.TestCodes, draft.RollRoot = test.Codes, roll.Root()
	}
}
