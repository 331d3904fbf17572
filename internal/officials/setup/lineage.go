package setup

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"referendum/federation"
)

// plannedFates are a plan's tables [earlier.VOTE], by VOTE and then by an earlier question's id. VOTE is the first eight
// digits of that vote's fingerprint, so that a table which is left over from one correction says nothing about the next.
type plannedFates map[string]map[string]string

const repeatedAs = "repeated as "

func tableName(vote [32]byte) string { return fmt.Sprintf("%.4x", vote) }

// A Sequel is what the organiser says of the vote that a new one follows, and does not correct.
type Sequel struct {
	Follows *federation.Manifest // or nil
	// Counted has the ids of its questions that are known to have a total, and not to have been withdrawn.
	Counted map[string]bool
	// LastPolls has, by id, when its offices say that a question closes. That is later than its manifest's time after an extension.
	LastPolls map[string]time.Time
}

// CheckServersFree refuses a manifest that needs a replica's address while the vote that it follows is still open there.
func (s Sequel) CheckServersFree(m *federation.Manifest, now time.Time) error {
	if s.Follows == nil {
		return nil
	}
	taken := map[string]bool{}
	for i := range s.Follows.Offices {
		for _, replica := range s.Follows.Offices[i].Replicas {
			taken[replica.Address] = true
		}
	}
	var shared string
	for i := range m.Offices {
		for _, replica := range m.Offices[i].Replicas {
			if taken[replica.Address] {
				shared = replica.Address
			}
		}
	}
	isOpenAt := func(q federation.Referendum, t time.Time) bool { return t.Before(q.Closes) || t.Before(q.PaperCloses) }
	for i, old := range s.Follows.Questions() {
		if last := s.LastPolls[old.ID]; last.After(old.Closes) {
			old.Closes = last
		}
		goesOn := m.Earlier[0].Questions[i].Fate == federation.Finished && !s.Counted[old.ID] && isOpenAt(old, now)
		if shared != "" && goesOn && slices.ContainsFunc(m.Questions(), func(q federation.Referendum) bool { return isOpenAt(old, q.Opens) && isOpenAt(q, old.Opens) }) {
			return fmt.Errorf("the earlier question %s needs the server at %s while this vote is open: give this one other times or other addresses", old.ID, shared)
		}
	}
	return nil
}

// lineage returns the earlier votes of a draft. It refuses a plan that leaves open what became of one of their questions.
func (p plannedFates) lineage(draft *federation.Draft, papers Papers) (votes []federation.EarlierVote, err error) {
	if old := papers.Correction.Replaces; old != nil {
		votes, err = p.correcting(draft, old)
	} else if old := papers.Sequel.Follows; old != nil {
		votes = []federation.EarlierVote{earlierVote(old, func(q *federation.Referendum) federation.EarlierQuestion {
			if papers.Sequel.Counted[q.ID] {
				return federation.EarlierQuestion{Fate: federation.Finished}
			}
			return federation.EarlierQuestion{}
		})}
		if err = p.fill(votes[0]); err == nil {
			err = checkStated(votes, "No total of these questions could be read, or they were withdrawn. If that vote is over, give its archive as --follows.\n"+
				"If this vote puts one of them again, in whatever words, it is a correction. "+HowToCorrect+".\n"+
				`Otherwise say in the plan of each that it is "finished", if it gets its result under that manifest, or "dropped"`)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p)) {
		if err == nil && !slices.ContainsFunc(votes, func(vote federation.EarlierVote) bool { return tableName(vote.Hash) == name }) {
			err = fmt.Errorf("the plan's table [earlier.%s] is of no vote that this one follows or corrects: give that as --follows or --replaces, or take the table out", name)
		}
	}
	return votes, err
}

func earlierVote(old *federation.Manifest, fateOf func(*federation.Referendum) federation.EarlierQuestion) federation.EarlierVote {
	vote := federation.EarlierVote{Hash: old.Hash}
	for _, ref := range old.Questions() {
		q := fateOf(&ref)
		q.ID = ref.ID
		vote.Questions = append(vote.Questions, q)
	}
	return vote
}

// correcting needs no line for a question that keeps its id, its district, its text and its options.
// Any other needs one, since no program can tell a corrected misprint from a new question under the old id.
func (p plannedFates) correcting(draft *federation.Draft, old *federation.Manifest) ([]federation.EarlierVote, error) {
	asked := map[string]federation.DraftReferendum{}
	for _, q := range draft.Referenda {
		asked[q.ID] = q
	}
	last := earlierVote(old, func(q *federation.Referendum) federation.EarlierQuestion {
		if now := asked[q.ID]; now.Question == q.Question && slices.Equal(now.Options, q.Options) && now.District == old.Offices[q.District].ID {
			return federation.EarlierQuestion{Fate: federation.Repeated, As: q.ID}
		}
		return federation.EarlierQuestion{}
	})
	if err := p.fill(last); err != nil {
		return nil, err
	}
	for _, q := range last.Questions {
		delete(asked, q.As)
	}
	const advice = `Say in the plan what became of each of these questions: "` + repeatedAs + `ID" if this vote puts it again in whatever words, ` +
		`"finished" if its count stands, or "dropped". Whoever has had its paper ballot gets none for a question that repeats it`
	votes := []federation.EarlierVote{last}
	if err := checkStated(votes, advice); err != nil {
		return nil, err
	}
	for _, vote := range old.Corrected() {
		vote.Questions = slices.Clone(vote.Questions)
		for i := range vote.Questions {
			if err := p.carry(&vote.Questions[i], vote.Hash, last, len(asked) > 0); err != nil {
				return nil, err
			}
		}
		votes = append(votes, vote)
	}
	return votes, checkStated(votes, advice)
}

// carry leads the question of a vote before the last one on to the new manifest. One that was dropped
// can come back as a new question, so the plan must speak of it again if it has any.
func (p plannedFates) carry(q *federation.EarlierQuestion, vote [32]byte, last federation.EarlierVote, hasNew bool) (err error) {
	switch said, stated := p[tableName(vote)][q.ID]; {
	case q.Fate == federation.Repeated:
		next := last.Questions[slices.IndexFunc(last.Questions, func(next federation.EarlierQuestion) bool { return next.ID == q.As })]
		q.Fate, q.As = next.Fate, next.As
	case q.Fate == federation.Dropped && hasNew && stated:
		*q, err = parseFate(q.ID, said)
	case q.Fate == federation.Dropped && hasNew:
		q.Fate = 0
	}
	return err
}

// fill gives a vote's questions the fates that the plan states.
func (p plannedFates) fill(vote federation.EarlierVote) (err error) {
	table := p[tableName(vote.Hash)]
	for _, id := range slices.Sorted(maps.Keys(table)) {
		i := slices.IndexFunc(vote.Questions, func(q federation.EarlierQuestion) bool { return q.ID == id })
		if i < 0 {
			return fmt.Errorf("the plan's table [earlier.%s] names %q, which is no question of that vote", tableName(vote.Hash), id)
		}
		if vote.Questions[i], err = parseFate(id, table[id]); err != nil {
			return err
		}
	}
	return nil
}

func parseFate(id, said string) (federation.EarlierQuestion, error) {
	if as, found := strings.CutPrefix(said, repeatedAs); found {
		return federation.EarlierQuestion{ID: id, Fate: federation.Repeated, As: as}, nil
	}
	for _, fate := range []federation.Fate{federation.Dropped, federation.Finished} {
		if said == fate.String() {
			return federation.EarlierQuestion{ID: id, Fate: fate}, nil
		}
	}
	return federation.EarlierQuestion{}, fmt.Errorf(`the earlier question %s is %q, and must be "%sID", "dropped" or "finished"`, id, said, repeatedAs)
}

func unstated(vote federation.EarlierVote) (open []*federation.EarlierQuestion) {
	for i := range vote.Questions {
		if vote.Questions[i].Fate == 0 {
			open = append(open, &vote.Questions[i])
		}
	}
	return open
}

// checkStated ends its refusal with the lines that the plan lacks.
func checkStated(votes []federation.EarlierVote, advice string) error {
	var lines []string
	for _, vote := range votes {
		for i, q := range unstated(vote) {
			if i == 0 {
				lines = append(lines, fmt.Sprintf("\n[earlier.%s]", tableName(vote.Hash)))
			}
			lines = append(lines, q.ID+` = "..."`)
		}
	}
	if lines == nil {
		return nil
	}
	return fmt.Errorf("the plan does not say what became of every earlier question.\n%s:\n%s", advice, strings.Join(lines, "\n"))
}
