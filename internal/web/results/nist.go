package results

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"referendum/federation"
	"referendum/record"
)

// An object is one of the classes of NIST SP 1500-100, version 2.
type object map[string]any

func class(name string, fields object) object {
	fields["@type"] = "ElectionResults." + name
	return fields
}

// WriteNIST writes results of one vote as an election report of NIST SP 1500-100,
// version 2, in JSON. It has the counts of the offices that are in each total.
func WriteNIST(w io.Writer, results ...*Result) error {
	if len(results) == 0 {
		return fmt.Errorf("%w: there is nothing to report", ErrNoPart)
	}
	m, now := results[0].m, time.Now().UTC()
	opens, lastDay := results[0].Referendum.Opens, ""
	var contests []object
	var notes []string
	complete, certified, detailed := true, true, false
	for _, r := range results {
		contests, notes = append(contests, r.contest()), append(notes, r.nistNote()+r.nistUnread())
		complete, certified, detailed = complete && r.complete(), certified && r.Certified(), detailed || r.Beneath != nil
		opens = slices.MinFunc([]time.Time{opens, r.Referendum.Opens}, time.Time.Compare)
		lastDay = max(lastDay, PollingDay(m, r.referendum))
	}
	top := &m.Offices[m.Top]
	return json.NewEncoder(w).Encode(class("ElectionReport", object{
		"Format":        either(detailed, "precinct-level", "summary-contest"),
		"Status":        either(certified, "certified", either(complete, "unofficial-complete", "unofficial-partial")),
		"GeneratedDate": now.Format(time.RFC3339), "SequenceStart": 1, "SequenceEnd": 1,
		"Issuer": top.Name, "IssuerAbbreviation": top.ID, "VendorApplicationId": "referendum",
		"ExternalIdentifier": identifier("manifest-sha256", results[0].Manifest),
		"Notes":              strings.Join(notes, "\n"),
		"GpUnit":             append(units(m), districts(results)...),
		"Election": []object{class("Election", object{
			"Name": untranslated(m.Name), "Type": "other", "OtherType": "referendum", "ElectionScopeId": unitID(top.ID),
			"StartDate": m.Local(opens).Format(time.DateOnly), "EndDate": lastDay, "Contest": contests,
		})},
	}))
}

// unitID cannot clash with another id, since those of a manifest have no dots.
func unitID(office string) string { return "office." + office }

func units(m *federation.Manifest) (all []object) {
	for office, o := range m.Offices {
		unit := class("ReportingUnit", object{
			"@id": unitID(o.ID), "Name": untranslated(o.FullName()), "Type": "municipality", "ExternalIdentifier": identifier("office", o.ID),
		})
		// The format has one number for all of a unit's contests, and a reader would divide each one's ballots by it.
		if !slices.ContainsFunc(o.Questions(), func(referendum int) bool { return m.Electorate(office, referendum) != o.Electorate }) {
			unit["VotersRegistered"] = o.Electorate
		}
		if !o.Municipal() {
			var children []string
			for _, child := range o.Children {
				children = append(children, unitID(m.Offices[child].ID))
			}
			unit["Type"], unit["OtherType"], unit["ComposingGpUnitIds"] = "other", "office", children
		}
		all = append(all, unit)
	}
	return all
}

// districts has a unit for each question that only some of its district's voters may answer.
func districts(results []*Result) (all []object) {
	for _, r := range results {
		if district := r.question().District; r.districtUnitID() != unitID(r.Referendum.District) {
			all = append(all, class("ReportingUnit", object{
				"@id": r.districtUnitID(), "Name": untranslated(r.m.NameIn(district, r.referendum)),
				"Type": "other", "OtherType": "electorate", "VotersRegistered": r.m.Electorate(district, r.referendum),
			}))
		}
	}
	return all
}

func (r *Result) districtUnitID() string {
	if district := r.question().District; r.m.Electorate(district, r.referendum) < r.m.Offices[district].Electorate {
		return "electorate." + r.Referendum.ID
	}
	return unitID(r.Referendum.District)
}

func (r *Result) contest() object {
	q, id := r.question(), "referendum."+r.Referendum.ID
	counted := slices.DeleteFunc(slices.Concat([]Area{r.Office}, r.Beneath), func(a Area) bool { return a.Paper == nil && (a.Count == nil || a.lost) })
	var selections, skipped []object
	for option := range q.Options {
		counts := []object{}
		for _, a := range counted {
			counts = append(counts, a.voteCounts(option)...)
		}
		selections = append(selections, class("BallotMeasureSelection", object{
			"@id": fmt.Sprint(id, ".", option), "SequenceOrder": option + 1, "VoteCounts": counts,
			"Selection": translated(q, func(w federation.Wording) string { return w.Options[option] }),
		}))
	}
	for _, a := range counted {
		if a.Count != nil && !a.lost && a.Count.NoAnswer != nil {
			skipped = append(skipped, class("OtherCounts", object{"GpUnitId": unitID(a.ID), "Undervotes": a.Count.NoAnswer}))
		}
	}
	contest := class("BallotMeasureContest", object{
		"@id": id, "Name": q.ID, "Type": "referendum", "ElectionDistrictId": r.districtUnitID(), "ContestSelection": selections,
		"FullText":         translated(q, func(w federation.Wording) string { return w.Question }),
		"PassageThreshold": class("InternationalizedText", object{"Text": []object{inLanguage(r.l.Speaks, r.Referendum.Rule)}}),
		"CountStatus":      []object{class("CountStatus", object{"Type": "total", "Status": either(r.complete(), "completed", "in-process")})},
	})
	if skipped != nil {
		contest["OtherCounts"] = skipped
	}
	if r.Seal != nil {
		contest["ExternalIdentifier"] = identifier("seal-sha256", r.Office.Count.Seal)
	}
	return contest
}

// complete reports whether all the ballots are counted, online and on paper.
func (r *Result) complete() bool {
	if r.Seal == nil || r.ReturnsUnread() {
		return false
	}
	d := r.canvass.Decide(r.m, r.Seal.Seal)
	_, ground := d.Stated()
	return r.Returns == nil || r.canvass.Complete(r.m, r.Seal.Seal) && (!d.Binding || ground != record.AwaitsPaper)
}

// voteCounts gives an option's total, and its two parts if there is paper.
func (a Area) voteCounts(option int) []object {
	total := a.Shown().Options[option]
	counts := []object{class("VoteCounts", object{"GpUnitId": unitID(a.ID), "Type": "total", "Count": total})}
	if a.Paper == nil {
		return counts
	}
	part := func(name string, n uint64) object {
		return class("VoteCounts", object{"GpUnitId": unitID(a.ID), "Type": "other", "OtherType": name, "Count": n})
	}
	return append(counts, part("online", total-a.Paper.Options[option]), part("paper", a.Paper.Options[option]))
}

// nistNote has what the format has no field for: the decision, and whom it leaves out.
func (r *Result) nistNote() string {
	head := r.Referendum.ID + " at " + r.Office.ID + ": "
	if r.Seal == nil && r.ReturnsUnread() {
		return head + r.News.Headline + ". " + r.l.Say("paper.unread")
	} else if r.Seal == nil {
		return head + r.News.Headline + "."
	}
	note := strings.TrimSpace(head + r.Outcome.Headline + ". " + r.Outcome.Detail + " " + r.Outcome.Caveat)
	if r.KeptOut != nil {
		note = strings.TrimSpace(note + " " + r.KeptOut.Words + " " + r.Roll.Words)
	}
	if r.Group != nil {
		note += " " + r.Group.Headline + ". " + r.GroupWords()
	}
	if r.Returns != nil {
		note += " " + strings.Join(r.PaperWords(), " ")
	}
	for _, gap := range r.Gaps {
		note += fmt.Sprintf(" %s: %s.", r.l.Say("state.failed"), gap.ID)
	}
	if r.Office.State == Excluded {
		note += " " + r.Note(r.Office) + "."
	}
	return note
}

// nistUnread names the offices whose figures could not be read, since the format would give them as having none.
func (r *Result) nistUnread() (note string) {
	for _, a := range r.unreadAreas() {
		note += fmt.Sprintf(" %s: %s.", a.ID, r.Note(a))
	}
	return note
}

func identifier(kind, value string) []object {
	return []object{class("ExternalIdentifier", object{"Type": "other", "OtherType": kind, "Value": value})}
}

func inLanguage(tag, content string) object {
	return class("LanguageString", object{"Language": cmp.Or(tag, "und"), "Content": content})
}

func untranslated(name string) object {
	return class("InternationalizedText", object{"Text": []object{inLanguage("", name)}})
}

func translated(q *federation.Referendum, text func(federation.Wording) string) object {
	var all []object
	for _, w := range q.Wordings() {
		all = append(all, inLanguage(w.Language, text(w)))
	}
	return class("InternationalizedText", object{"Text": all})
}
