package page

import (
	"context"
	"strings"
	"testing"

	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/officials/testvote"
	"referendum/voter/native"
)

// tryATestLetter follows a test letter from the page to the count of the test.
func (s *polling) tryATestLetter(t *testing.T) {
	test, _ := s.Manifest.Test()
	codes := s.TestCodes(livetest.Home)
	answer := federation.TestAnswer(federation.PublicKeys(codes)[0])
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	must.Get(testvote.Cast(ctx, s.Manifest, codes[1:][:s.Manifest.Mixing.Floor], native.Transport{Manifest: s.Manifest}))

	p := s.open(t, s.url)
	p.signIn(s.Resident().Code())
	p.says("coastal railway")
	p.hides("TEST", "Test:")
	p.click("#leave")

	p.signIn(codes[0].Code())
	p.at("choose")
	p.hides("coastal railway")
	for _, words := range [][2]string{{"de", "Dies ist ein TEST"}, {"fr", "Ceci est un TEST"}, {"it", "Questo è un TEST"}} {
		p.click("#language-" + words[0])
		p.says(words[1])
		p.hides("This is")
	}
	p.click("#language-en")
	p.says("This letter’s answer is " + s.Manifest.Referenda[test].Options[answer])
	p.photograph("test-letter")
	p.click(option(test, answer))
	p.click("#review")
	p.click("#cast")
	s.saved(p, "Your vote is saved")
	p.says("This is a TEST")
	if file := p.download("#download", t.TempDir(), "*.txt"); !strings.HasPrefix(string(file), "This is a TEST") {
		t.Errorf("the receipt begins with %.60q", file)
	}

	s.CloseVote()
	client := remote.NewClient(s.Manifest, remote.ClientConfig{Patience: patience})
	defer client.Close()
	total := must.Get(client.WaitSeal(ctx, s.Manifest.Top, test))
	recount := must.Get(audit.RunTest(ctx, client, audit.Options{Offices: func(office int) bool { return office == livetest.Home }}))
	if total.Ballots() != uint64(s.Manifest.Mixing.Floor+1) || len(recount.Seals) != 1 || recount.Differs(recount.Seals[0]) {
		t.Errorf("the test counted %v, want %v; the audit found %v", total.Counts, recount.Expected, recount.Findings)
	}
	p.click("#check")
	p.says("Counted in the total")
	p.says("Test: this ballot counts in no vote")
}
