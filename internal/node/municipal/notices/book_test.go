package notices

import (
	"slices"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/municipal/ballotbox"
	"referendum/internal/node/replica"
	"referendum/record"
	"referendum/record/recordtest"
)

var vote = federationtest.New(federationtest.Flat(40, 1))

// These are places on the roll.
const absent, listed, onPaper = 0, 1, 2

func noticeOf(place int) record.KeptOut {
	return record.SignKeptOut(vote.Manifest, 0, new(vote.Credentials[0][place].Key()), 1)
}

// bookAfter returns that of an office which has handed out one paper ballot, and then logged some entries.
func bookAfter(entries ...[]byte) *book {
	paper := cancelling(vote, record.Cancellation{Credential: vote.Rolls[0].Key(onPaper), Cause: record.Paper})
	return bookOf(vote, slices.Insert(entries, 0, paper)...)
}

func cancelling(f *federationtest.Federation, c record.Cancellation) []byte {
	return ballotbox.OrderEntry(recordtest.Signed(f, must.Get(record.NewCancellation(f.Manifest, 0, c))))
}

func bookOf(f *federationtest.Federation, entries ...[]byte) *book {
	m, roll := f.Manifest, f.Rolls[0]
	b := &book{manifest: m, roll: roll, box: ballotbox.New(m, 0, roll, f.Secrets[0][0].Gateway), recorded: map[int]federation.Lanes{}}
	for _, data := range entries {
		if e := (replica.Entry{Data: data}); len(data) > 0 && data[0] == EntryMark {
			b.apply(b.Judge(e))
		} else {
			b.box.Apply(e, b.box.Judge(e))
		}
	}
	return b
}

func closing(uncounted bool) []byte {
	c := ballotbox.Close{Closes: federationtest.Closes, At: federationtest.Closes, Uncounted: uncounted}
	c.Requests = []federation.Request{recordtest.Request(vote, 0, listed)}
	return c.Entry()
}

func TestALeaderCanLogOnlyTheNoticesThatCount(t *testing.T) {
	good, forged := noticeOf(absent), noticeOf(absent)
	forged.Lanes = 3
	for name, c := range map[string]struct {
		log  [][]byte
		want int
	}{
		"a voter who is in no count": {[][]byte{closing(false), encode(1, []record.KeptOut{forged, good, good}), encode(1, []record.KeptOut{good})}, 1},
		"a forgery":                  {[][]byte{closing(false), encode(1, []record.KeptOut{forged})}, 0},
		"listed, or on paper":        {[][]byte{closing(false), encode(1, []record.KeptOut{noticeOf(listed), noticeOf(onPaper)})}, 0},
		"uncounted":                  {[][]byte{closing(true), encode(1, []record.KeptOut{good})}, 1},
		"before the close":           {[][]byte{encode(1, []record.KeptOut{good}), closing(false)}, 0},
		"after the lane's day":       {[][]byte{closing(false), encode(2, []record.KeptOut{good})}, 0},
	} {
		if got := bookAfter(c.log...).Of(0); len(got) != c.want {
			t.Errorf("%s: %d notices, want %d", name, len(got), c.want)
		}
	}
}

// Its owner may have voted there with the lost letter, or left a notice already.
func TestANewLetterLeavesNoNoticeInAQuestionThatHadClosed(t *testing.T) {
	spec := federationtest.Flat(40, 1)
	spec.Offices[0].Reserve, spec.Referenda = 1, []federation.DraftReferendum{{ID: "rail"}, {ID: "road"}}
	f := federationtest.New(spec)
	letter := f.Credentials[0][f.Rolls[0].Electorate()].Key()
	b := bookOf(f,
		(&ballotbox.Close{Lane: 0, Closes: federationtest.Closes, At: federationtest.Closes}).Entry(),
		cancelling(f, record.Cancellation{Credential: f.Rolls[0].Key(absent), Cause: record.Lost, Replacement: letter.Public()}),
		(&ballotbox.Close{Lane: 1, Closes: federationtest.Closes, At: federationtest.Closes}).Entry(),
		encode(3, []record.KeptOut{record.SignKeptOut(f.Manifest, 0, &letter, 3)}),
	)
	if len(b.Of(0)) != 0 || len(b.Of(1)) != 1 {
		t.Errorf("the questions have %d and %d notices, want 0 and 1", len(b.Of(0)), len(b.Of(1)))
	}
}

func FuzzEntry(f *testing.F) {
	f.Add(encode(1, []record.KeptOut{noticeOf(absent), noticeOf(listed), noticeOf(absent)})[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		got := bookAfter(closing(false), append([]byte{EntryMark}, body...)).Of(0)
		if got != nil && !slices.Equal(got, []record.KeptOut{noticeOf(absent)}) {
			t.Errorf("the book has %v", got)
		}
	})
}
