package page

import (
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"referendum/internal/base/must"
)

// The subtests of TestBrowser in which one tab makes untrue, or no longer private, what another shows.

// unheard is a script after which the other tabs do not hear that this one has taken the booth. The
// stored vote must be safe even so, since a press may come before that message.
const unheard = `BroadcastChannel.prototype.postMessage = () => {}`

func (p *tab) setLifecycle(state cdppage.SetWebLifecycleStateState) {
	must.Get(chromedp.Call(p.ctx, cdppage.SetWebLifecycleState, cdppage.SetWebLifecycleStateParams{State: state}))
}

// handOn has the first voter's tab frozen, as a phone does, while the second votes in another.
func (s *polling) handOn(t *testing.T) {
	b, code := s.newBrowser(t), s.Resident().Code()
	ann := s.openFallible(t, b)
	ann.signIn(code)
	ann.voteNo()
	ann.queued()
	ann.setLifecycle("frozen")
	bob := s.openFallible(t, b)
	bob.signIn(s.Resident().Code())
	bob.voteNo()
	bob.queued()
	ann.setLifecycle("active")
	defer s.KeepNeighbours()()
	s.saved(bob, "Your vote is saved")
	bob.close()
	s.saved(ann, "Vote 1 is saved")
	ann.hides("Your choice", code)
}

func (s *polling) finishElsewhere(t *testing.T) {
	code := s.Resident().Code()
	first := s.open(t, s.url)
	first.signIn(code)
	first.voteNo()
	first.queued()
	second := s.open(t, s.url)
	second.signIn(code)
	second.queued()
	defer s.KeepNeighbours()()
	s.saved(second, "Your vote is saved")
	second.click("#leave")
	second.close()
	first.freeOfLocks()
	first.says("the page was used in another tab")
	first.hides("Your choice", code)
}

func (s *polling) castElsewhere(t *testing.T) {
	code := s.Resident().Code()
	first := s.open(t, s.url)
	first.signIn(code)
	first.click(option(rail, 0))
	first.click("#review")
	second := s.open(t, s.url)
	second.signIn(code)
	second.voteNo()
	s.saved(second, "Your vote is saved")
	first.says("the page was used in another tab")
	first.hides("Your choice", "Cast my ballots", code)
}

func (s *polling) castAfterStop(t *testing.T) {
	code := s.Resident().Code()
	first := s.open(t, s.url)
	first.signIn(code)
	first.voteNo()
	first.queued()
	second := s.open(t, s.url)
	second.run(unheard)
	second.signIn(code)
	second.queued()
	second.click("#stop")
	second.says("Nothing was cast")
	first.says("You have not voted")

	defer s.KeepNeighbours()()
	third := s.open(t, s.url)
	third.signIn(code)
	third.voteNo()
	s.saved(third, "Your vote is saved")
	for _, p := range []*tab{first, second} {
		p.says("the page was used in another tab")
		p.hides("Nothing was cast", "You have not voted", "was not cast")
	}
}
