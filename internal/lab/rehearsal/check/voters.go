package check

import (
	"fmt"
	"maps"
	"slices"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Ballot is a ballot without its signature.
type Ballot struct {
	Run                shuffle.RunID
	Token              sig.PublicKey
	Referendum, Choice int
}

func ballotOf(b record.Ballot) Ballot { return Ballot{b.Run, b.Token, b.Referendum, b.Choice} }

// A Witness is one voter's events, boiled down to what the promises are about.
// Each list holds an item once, however often it was seen.
type Witness struct {
	Office int
	Saved  []Ballot // those with a receipt

	resident      int
	credential    sig.PublicKey
	chosen        []int // the referenda that they came for
	toldServed    []int // those in which the office said that they have had their token
	kind          scenario.Kind
	tokens        []token
	cast, refused []Ballot
	// broken holds what is wrong whatever the logs say.
	broken []string
}

type token struct {
	run                 shuffle.RunID
	referendum, members int
}

// Testify reads a voter's record.
func Testify(s *scenario.Scenario, v *history.Voter) *Witness {
	w := &Witness{Office: v.Office, resident: v.Resident, kind: v.Kind, credential: v.Credential, chosen: slices.Sorted(maps.Keys(v.Choices))}
	f := findings{scenario: s}
	for i := range v.Events {
		if broken, what := w.hear(s, v, &v.Events[i]); what != "" {
			f.add(broken, Place{v.Office, s.Offices[v.Office].Referenda[0]}, "%s %s", w, what)
		}
	}
	w.broken = slices.Compact(f.lines)
	return w
}

func (w *Witness) String() string { return fmt.Sprintf("voter %d (%s)", w.resident, w.kind) }

func (w *Witness) hear(s *scenario.Scenario, v *history.Voter, e *history.Event) (broken promise, what string) {
	switch {
	case e.What == history.Issued:
		for _, referendum := range e.Referenda {
			w.tokens = with(w.tokens, token{shuffle.RunID(e.Run), referendum, e.Count})
		}
	case e.What == history.Cast:
		ballot := readBallot(e.Ballot)
		if w.cast = with(w.cast, ballot); w.kind != scenario.DoubleCast && ballot.Choice != meant(s, v, ballot.Referendum) {
			return exact, "had another choice cast than their own"
		}
	case e.What == history.Receipted:
		receipt, err := record.ParseReceipt(e.Signed)
		if err != nil || receipt.Statement.Office != v.Office || !slices.Contains(w.cast, ballotOf(receipt.Cast.Ballot)) {
			return saved, "was given a receipt that is not for their ballot"
		}
		w.Saved = with(w.Saved, ballotOf(receipt.Cast.Ballot))
	case e.What == history.Refused && e.Final && e.Ballot != nil:
		w.refused = with(w.refused, readBallot(e.Ballot))
	case e.IsRefusal(protocol.Served):
		w.toldServed = append(w.toldServed, e.Referenda...)
	case e.IsRefusal(protocol.Blamed) && w.kind != scenario.Jammer:
		return fair, "was blamed"
	case e.What == history.Leaked:
		return anonymous, "sent a token by name"
	case e.What == history.Dialled && e.Server[0] == v.Office:
		return anonymous, "had their own office as a relay"
	}
	return "", ""
}

// meant returns a voter's choice. "No answer" comes after the options.
func meant(s *scenario.Scenario, v *history.Voter, referendum int) int {
	if choice, chosen := v.Choices[referendum]; chosen {
		return choice
	}
	return len(s.Referenda[referendum].Options.Names)
}

func readBallot(encoded []byte) Ballot { return ballotOf(record.ReadBallot(wire.NewReader(encoded))) }

func with[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

// A Recount is, for each log and option and then for "no answer", how many of the ballots that voters
// cast are in it. It is made from the voters' side, so a log that has any
// other ballot adds up to more.
type Recount map[Place][]uint64

// Merge adds another machine's voters.
func (r Recount) Merge(other Recount) {
	for at, counts := range other {
		for option, count := range counts {
			r.add(at, len(counts), option, count)
		}
	}
}

func (r Recount) add(at Place, options, option int, count uint64) {
	if r[at] == nil {
		r[at] = make([]uint64, options)
	}
	r[at][option] += count
}

// Voters checks each witness, and holds them against the logs that were
// audited. An office that never came back has no log to hold them against.
func Voters(s *scenario.Scenario, witnesses []*Witness, logs *Logs, audited func(Place) bool) ([]string, Recount) {
	f, recount := findings{scenario: s}, Recount{}
	for _, w := range witnesses {
		f.lines = append(f.lines, w.broken...)
		f.checkTokens(w, logs, audited)
		for i, ballot := range w.Saved {
			at := Place{w.Office, ballot.Referendum}
			if audited(at) && !logs.holds(w.Office, ballot) {
				f.add(saved, at, "%s has a receipt for token %x, and the log does not have that ballot", w, ballot.Token[:])
			}
			if slices.ContainsFunc(w.Saved[:i], func(other Ballot) bool { return other.Referendum == ballot.Referendum }) {
				f.add(once, at, "%s has receipts for two ballots", w)
			}
		}
		logged := slices.DeleteFunc(slices.Clone(w.cast), func(ballot Ballot) bool { return !logs.holds(w.Office, ballot) })
		for i, ballot := range logged {
			at := Place{w.Office, ballot.Referendum}
			// A deposit can count though its voter never hears of a token.
			if slices.ContainsFunc(logged[:i], func(other Ballot) bool { return other.Referendum == ballot.Referendum }) {
				f.add(once, at, "%s has two ballots in the log", w)
			}
			recount.add(at, len(s.Referenda[at.Referendum].Options.Names)+1, ballot.Choice, 1)
			if slices.Contains(w.refused, ballot) {
				f.add(saved, at, "%s was refused a ballot that the log has", w)
			}
		}
	}
	return f.lines, recount
}

func (f *findings) checkTokens(w *Witness, logs *Logs, audited func(Place) bool) {
	for i, t := range w.tokens {
		at := Place{w.Office, t.referendum}
		switch batch := logs.batches[at][t.run]; {
		case w.kind == scenario.Ineligible:
			f.add(once, at, "%s got a token", w)
		case slices.ContainsFunc(w.tokens[:i], func(other token) bool { return other.referendum == t.referendum }):
			f.add(once, at, "%s got two tokens", w)
		case t.members < f.scenario.Mixing.Floor:
			f.add(anonymous, at, "%s got a token among only %d", w, t.members)
		case audited(at) && (batch == nil || batch.members != t.members):
			f.add(once, at, "%s got a token in run %x, and the log does not have that batch", w, t.run[:])
		}
	}
}
