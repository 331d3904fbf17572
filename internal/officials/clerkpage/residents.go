package clerkpage

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"referendum/internal/officials/clerk"
	"referendum/record"
)

// listed is the most residents that one search shows.
const listed = 50

func (v *visit) find() {
	type hit struct{ Name, ID, Book, Address string }
	var found struct {
		Query, Spare string
		Hits         []hit
		Total        int
	}
	directory, err := v.residents()
	if found.Query = strings.TrimSpace(v.r.FormValue("q")); err == nil {
		var all []clerk.Resident
		all, found.Total = directory.Search(found.Query, listed)
		if card := directory.Cards.Scan(found.Query).Row; card.ID != "" && card.Name == "" {
			all, err = v.holderOf(directory, card)
			found.Spare, found.Total = card.ID, len(all)
		}
		for _, r := range all {
			found.Hits = append(found.Hits, hit{r.Name, r.ID, v.bookName(r), addressOf(r)})
		}
	}
	v.show("find", "find", v.Say("find.title"), found, err)
}

// holderOf returns the resident to whom a spare letter was issued, if there is one.
func (v *visit) holderOf(directory *clerk.Directory, spare clerk.Row) ([]clerk.Resident, error) {
	ctx, cancel := context.WithTimeout(v.r.Context(), v.Timeout)
	defer cancel()
	holder, err := directory.HolderOf(ctx, v.Client, v.Office, spare.Key)
	if err != nil {
		return nil, &problem{Key: "resident.unknown", Detail: err}
	}
	return holder, nil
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

// cause returns the one for which the address asks to cancel the resident's letter, or nothing.
func (v *visit) cause() record.Cause {
	if cause := record.Cause(v.r.URL.Query().Get("cause")); slices.Contains(causes, cause) {
		return cause
	}
	return ""
}

// A residentShown is what the template "resident" gets.
type residentShown struct {
	ID, Book, Spare    string
	Questions          []line
	Notes              []string
	Offers             []offer
	Chosen             *offer // whose form is shown
	Signature, Brought string
}

// An offer is something that officials can do for a resident.
type offer struct {
	Cause                record.Cause
	Title, Hint, Address string
}

func (v *visit) showResident(trouble error) {
	r, book, err := v.resident()
	if err != nil {
		v.show("find", "plain", v.Say("problem.title"), nil, err)
		return
	}
	shown := residentShown{ID: r.ID, Book: v.bookName(r), Spare: v.r.PostFormValue("spare")}
	shown.Brought, _ = v.brought() // a file that is no signature is refused when it is needed
	standing, err := v.look(r)
	if err == nil {
		shown.Questions, shown.Notes = v.describe(r, book, standing)
		err = v.addOffers(&shown, r, standing)
	}
	v.show("find", "resident", r.Name, shown, cmp.Or(trouble, err))
}

func (v *visit) look(r clerk.Resident) (clerk.Standing, error) {
	ctx, cancel := context.WithTimeout(v.r.Context(), v.Timeout)
	defer cancel()
	standing, err := clerk.Look(ctx, v.Client, v.Office, r.Key)
	if err != nil {
		return standing, &problem{Key: "resident.unknown", Detail: err}
	}
	return standing, nil
}

func (v *visit) describe(r clerk.Resident, book *clerk.PollBook, standing clerk.Standing) (questions []line, notes []string) {
	cause, ended := standing.Ended()
	for _, referendum := range v.m.Offices[v.Office].Questions() {
		questions = append(questions, line{v.question(referendum), v.Say("state." + string(standing.In(v.m, r.Row, referendum)))})
	}
	for _, order := range standing.Cancellations {
		if spare, found := book.WithKey(order.Cancel.Replacement); found {
			notes = append(notes, v.Say("resident.replaced", "spare", spare.ID))
		}
	}
	if len(standing.Voted) > 0 && v.cause() == record.Lost {
		notes = append(notes, v.Say("lost.voted"))
	}
	if ended {
		notes = append(notes, v.Say("resident.ended", "cause", v.Say("cause."+string(cause))))
	}
	return questions, notes
}

// addOffers opens the form that the address names, or else that of an order which is half done.
func (v *visit) addOffers(shown *residentShown, r clerk.Resident, standing clerk.Standing) error {
	untold, err := v.untold(r, standing)
	if untold != "" {
		shown.Notes = append(shown.Notes, v.Say("resident.untold"))
	}
	_, ended := standing.Ended()
	for _, cause := range causes {
		if cause != untold && (standing.Unused(v.m, v.Office, r.Row) == 0 || ended && cause != record.Paper) {
			continue
		}
		o := offer{cause, v.Say(string(cause) + ".title"), v.Say(string(cause) + ".hint"), formFor(r, cause)}
		shown.Offers = append(shown.Offers, o)
		signature := v.waiting(orderName(cause, standing))
		if cause == v.cause() || v.cause() == "" && (cause == untold || signature != "") {
			shown.Chosen, shown.Signature = &o, signature
		}
	}
	return err
}
