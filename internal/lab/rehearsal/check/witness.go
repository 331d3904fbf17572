package check

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Ballot is a ballot with its voter's choice, and a hash in place of its ciphertext.
type Ballot struct {
	Run                shuffle.RunID
	Token              sig.PublicKey
	Referendum, Choice int
	Lodged             bool // it then has no Run and no hash
	hash               uint64
}

func ballotOf(b record.Ballot, choice int) Ballot {
	return Ballot{Run: b.Run, Token: b.Token, Referendum: b.Referendum, Choice: choice, hash: hashOf(b)}
}

var hashSeed = maphash.MakeSeed()

func hashOf(b record.Ballot) uint64 { return maphash.String(hashSeed, b.Encrypted) }

// Is reports whether b stands for that very ballot.
func (b Ballot) Is(other record.Ballot) bool {
	if b.Lodged {
		return b.Token == other.Token && b.Referendum == other.Referendum
	}
	return b == ballotOf(other, b.Choice)
}

// A Witness is one voter's events, boiled down to what is held against the logs
// and the faults. Each list holds an item once, however often it was seen.
type Witness struct {
	Office int
	Saved  []Ballot // those with a receipt

	resident     int
	credential   sig.PublicKey
	kind         scenario.Kind
	chosen       []int   // the referenda that they came for
	arrival      float64 // when they pressed Cast, by the schedule
	began, ended float64
	settled      float64 // when they began or last came back, if they then stayed
	joined       float64 // when a door first took their join, or 0
	uncalled     float64 // when they last waited for their turn, or 0
	retries      []retry
	vanished     []float64 // when they left without a goodbye
	setBack      float64   // when they last lost a connection or a run, or were turned away, or 0

	runs       []attempt
	tokens     []token
	cast       []Ballot
	roots      []root    // of their receipts
	refusals   []refusal // those that stood: a client asks a second replica before it takes one for final
	unanswered []int     // referenda
	noticed    []int     // those in which a majority has recorded their notice

	firstLodged map[Ballot]float64 // when each lodged ballot was first sent
	standings   []standing

	// broken holds what is wrong whatever the logs say.
	broken []string
}

// An attempt is what a voter knows of a run that they were invited to.
type attempt struct {
	run                    shuffle.RunID
	invited                float64
	mixed, leftOut, voided bool
}

// A retry is when a voter last gave up on a connection to one server.
type retry struct {
	server history.Server
	at     float64
}

type token struct {
	run                 shuffle.RunID
	referendum, members int
}

// A root is what a majority signed for the ballots of one run.
type root struct {
	run  shuffle.RunID
	hash [32]byte
}

func (w *Witness) String() string { return fmt.Sprintf("voter %d (%s)", w.resident, w.kind) }

// Runs returns those that the voter sent a vector to.
func (w *Witness) Runs() (runs []shuffle.RunID) {
	for _, a := range w.runs {
		if a.mixed {
			runs = append(runs, a.run)
		}
	}
	return runs
}

// find returns the voter's attempt in a run, or a zero one.
func (w *Witness) find(run shuffle.RunID) attempt {
	if i := slices.IndexFunc(w.runs, func(a attempt) bool { return a.run == run }); i >= 0 {
		return w.runs[i]
	}
	return attempt{}
}

// A hearing makes a Witness, and applies the rules that need only that voter's events.
type hearing struct {
	*Checker
	*Witness
	voter    *history.Voter
	findings findings
}

// Testify reads a voter's record.
func (c *Checker) Testify(v *history.Voter) *Witness {
	h := hearing{Checker: c, voter: v, findings: findings{scenario: c.scenario}, Witness: &Witness{
		Office: v.Office, resident: v.Resident, credential: v.Credential, kind: v.Kind,
		chosen: slices.Sorted(maps.Keys(v.Choices)), arrival: v.Arrival, began: v.Began, ended: v.Ended, settled: settled(v),
		unanswered: v.Unanswered(c.scenario), uncalled: v.Uncalled,
	}}
	for i := range v.Events {
		h.hear(&v.Events[i])
	}
	h.broken = slices.Compact(h.findings.lines)
	return h.Witness
}

func (h *hearing) breach(broken promise, referendum int, format string, args ...any) {
	h.findings.add(broken, Place{h.Office, referendum}, "%s %s", h.Witness, fmt.Sprintf(format, args...))
}

func (h *hearing) hear(e *history.Event) {
	if slices.Contains([]history.What{history.Retrying, history.Vanished, history.LeftOut, history.Voided}, e.What) {
		h.setBack = max(h.setBack, e.At)
	}
	switch e.What {
	case history.Retrying:
		this := retry{*cmp.Or(e.Server, &history.Server{h.Office, -1}), e.At}
		h.retries = append(slices.DeleteFunc(h.retries, func(r retry) bool { return r.server == this.server }), this)
	case history.Vanished:
		h.vanished = append(h.vanished, e.At)
	case history.Joined:
		h.joined = cmp.Or(h.joined, e.At)
	case history.Invited, history.Mixing, history.LeftOut, history.Voided:
		h.hearRun(e)
	case history.Issued:
		h.hearTokens(e)
	case history.Cast:
		h.hearBallot(ballotOf(record.ReadBallot(wire.NewReader(e.Ballot)), e.Choice))
	case history.Lodging:
		h.hearLodgement(e)
	case history.Receipted, history.Held:
		h.hearReceipt(e)
	case history.Refused:
		h.hearRefusal(e)
	case history.Noticed:
		h.noticed = append(h.noticed, e.Referenda...)
	case history.Leaked:
		h.breach(anonymous, anyReferendum, "sent a token in the clear")
	case history.Failed:
		if h.kind == scenario.Honest {
			h.breach(told, anyReferendum, "had their client stop with an error: %s", e.Detail)
		}
	}
}

func (h *hearing) hearRun(e *history.Event) {
	run := shuffle.RunID(e.Run)
	i := slices.IndexFunc(h.runs, func(a attempt) bool { return a.run == run })
	if i < 0 {
		i, h.runs = len(h.runs), append(h.runs, attempt{run: run, invited: e.At})
	}
	a := &h.runs[i]
	a.mixed, a.leftOut, a.voided = a.mixed || e.What == history.Mixing, a.leftOut || e.What == history.LeftOut, a.voided || e.What == history.Voided
}

func (h *hearing) hearTokens(e *history.Event) {
	for _, referendum := range e.Referenda {
		h.tokens = with(h.tokens, token{shuffle.RunID(e.Run), referendum, e.Count})
		switch {
		case h.kind == scenario.Ineligible:
			h.breach(once, referendum, "got a token")
		case !slices.Contains(h.scenario.Offices[h.Office].Referenda, referendum):
			h.breach(once, referendum, "got a token of another district")
		case slices.ContainsFunc(h.tokens, func(t token) bool { return t.referendum == referendum && t.run != shuffle.RunID(e.Run) }):
			h.breach(once, referendum, "got two tokens")
		case e.Count < h.scenario.Mixing.Floor:
			h.breach(anonymous, referendum, "got a token among only %d", e.Count)
		case e.At < h.scenario.Referenda[referendum].Opens-slack && !h.untimely[h.Office]:
			h.breach(hours, referendum, "got a token before the opening")
		}
	}
}

func (h *hearing) hearBallot(b Ballot) {
	meant, chosen := h.voter.Choices[b.Referendum]
	if !chosen {
		meant = record.NoAnswer(h.manifest, b.Referendum)
	}
	if h.kind != scenario.DoubleCast && b.Choice != meant {
		h.breach(exact, b.Referendum, "had another choice cast than their own")
	}
	if slices.ContainsFunc(h.cast, func(o Ballot) bool { return o.Token == b.Token && (o.Run != b.Run || o.Referendum != b.Referendum) }) {
		h.breach(anonymous, b.Referendum, "used one token in two runs or referenda, or in a run and the pool")
	}
	h.cast = with(h.cast, b)
}

func (h *hearing) hearReceipt(e *history.Event) {
	receipt, err := record.ParseReceipt(e.Signed)
	if err == nil {
		err = receipt.Check(h.manifest, h.memo)
	}
	if err != nil {
		h.breach(saved, anyReferendum, "took a false receipt: %v", err)
		return
	}
	if receipt.Lodged != nil {
		h.hearStanding(e, receipt.Lodged)
		return
	}
	i := slices.IndexFunc(h.cast, func(b Ballot) bool { return !b.Lodged && b.Is(receipt.Cast.Ballot) })
	if receipt.Statement.Office != h.Office || i < 0 {
		h.breach(saved, receipt.Cast.Referendum, "was given a receipt that is not for their ballot")
		return
	}
	b := h.cast[i]
	if choice, err := receipt.Choice(h.manifest); receipt.Secret != nil && (err != nil || choice != b.Choice) {
		h.breach(exact, b.Referendum, "has a receipt that does not open to their choice")
	}
	h.roots = with(h.roots, root{b.Run, sha256.Sum256(receipt.Statement.Body)})
	h.noteSaved(e, b)
}

func (h *hearing) noteSaved(e *history.Event, b Ballot) {
	if slices.ContainsFunc(h.Saved, func(other Ballot) bool { return other.Referendum == b.Referendum && other != b }) {
		h.breach(once, b.Referendum, "has receipts for two ballots")
	}
	h.Saved = with(h.Saved, b)
	h.overrule(e.Device, b.Referendum)
}

func with[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}
