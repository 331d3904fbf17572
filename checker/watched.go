package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"regexp"
	"slices"
	"strings"
)

// status has exactly the fields that docs/api.md lists, so that any other,
// which could be a count of choices, fails to parse.
type status struct {
	Version, Replica, Leader, Term, Applied int
	Manifest, Office, Waiting, Clock        string
	Ready                                   bool
	Peers, Relays                           struct{ Reachable, Total int }
	Queue                                   struct {
		Length int
		Oldest int `json:"oldest_wait_ms"`
	}
	Runs struct {
		InFlight     int `json:"in_flight"`
		Issued, Void int
	}
	Referenda []struct {
		ID, Phase string
		Tokens    int      `json:"tokens_issued"`
		WaitsFor  []string `json:"waits_for"`
	}
}

// documentedSeries matches the lines that docs/network.md allows in /metrics.
var documentedSeries = regexp.MustCompile(`^(#|go_|process_|referendum_(` +
	`(ready|has_leader|leading|term|applied_index|peers_reachable|relays_reachable|peer_connections|queue_length|` +
	`queue_oldest_seconds|runs_in_flight|handshakes_failed_total|handshakes_evicted_total|handshakes_waiting|handshakes_refused_total) |` +
	`runs_total\{outcome="\w+"\} |(tokens_issued_total|sealed|empty_slots)\{referendum="[\w-]+"\} |` +
	`connections(_limit|_refused_total)?\{use="\w+"\} ))`)

// watched checks the answers that the watch command recorded.
type watched struct {
	*checker
	leaders  map[[2]int]int // by office and term
	declared map[slot]key   // the declaration seen in a child's slot
	counted  map[slot]bool  // the child's seal was seen there
}

func (c *checker) checkWatched(dirs []fs.FS) error {
	w := &watched{c, map[[2]int]int{}, map[slot]key{}, map[slot]bool{}}
	for _, dir := range dirs {
		err := eachLine(dir, watchFile, func(text []byte) {
			var a answer
			ok := json.Unmarshal(text, &a) == nil && a.Version == 1 && a.Server[0] >= 0 && a.Server[0] < len(c.m.offices) &&
				(a.Referendum == -1 || slices.Contains(c.m.held(a.Server[0]), a.Referendum))
			if c.hold(missing, ok, place(watchFile), "a line is damaged") && a.Status == http.StatusOK {
				w.checkAnswer(a)
			}
		})
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (w *watched) checkAnswer(a answer) {
	s, at := slot{a.Server[0], a.Referendum}, seconds(a.At)-w.h.opens
	where := place(fmt.Sprintf("%s/%d at %.3f s", w.m.offices[s.office].id, a.Server[1], at))
	switch {
	case a.What == "/metrics":
		for l := range strings.Lines(string(a.Body)) {
			w.hold(ruleNoCount, documentedSeries.MatchString(l), where, "a series is not documented: %s", strings.TrimSpace(l))
		}
	case a.Referendum < 0:
		w.checkStatus(s.office, at, where, a.Body)
	case a.What == "slots":
		w.checkSlots(s, at, where, a.Body)
	case a.What == "seal":
		w.sawSignedSeal(s, a.Body, "from "+string(where))
		fallthrough
	default:
		w.sawCount(s, at, a.What)
	}
}

// checkSlots checks that a slot is filled once, alike at every replica, and as
// the parent's seal has it in the end.
func (w *watched) checkSlots(s slot, at float64, where place, file []byte) {
	for i, filled := range w.readSlots(s, file) {
		child := slot{w.m.offices[s.office].children[i], s.referendum}
		id := w.m.offices[child.office].id
		switch {
		case filled.seal != nil:
			w.sawCount(child, at, "its seal in the parent's slot")
			w.counted[child] = true
		case filled.declaration != nil:
			w.hold(ruleWaits, at >= w.closes(s.referendum)-w.slack || !w.keepsTime(s.office), where, "%s is failed before the close", id)
			first, seen := w.declared[child]
			w.hold(ruleFinal, !seen || first == *filled.declaration, where, "the declaration about %s has changed", id)
			w.declared[child] = *filled.declaration
		default:
			continue
		}
		_, failed := w.declared[child]
		final := w.seals[s]
		w.hold(ruleFinal, failed != w.counted[child] && (final == nil || final.failed(id) == failed), where, "the slot of %s has changed", id)
	}
}

func (w *watched) checkStatus(o int, at float64, where place, body []byte) {
	var s status
	strict := json.NewDecoder(bytes.NewReader(body))
	strict.DisallowUnknownFields()
	err := strict.Decode(&s)
	if !w.hold(ruleNoCount, err == nil, where, "the status is not as documented: %v", err) {
		return
	}
	if s.Leader >= 0 {
		first, seen := w.leaders[[2]int{o, s.Term}]
		w.hold(ruleStatus, !seen || first == s.Leader, where, "term %d has two leaders", s.Term)
		w.leaders[[2]int{o, s.Term}] = s.Leader
	}
	for _, said := range s.Referenda {
		q := slices.IndexFunc(w.m.referenda, func(q referendum) bool { return q.id == said.ID })
		if final := w.seals[slot{o, q}]; final != nil && w.m.offices[o].municipal() {
			// Tokens are only ever added, and none after the seal.
			w.hold(ruleStatus, said.Tokens <= final.tokens && (said.Phase != "sealed" || said.Tokens == final.tokens), where,
				"%s is %s with %d tokens, and its seal has %d", said.ID, said.Phase, said.Tokens, final.tokens)
		}
		if said.Phase == "sealed" && q >= 0 {
			w.sawCount(slot{o, q}, at, "the phase sealed")
		}
	}
}
