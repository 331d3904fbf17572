package results_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/web/results"
	"referendum/record"
	rt "referendum/record/recordtest"
)

var counts = flag.Int("counts", 40, "how many seeds TestRandomCounts plays")

// The ways in which an office answers for its book.
const (
	answers = iota
	refuses
	hangs
	hasAnOldBook // and knows that it may not be the latest
	manners
)

// A canvass is a source with fixed seals, and books that a test fills.
type canvass struct {
	results.Source

	mu     sync.Mutex
	books  map[int]*record.Book
	manner map[int]int
}

func (*canvass) Notices(context.Context, int) map[int]results.Notices {
	return map[int]results.Notices{0: {Final: true}}
}

func (c *canvass) at(office int) (_ *record.Book, manner int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.books[office].Prefix(c.books[office].Len()), c.manner[office]
}

func (c *canvass) Book(_ context.Context, office, _ int, _ *record.Book) (*record.Book, error) {
	switch book, manner := c.at(office); manner {
	case answers:
		return book, nil
	case hasAnOldBook:
		return nil, api.ErrNotReady
	case hangs:
		time.Sleep(10 * time.Second)
	}
	return nil, api.ErrUnreachable
}

func (c *canvass) BookSoFar(_ context.Context, office, _ int, _ *record.Book) (*record.Book, error) {
	book, _ := c.at(office)
	return book.Prefix(book.Len() / 2), nil
}

func (c *canvass) file(f record.Filing) {
	for office, _ := f.Address(); office >= 0; office = c.Manifest().Offices[office].Parent {
		must.Do(c.books[office].Add(f))
	}
}

// A plainCount is the model: each town's last count on paper, and those under the last certificate.
type plainCount struct {
	latest, certified map[string][2]uint64
	revisions         map[string]int
}

var countingTowns = []string{"O-0-0", "O-0-1", "O-1-0", "O-1-1"}

// at returns an office's ballots for and against. Each town has 30 to 20 online.
func (p *plainCount) at(id string) (yes, no uint64) {
	paper := p.latest
	if p.certified != nil {
		paper = p.certified
	}
	for _, town := range countingTowns {
		if id == "TOP" || strings.HasPrefix(town, id) {
			yes, no = yes+30+paper[town][0], no+20+paper[town][1]
		}
	}
	return yes, no
}

// step files a return or a certificate, and draws each office's manner anew.
func (p *plainCount) step(r *rand.Rand, f *federationtest.Federation, c *canvass, total *record.SignedSeal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for office := range f.Manifest.Offices {
		c.manner[office] = r.IntN(manners) * r.IntN(2)
	}
	if len(p.latest) > 0 && !maps.Equal(p.latest, p.certified) && r.IntN(3) == 0 {
		c.file(rt.Certified(f, must.Get(c.books[total.Office].Certify(total, ""))))
		p.certified = maps.Clone(p.latest)
		return
	}
	town, yes := countingTowns[r.IntN(len(countingTowns))], r.Uint64N(25)
	p.latest[town] = [2]uint64{yes, 50 - yes}
	p.revisions[town]++
	c.file(rt.Returned(f, rt.Revised(rt.PaperCount(f, town, yes, 50-yes, 0), p.revisions[town])))
}

func (p *plainCount) check(r *results.Result, districtAnswers bool) error {
	o := r.Outcome
	if !districtAnswers {
		if o.Passed != nil || o.Binding || o.Certified || results.CheckKnown(r) == nil || r.Record().Unread == nil {
			return fmt.Errorf("without the district, the outcome is %+v", o)
		}
		return nil
	}
	for _, a := range append(r.Beneath, r.Office) {
		if yes, no := p.at(a.ID); a.Shown().Options[0] != yes || a.Shown().Options[1] != no {
			return fmt.Errorf("%s has %v, want %d to %d", a.ID, a.Shown(), yes, no)
		}
	}
	yes, no := p.at(r.Office.ID)
	binding := r.Office.ID == "TOP" && p.certified != nil
	if o.Passed == nil || *o.Passed != (yes > no) || o.Certified != (p.certified != nil) || o.Binding != binding {
		return fmt.Errorf("at %d to %d, the outcome is %+v", yes, no, o)
	}
	return results.CheckKnown(r)
}

// Both a server's reader, which remembers, and a command's give the latest result or say that they cannot.
func TestRandomCounts(t *testing.T) {
	t.Parallel()
	n, dir := start(t, "", ""), t.TempDir()
	must.Get(audit.Download(t.Context(), n.Client(), dir, audit.Options{}))
	m, seals := n.Manifest, results.Archived(must.Get(audit.OpenArchive(dir)))
	for seed := range uint64(*counts) {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(m.Referenda[0].Closes.Add(time.Hour)))
			defer time.Sleep(time.Hour) // so that nothing is watched any more
			r, c := rand.New(rand.NewPCG(seed, 0)), &canvass{Source: seals, books: map[int]*record.Book{}, manner: map[int]int{}}
			for office := range m.Offices {
				c.books[office] = record.NewBook(m, office, 0)
			}
			model, server := plainCount{latest: map[string][2]uint64{}, revisions: map[string]int{}}, results.NewReader(c)
			for step := range 12 {
				model.step(r, n.Federation, c, n.Offices[m.Top].Referenda[0].Seal)
				time.Sleep(15 * time.Second) // in which a request that hangs ends
				_, manner := c.at(m.Top)
				for _, reader := range []*results.Reader{server, results.NewReader(c).Patient()} {
					result := must.Get(reader.Read(t.Context(), 0, r.IntN(len(m.Offices))*r.IntN(2), results.Descendants))
					if err := model.check(result, manner == answers); err != nil {
						t.Fatalf("seed %d, step %d, at %s: %v", seed, step, result.Office.ID, err)
					}
				}
			}
		})
	}
}
