package clerkpage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"referendum/api"
	"referendum/internal/officials/clerk"
	"referendum/record"
)

// causes are those for which the page cancels a letter. Each begins the keys of its texts.
var causes = []record.Cause{record.Paper, record.Lost, record.Died}

func formFor(r clerk.Resident, cause record.Cause) string {
	return addressOf(r) + "&cause=" + string(cause)
}

// orderName is by the latest letter, so that a signature which was left over stands in the way of no later replacement.
func orderName(cause record.Cause, s clerk.Standing) string {
	return fmt.Sprintf("%s-%x", cause, s.Credential[:8])
}

func (v *visit) openSent(r clerk.Resident) (*clerk.Sent, error) {
	ctx, cancel := context.WithTimeout(v.r.Context(), v.Timeout)
	defer cancel()
	sent, err := clerk.OpenSent(ctx, v.Books[r.Book]+clerk.SentSuffix, func() {})
	if err != nil {
		return nil, fmt.Errorf("the desk's record, which a command may have open: %w", err)
	}
	return sent, nil
}

// untold returns the cause of the resident's last cancellation, if this desk has sent that and has shown nobody its outcome.
func (v *visit) untold(r clerk.Resident, s clerk.Standing) (record.Cause, error) {
	if len(s.Cancellations) == 0 {
		return "", nil
	}
	sent, err := v.openSent(r)
	if err != nil {
		return "", err
	}
	defer sent.Close()
	if last := s.Cancellations[len(s.Cancellations)-1]; sent.Step(last) == clerk.Sending && slices.Contains(causes, last.Cancel.Cause) {
		return last.Cancel.Cause, nil
	}
	return "", nil
}

func (v *visit) cancelLetter() {
	v.signing.Lock()
	defer v.signing.Unlock()
	if v.goesBack() {
		v.showResident(nil)
	} else if err := v.tryToCancel(); err != nil {
		v.showResident(err)
	}
}

// tryToCancel has answered the request, unless it returns an error.
func (v *visit) tryToCancel() error {
	r, book, err := v.resident()
	switch {
	case err != nil:
		return err
	case v.discards():
		return v.discard(formFor(r, v.cause()))
	case v.cause() == "":
		v.redirect(addressOf(r))
		return nil
	}
	sent, err := v.openSent(r)
	if err != nil {
		return err
	}
	defer sent.Close()
	canceller, kind := clerk.Canceller{Client: v.Client, Office: v.Office, Sent: sent, Timeout: v.Timeout}, string(v.cause())
	all, spare, err := v.prepare(canceller, r, book)
	if err != nil {
		return err
	}
	one := &all[0]
	name := orderName(v.cause(), one.Standing)
	if !one.Order.Complete() { // or else this desk has sent it before, and has yet to learn the end
		switch err := canceller.Foresee(v.r.Context(), one); {
		case errors.Is(err, clerk.ErrVotedInOpen):
			return mistake("resident.votedOpen")
		case err != nil:
			return mistake("resident.nothingLeft")
		}
		facts := v.factsOfOrder(r, spare, one, v.Say("resident.withdraws"))
		if complete, err := v.collectSignature(statement{&one.Order.Document, name, "find", kind, facts, formFor(r, v.cause()), ""}); !complete {
			return err
		}
	}
	if err := canceller.Send(v.r.Context(), all); err != nil {
		return err
	}
	if one.Err != nil && !errors.Is(one.Err, api.ErrRefused) && !errors.Is(one.Err, clerk.ErrOtherDesk) {
		return &problem{Key: kind + ".notKnown", Detail: one.Err}
	}
	if v.forget(name); one.Err != nil {
		return &problem{Key: kind + ".refused", Detail: one.Err}
	}
	var closed []int
	if one.Earlier {
		closed = canceller.Closed(v.r.Context())
	}
	v.answer(func(v *visit) {
		v.tell(r, one.Order, func(v *visit) []byte { return v.renderOutcome(r, spare, one, closed) })
	})
	return nil
}

func (v *visit) renderOutcome(r clerk.Resident, spare clerk.Row, one *clerk.Cancellation, closed []int) []byte {
	cause := one.Order.Cancel.Cause
	done := outcome{Words: v.Say(string(cause)+".done", "spare", spare.ID), Facts: v.factsOfOrder(r, spare, one, v.Say("resident.withdrawn")), Next: "find"}
	if cause == record.Lost && len(one.Withdraws(v.m)) > 0 {
		done.Words += " " + v.Say("lost.voteAgain")
	}
	if cause == record.Paper {
		done.Ballots = v.wordBallots(one, closed)
	}
	return v.render("find", "done", v.Say(string(cause)+".doneTitle"), done, nil)
}

// prepare makes the one order that the form asks for, and returns its spare letter too, if it has one.
func (v *visit) prepare(c clerk.Canceller, r clerk.Resident, book *clerk.PollBook) (all []clerk.Cancellation, spare clerk.Row, err error) {
	ground, ownQuestions := clerk.Ground{Cause: v.cause()}, true
	switch ground.Cause {
	case record.Lost:
		typed := strings.TrimSpace(v.r.PostFormValue("spare"))
		if spare, err = book.Find(typed); err != nil || spare.Name != "" {
			return nil, spare, mistake("lost.noSpare", "spare", typed).in("spare")
		}
		ground.Spare = spare
	case record.Paper:
		standing, err := v.look(r)
		if err != nil {
			return nil, spare, err
		}
		// If nothing is left, it asks for all questions as the command does, and learns why not, or what an earlier order did.
		office := &v.m.Offices[v.Office]
		ground.Paper = standing.Unused(v.m, v.Office, r.Row) &^ office.LanesOf(c.Closed(v.r.Context())...)
		if ownQuestions = ground.Paper == 0; ownQuestions {
			ground.Paper = office.QuestionLanes()
		}
	}
	if all, err = c.Prepare(v.r.Context(), []clerk.Row{r.Row}, ground, ownQuestions); err != nil {
		return nil, spare, &problem{Key: "resident.unknown", Detail: err}
	}
	switch one := &all[0]; {
	case one.Err != nil && ground.Cause == record.Lost && one.ReplacedBy(spare.Key):
		err = mistake("lost.earlier", "spare", spare.ID).in("spare")
	case one.Err != nil:
		err = &problem{Key: string(ground.Cause) + ".refused", Detail: one.Err}
	case ground.Cause == record.Lost && !one.Order.Complete() && v.isIssued(spare):
		err = mistake("lost.issued", "spare", spare.ID).in("spare")
	}
	return all, spare, err
}

func (v *visit) isIssued(spare clerk.Row) bool {
	ctx, cancel := context.WithTimeout(v.r.Context(), v.Timeout)
	defer cancel()
	_, err := v.Client.Participation(ctx, v.Office, spare.Key)
	return err == nil
}

// factsOfOrder names the poll book of a shared box, since each of its places has a spare letter "reserve-1".
// It says the given words of each held ballot that the order withdraws.
func (v *visit) factsOfOrder(r clerk.Resident, spare clerk.Row, one *clerk.Cancellation, withdrawal string) []line {
	all := []line{{v.Say("find.name"), r.Name}, {v.Say("find.id"), r.ID}, {v.Say("find.book"), v.bookName(r)}, {v.Say("lost.spare"), spare.ID}}
	for _, referendum := range one.Withdraws(v.m) {
		all = append(all, line{v.question(referendum), withdrawal})
	}
	return slices.DeleteFunc(all, func(fact line) bool { return fact.Value == "" })
}

func (v *visit) wordBallots(one *clerk.Cancellation, closed []int) (lines []line) {
	for referendum, due := range one.Ballots(v.m, closed) {
		opens := v.m.Local(v.m.Referenda[referendum].Opens).Format(time.DateTime)
		lines = append(lines, line{v.question(referendum), v.Say("ballot."+string(due), "time", opens)})
	}
	return lines
}

// tell shows the outcome of an order. The desk's record notes that only now that a browser fetches it, so an outcome
// that none has fetched can be learnt later. That of an order for paper is shown once, or a reload would hand out a second ballot.
func (v *visit) tell(r clerk.Resident, order *record.Order, render func(*visit) []byte) {
	sent, err := v.openSent(r)
	if err != nil {
		v.redirect(addressOf(r)) // which says why
		return
	}
	defer sent.Close()
	if order.Cancel.Cause == record.Paper && sent.Step(order) != clerk.Sending || sent.Tell(order, v, v.translatable(r, render)) != nil {
		v.redirect(addressOf(r))
	}
}

// translatable renders an outcome with links to the other languages, of which one can be followed, once.
func (v *visit) translatable(r clerk.Resident, render func(*visit) []byte) []byte {
	var followed atomic.Bool
	v.again = v.keepAnswer(func(v *visit) {
		if followed.Swap(true) {
			v.redirect(addressOf(r))
		} else {
			_, _ = v.Write(v.translatable(r, render)) // the browser may have gone
		}
	})
	return render(v)
}

// An outcome is what the template "done" gets.
type outcome struct {
	Words          string
	Facts, Ballots []line
	Next           string
}
