package clerkpage

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"referendum/api"
	"referendum/internal/officials/clerk"
	"referendum/record"
)

// listed is the most residents that one search shows.
const listed = 50

func (v *visit) find() {
	type hit struct{ Name, ID, Book, Address string }
	var found struct {
		Query string
		Hits  []hit
		Total int
	}
	directory, err := v.residents()
	if found.Query = strings.TrimSpace(v.r.FormValue("q")); err == nil {
		var all []clerk.Resident
		all, found.Total = directory.Search(found.Query, listed)
		for _, r := range all {
			found.Hits = append(found.Hits, hit{r.Name, r.ID, v.bookName(r), addressOf(r)})
		}
	}
	v.show("find", "find", v.Say("find.title"), found, err)
}

// bookName tells the places of a shared box apart, each of which may number its own residents.
func (v *visit) bookName(r clerk.Resident) string {
	if len(v.Books) == 1 {
		return ""
	}
	return v.Books[r.Book]
}

func addressOf(r clerk.Resident) string {
	return "resident?" + url.Values{"book": {strconv.Itoa(r.Book)}, "id": {r.ID}}.Encode()
}

// resident returns the one whom the address names, and her poll book.
func (v *visit) resident() (r clerk.Resident, _ *clerk.PollBook, _ error) {
	directory, err := v.residents()
	if err != nil {
		return r, nil, err
	}
	if r.Book, err = strconv.Atoi(v.r.URL.Query().Get("book")); err == nil && r.Book >= 0 && r.Book < len(directory.Books) {
		if r.Row, err = directory.Books[r.Book].Find(v.r.URL.Query().Get("id")); err == nil && r.Name != "" {
			return r, directory.Books[r.Book], nil
		}
	}
	return r, nil, mistake("find.none")
}

// lostName is by the latest letter, so that a signature which was left over stands in the way of no later replacement.
func lostName(s clerk.Standing) string { return fmt.Sprintf("lost-%x", s.Credential[:8]) }

func (v *visit) showResident(trouble error) {
	r, book, err := v.resident()
	if err != nil {
		v.show("find", "plain", v.Say("problem.title"), nil, err)
		return
	}
	shown := struct {
		ID, Book, Spare string
		Questions       []line
		Notes           []string
		MayReplace      bool
		Signature       string
	}{ID: r.ID, Book: v.bookName(r), Spare: v.r.PostFormValue("spare")}
	ctx, cancel := context.WithTimeout(v.r.Context(), v.Timeout)
	defer cancel()
	standing, err := clerk.Look(ctx, v.Client, v.Office, r.Key)
	if err != nil {
		if trouble == nil {
			trouble = &problem{Key: "resident.unknown", Detail: err}
		}
		v.show("find", "resident", r.Name, shown, trouble)
		return
	}
	voteLeft := false
	for _, referendum := range v.m.Offices[v.Office].Questions() {
		state := standing.In(v.m, r.Row, referendum)
		voteLeft = voteLeft || state == clerk.HasNotVoted
		shown.Questions = append(shown.Questions, line{v.question(referendum), v.Say("state." + string(state))})
	}
	for _, order := range standing.Cancellations {
		if spare, found := book.WithKey(order.Cancel.Replacement); found {
			shown.Notes = append(shown.Notes, v.Say("resident.replaced", "spare", spare.ID))
		}
	}
	if len(standing.Voted) > 0 {
		shown.Notes = append(shown.Notes, v.Say("lost.voted"))
	}
	cause, ended := standing.Ended()
	if shown.MayReplace = !ended && voteLeft; ended {
		shown.Notes = append(shown.Notes, v.Say("resident.ended", "cause", v.Say("cause."+string(cause))))
	}
	shown.Signature = v.waiting(lostName(standing))
	v.show("find", "resident", r.Name, shown, trouble)
}

func (v *visit) replaceLetter() {
	v.signing.Lock()
	defer v.signing.Unlock()
	if err := v.tryToReplaceLetter(); err != nil {
		v.showResident(err)
	}
}

// tryToReplaceLetter has answered the request, unless it returns an error.
func (v *visit) tryToReplaceLetter() error {
	r, book, err := v.resident()
	if err != nil {
		return err
	}
	if v.discards() {
		return v.discard(addressOf(r))
	}
	typed := strings.TrimSpace(v.r.PostFormValue("spare"))
	spare, err := book.Find(typed)
	if err != nil || spare.Name != "" {
		return mistake("lost.noSpare", "spare", typed).in("spare")
	}
	ctx, cancel := context.WithTimeout(v.r.Context(), v.Timeout)
	defer cancel()
	sent, err := clerk.OpenSent(ctx, v.Books[r.Book]+clerk.SentSuffix, func() {})
	if err != nil {
		return fmt.Errorf("the desk's record, which a command may have open: %w", err)
	}
	defer sent.Close()
	canceller := clerk.Canceller{Client: v.Client, Office: v.Office, Sent: sent, Timeout: v.Timeout}
	all, err := canceller.Prepare(v.r.Context(), []clerk.Row{r.Row}, clerk.Ground{Cause: record.Lost, Spare: spare}, true)
	if err != nil {
		return &problem{Key: "resident.unknown", Detail: err}
	}
	one := &all[0]
	if one.Err != nil && one.ReplacedBy(spare.Key) {
		return mistake("lost.earlier", "spare", spare.ID).in("spare")
	} else if one.Err != nil {
		return &problem{Key: "lost.refused", Detail: one.Err}
	}
	facts := []line{{v.Say("find.name"), r.Name}, {v.Say("find.id"), r.ID}, {v.Say("lost.spare"), spare.ID}}
	if !one.Order.Complete() { // or else this desk has sent it before, and has yet to learn the end
		if _, err := v.Client.Participation(ctx, v.Office, spare.Key); err == nil {
			return mistake("lost.issued", "spare", spare.ID).in("spare")
		}
		s := statement{&one.Order.Document, lostName(one.Standing), "find", "lost", facts, addressOf(r)}
		if complete, err := v.collectSignature(s); !complete {
			return err
		}
	}
	if err := canceller.Send(v.r.Context(), all); err != nil {
		return err
	}
	if one.Err != nil && !errors.Is(one.Err, api.ErrRefused) {
		return &problem{Key: "lost.notKnown", Detail: one.Err}
	}
	v.forget(lostName(one.Standing))
	if one.Err != nil {
		return &problem{Key: "lost.refused", Detail: one.Err}
	}
	_ = sent.Tell(one.Order, v, v.render("find", "done", v.Say("lost.doneTitle"), // the resident's page says it too
		outcome{v.Say("lost.done", "spare", spare.ID), facts, "find"}, nil))
	return nil
}

// An outcome is what the template "done" gets.
type outcome struct {
	Words string
	Facts []line
	Next  string
}
