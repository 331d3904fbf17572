package clerk

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/timing"
	"referendum/merkle"
	"referendum/record"
	"referendum/sig"
)

// registrationsAtOnce bounds the load that a long list puts on an office that is taking votes.
const registrationsAtOnce = 8

// If the first registration takes longer than quickRegistration, the others would only share a thin line, and go one at a time.
const quickRegistration = 2 * time.Second

// A Tray is one reading of a pile of cards at a desk.
type Tray struct {
	Client  *remote.Client
	Office  int
	Key     sig.PrivateKey // the desk's
	Lanes   federation.Lanes
	Timeout time.Duration // for each registration
	Books   []string      // in which its cards were looked up

	pile     merkle.Hash // the id of the cards that are being read; see piles.go
	doubts   doubts
	accepted map[ballot]bool // in this reading
	booksFit bool            // the office knows a resident of each
	waivers  map[sig.PublicKey]sig.Signature
}

// A ballot is one credential's paper ballot in one referendum.
type ballot struct {
	credential sig.PublicKey
	referendum string
}

// A Scan is one card as it was read, and what became of it.
type Scan struct {
	Text string // what was read
	Line int    // of a list of cards
	Row  Row    // zero if no poll book has that card
	ByID bool   // the row was named by its id, so it stands for the resident's latest letter
	// spares has the rows of which that letter may be one.
	spares map[sig.PublicKey]Row

	Card api.Card
	Err  error // if set, nothing is known of the card
}

// Register fills in what becomes of some scans. Of two with one credential, only the first can be accepted.
func (t *Tray) Register(ctx context.Context, scans []Scan) {
	credentials := make([]sig.PublicKey, len(scans))
	for i := range scans {
		if scans[i].Err = t.unlock(scans[i].Row); scans[i].Err == nil {
			credentials[i] = scans[i].Row.Key
		}
	}
	for i, answer := range t.ask(ctx, credentials) {
		scans[i].Card, scans[i].Err = answer.card, cmp.Or(scans[i].Err, answer.err)
	}
	t.followReplacements(ctx, scans)
	checkBooks := sync.OnceValue(func() error { return t.checkBooks(ctx) })
	for i := range scans {
		if s := &scans[i]; s.Row.ID == "" && plainCard(s.Text) != "" {
			s.Err = checkBooks()
		}
	}
}

// checkBooks comes before a card is refused for being in none of them.
func (t *Tray) checkBooks(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	for i := 0; i < len(t.Books) && !t.booksFit; i++ {
		for first, err := range PollBookRows(t.Books[i]) {
			if err == nil && first.Name == "" {
				continue // a spare need not be anybody's
			}
			if err == nil {
				_, err = t.Client.Participation(ctx, t.Office, first.Key)
			}
			if errors.Is(err, api.ErrNotFound) {
				return fmt.Errorf("%s is the book of another office or vote", t.Books[i])
			} else if err != nil {
				return err
			}
			break
		}
	}
	t.booksFit = true
	return nil
}

func replaced(fate api.CardFate) bool { return fate.Cause == record.Lost }

// followReplacements registers the later letters of each resident who was named by id, and has lost the first.
// It takes them in turn, since one that has been replaced since may have been accepted for some questions.
func (t *Tray) followReplacements(ctx context.Context, scans []Scan) {
	later, most := make([][]sig.PublicKey, len(scans)), 0
	for i := range scans {
		if s := &scans[i]; s.ByID && slices.ContainsFunc(slices.Collect(maps.Values(s.Card)), replaced) {
			later[i], s.Err = t.replacements(ctx, s.Row.Key)
			most = max(most, len(later[i]))
		}
	}
	for turn := range most {
		next := make([]sig.PublicKey, len(scans))
		for i := range scans {
			if s := &scans[i]; turn < len(later[i]) && s.Err == nil {
				if s.Err = t.unlock(s.spares[later[i][turn]]); s.Err == nil {
					next[i] = later[i][turn]
				}
			}
		}
		for i, answer := range t.ask(ctx, next) {
			scans[i].Err = cmp.Or(scans[i].Err, answer.err)
			for id, fate := range answer.card {
				if replaced(scans[i].Card[id]) {
					scans[i].Card[id] = fate
				}
			}
		}
	}
}

func (t *Tray) replacements(ctx context.Context, first sig.PublicKey) (letters []sig.PublicKey, _ error) {
	ctx, cancel := context.WithTimeout(ctx, t.Timeout)
	defer cancel()
	standing, err := Look(ctx, t.Client, t.Office, first)
	for _, order := range standing.Cancellations {
		if spare, issues := order.Issues(); issues {
			letters = append(letters, spare)
		}
	}
	return letters, err
}

type answer struct {
	card api.Card
	err  error
}

// ask returns an answer for each credential, which is empty for a zero one.
func (t *Tray) ask(ctx context.Context, credentials []sig.PublicKey) []answer {
	cards := slices.DeleteFunc(slices.Clone(credentials), func(c sig.PublicKey) bool { return c == sig.PublicKey{} })
	slices.SortFunc(cards, func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) })
	var mu sync.Mutex
	var senders errgroup.Group
	senders.SetLimit(1)
	began := time.Now()
	widen := sync.OnceFunc(func() {
		if _ = senders.Wait(); time.Since(began) < quickRegistration {
			senders.SetLimit(registrationsAtOnce)
		}
	})
	byCard := map[sig.PublicKey]answer{}
	for _, some := range t.byPile(slices.Compact(cards)) {
		senders.Go(func() error {
			fates, err := t.send(ctx, some)
			mu.Lock()
			defer mu.Unlock()
			for i, card := range some {
				if byCard[card] = (answer{err: err}); err == nil {
					byCard[card] = answer{card: fates[i]}
				}
			}
			return nil
		})
		widen()
	}
	_ = senders.Wait() // each error is kept with its cards
	answers := make([]answer, len(credentials))
	for i, credential := range credentials {
		answers[i] = answer{t.acceptOnce(credential, byCard[credential].card), byCard[credential].err}
	}
	return answers
}

func (t *Tray) send(ctx context.Context, cards []sig.PublicKey) ([]api.Card, error) {
	m := t.Client.Manifest()
	order, err := record.NewRegistration(m, t.Office, record.Registration{
		Desk: t.Key.Public(), Lanes: t.Lanes, Tray: t.pileOf(cards[0]), Nonce: sig.Random(rand.Reader), Cards: cards,
	})
	if err == nil {
		err = order.Sign(m, &t.Key)
	}
	if err != nil {
		return nil, err
	}
	order.Waivers = t.waiversOf(cards)
	size := len(cards)*len(sig.PublicKey{}) + len(order.Waivers)*len(sig.Signature{})
	onTheLine := 2 * len(m.Offices[t.Office].Replicas) * size // each replica is asked at least twice
	ctx, cancel := context.WithTimeout(ctx, t.Timeout+time.Duration(onTheLine)*time.Second/timing.ThinnestLine)
	defer cancel()
	return t.Client.Register(ctx, order)
}

// acceptOnce catches a second card within one reading, which in a list the office would take for the first one read again.
func (t *Tray) acceptOnce(credential sig.PublicKey, said api.Card) api.Card {
	if t.accepted == nil {
		t.accepted = map[ballot]bool{}
	}
	card := maps.Clone(said)
	for id, fate := range said {
		switch b := (ballot{credential, id}); {
		case t.accepted[b]:
			card[id] = api.CardFate{Outcome: api.SecondCard}
		case counts(fate):
			t.accepted[b] = true
		}
	}
	return card
}

func counts(fate api.CardFate) bool {
	return fate.Outcome == api.Registered || fate.Outcome == api.Repeated
}
