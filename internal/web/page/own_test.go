package page

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/voter"
)

// villageUnderManifest6 tells lodged ballots apart by their tokens, so an accomplice can take a ballot's place there.
func villageUnderManifest6(t testing.TB, referenda ...federation.DraftReferendum) *livetest.Federation {
	return livetest.StartVillageUnder(t, federation.LineageVersion, local(referenda)...)
}

// catchCheats checks on an honest page the files that cheating devices have given their voters, who all wanted to vote no.
func (s *polling) catchCheats(t *testing.T) {
	const yes, no = 0, 1
	ann, bob, eve := s.Resident(), s.Resident(), s.Resident()
	s.LodgeAs(s.Resident(), yes, s.SecretOf(eve))
	s.Lodge(2 * livetest.Batch)
	honest, clashing, displaced := s.LodgeAs(ann, no, s.SecretOf(ann)), s.LodgeAs(bob, no, s.SecretOf(ann)), s.LodgeAs(eve, no, s.SecretOf(eve))
	s.CloseVote()
	client := remote.NewClient(s.Manifest, remote.ClientConfig{})
	defer client.Close()
	must.Get(client.WaitSeal(t.Context(), livetest.Home, rail))

	check := func(file []byte, code string) *tab {
		path, p := filepath.Join(t.TempDir(), "receipts"), s.open(t, s.url)
		must.Do(os.WriteFile(path, file, 0o600))
		p.click("#from-file")
		p.at("file")
		p.do(chromedp.SetUploadFiles(chromedp.CSS("#file"), []string{path}))
		p.signIn(code)
		return p
	}
	p := check(s.Download(ann, honest), ann.Code())
	p.says("Counted in the total")
	p.says("Your choice: no")
	p.hides("anybody")

	plain := voter.EncodeReceipts(s.Manifest, []voter.Result{{Receipt: honest}})
	for _, file := range [][]byte{s.Download(bob, clashing), s.Download(bob, honest), plain} {
		p = check(file, bob.Code())
		p.says("not of ballots that were made for this code")
		p.hides("Counted", "Your choice")
	}
	p = check(s.Download(eve, displaced), eve.Code())
	if s.Manifest.Version < federation.SteadyVersion {
		p.says("another ballot counts in its place")
		p.hides("Counted in")
	} else { // both ballots of her token count
		p.says("Counted in the total")
		p.says("Your choice: no")
		if total := must.Get(client.WaitSeal(t.Context(), livetest.Home, rail)); total.Counts[no] != 2 {
			t.Errorf("two voters have found their no in a total that has %d", total.Counts[no])
		}
	}

	p = check(plain, "")
	p.says("This ballot may be anybody’s")
	p.hides("Your choice")
}
