// Package returns takes the towns' counts of paper ballots, and carries them up the tree of offices.
//
// Each office keeps a [record.Book] for each referendum in its log. A majority of its replicas sign the book's
// total, and with that as their proof the returns go to the office above. A book counts one return of each
// town, so whatever is sent again, after a failover, a restart or a rebuild, changes nothing.
//
// It runs in host turns. An office that has no return sets no timer, and signs and sends nothing.
package returns

import (
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/node/cosign"
	"referendum/internal/node/host"
	"referendum/internal/node/proposer"
	"referendum/internal/node/replica"
	"referendum/internal/node/uplink"
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
)

// Config ties a Registry to its replica.
type Config struct {
	Host     host.Host
	Cosign   *cosign.Collector
	Memo     *sig.Memo
	Line     *uplink.Line
	Proposer *proposer.Proposer
	// Clock returns a time that most of the office's clocks have reached.
	Clock func() time.Time
	// Closes returns the online closing time of a town's office, as far as this one knows of extensions.
	Closes func(office, referendum int) time.Time
	// Seal returns this office's signed seal.
	Seal func(referendum int) (federation.Statement, error)
	// Register returns what a municipal office's applied log says, and whether that is final. It is nil above that level.
	Register func(referendum int) (_ record.Register, final bool)
	// CheckSeated says whether those who signed a filing hold their seats in the applied log.
	CheckSeated func(*record.Document) error
	// Poll, Stamp and CheckStamp are those of package boards.
	Poll       func(subject merkle.Hash, then func())
	Stamp      func(_ *record.Document, then func()) (_ record.Document, ready bool)
	CheckStamp func(*record.Document) error
	// EndRegister has a municipal leader log that the paper polls have closed.
	EndRegister func()
	// Embargoed reports whether the office must keep all counts back. It may be nil.
	Embargoed func(referendum int) bool
}

// A Registry is one replica's books.
type Registry struct {
	Config
	m      *federation.Manifest
	self   federation.ReplicaID
	status replica.Status

	shelves map[int]*shelf // by referendum, once it is asked for
}

// A shelf holds a book, which is applied state, and what this process has done with it.
type shelf struct {
	*record.Book
	total              *record.PaperTotal // the largest that a majority has signed, or nil
	signing, insisting bool               // each has a timer
	summary            api.ReturnsStatus  // of the book when it was last asked for
	summed             int                // see [Registry.progress]
	courier

	recovered int // the size at which a retired replica caught up. A smaller total is that of its old disk
}

// New returns the state before the first entry.
func New(c Config) *Registry {
	signer := c.Cosign.Signer
	return &Registry{Config: c, m: signer.Manifest(), self: signer.ID(), shelves: map[int]*shelf{}}
}

// shelf takes one of the office's referenda.
func (r *Registry) shelf(referendum int) *shelf {
	if r.shelves[referendum] == nil {
		s := &shelf{Book: record.NewBook(r.m, r.self.Office, referendum)}
		s.courier, r.shelves[referendum] = r.newCourier(s), s
	}
	return r.shelves[referendum]
}

// signed returns how many filings the signed total covers.
func (s *shelf) signed() int {
	if s.total == nil {
		return 0
	}
	return s.total.Size
}

// Judge implements replica.Machine. The effect lists the filings that are new.
func (r *Registry) Judge(e replica.Entry) []byte {
	var news []record.Filing
	switch kind, body := split(e.Data); kind {
	case kindFilingV1, kindFiling, kindWithSeal:
		if f, seal, err := r.openFiling(kind, body); err == nil && r.checkLogged(f, seal) == nil && r.CheckStamp(f.Document()) == nil {
			news = append(news, f)
		}
	case kindDelivery:
		if d, err := r.openDelivery(body); err == nil {
			news = r.signedOf(r.shelf(d.total.Referendum).lacks(d.filings))
		}
	}
	if len(news) == 0 {
		return nil
	}
	return encodeEffect(news)
}

// Apply implements replica.Machine.
func (r *Registry) Apply(_ replica.Entry, effect []byte) {
	for _, text := range parseEffect(effect) {
		f, err := record.TrustFiling(r.m, text)
		if err != nil {
			r.Host.Log().Error("cannot read a return in the log", "error", err)
			continue
		}
		_, referendum := f.Address()
		if s := r.shelf(referendum); s.Add(f) == nil { // a lying office may have sent one twice in a delivery
			r.signSoon(s)
		}
	}
}

// Changed implements replica.Machine.
func (r *Registry) Changed(status replica.Status) {
	hasRecovered := r.status.Retired && !status.Retired
	r.status = status
	for _, referendum := range r.m.Offices[r.self.Office].Referenda {
		if s := r.shelves[referendum]; s != nil {
			if hasRecovered {
				s.recovered = s.Len()
			}
			r.signSoon(s)
		}
	}
}

// ready reports whether the replica has caught up. A retired one has its seals, but may lack what came after them.
func (r *Registry) ready() bool { return r.status.Ready && !r.status.Retired }

// Total returns the largest signed total, and the filings that it covers. A retired replica's need not be its office's latest.
func (r *Registry) Total(referendum int) (*record.PaperTotal, []record.Filing, error) {
	switch s := r.shelves[referendum]; {
	case !r.status.Ready:
		return nil, nil, api.ErrNotReady
	case s == nil || s.Len() == 0:
		return nil, nil, api.ErrNotFound
	case s.total == nil || s.signed() < s.recovered:
		return nil, nil, api.ErrNotReady
	default:
		return s.total, s.Filings()[:s.total.Size], nil
	}
}

// Status describes a book. It is nil if there is nothing to say.
func (r *Registry) Status(referendum int) *api.ReturnsStatus {
	s := r.shelves[referendum]
	if s == nil || s.Len() == 0 || !r.ready() {
		return nil
	}
	if progress := r.progress(referendum); s.summed != progress {
		signed, _ := r.Seal(referendum)
		seal, _ := record.ParseSeal(r.m, signed.Body) // nil if there is none yet
		s.summary, s.summed = api.NewReturnsStatus(r.m, s.Book, seal), progress
		s.summary.Certified = s.summary.Certified && !r.hasLapsed(s)
	}
	status := s.summary
	status.Undelivered = s.Len() - s.delivered()
	return &status
}

// progress counts the filings and seals that a book's status rests on. It only grows.
func (r *Registry) progress(referendum int) (count int) {
	questions := []int{referendum}
	if group, _, _ := r.m.GroupOf(referendum); r.m.IsTieBreak(referendum) {
		three := group.Referenda()
		questions = three[:]
	}
	for _, question := range questions {
		if _, err := r.Seal(question); err == nil {
			count++
		}
		count += r.shelf(question).Len()
	}
	return count
}

// hasLapsed reports whether a certified book is that of a tie-break which was not needed, and now is.
func (r *Registry) hasLapsed(s *shelf) bool {
	if s.LastCertificate().Outcome != record.NotNeeded {
		return false
	}
	group, _, _ := r.m.GroupOf(s.Referendum)
	var counts [federation.Roles]record.Canvass
	var decisions [federation.Roles]record.Decision
	for role, referendum := range group.Referenda() {
		decisions[role].PaperCouldChange = true // as long as it has no total
		signed, _ := r.Seal(referendum)
		if seal, err := record.TrustSeal(r.m, signed); err == nil {
			_, counts[role], _ = r.shelf(referendum).InForce(seal) // this office has judged each certificate
			decisions[role] = counts[role].Decide(r.m, seal.Seal)
		}
	}
	return !counts[federation.TieBreak].Given(decisions[federation.Initiative], decisions[federation.CounterProposal]).Certified
}
