package results

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/majority"
	"referendum/internal/officials/monitor"
	"referendum/internal/timing"
	"referendum/internal/transport"
	"referendum/record"
	"referendum/sig"
)

// A Source gives what offices have published, once it has checked the signatures.
type Source interface {
	monitor.Source
	Extensions(ctx context.Context, seal *record.Seal) ([]record.Extension, error)
	// Book is like that of a remote.Client.
	Book(ctx context.Context, office, referendum int, earlier *record.Book) (*record.Book, error)
	// Notices returns those of a municipal office by referendum, as far as they can be had.
	Notices(ctx context.Context, office int) map[int]Notices
}

// Live reads from the offices themselves.
func Live(client *remote.Client) Source { return live{remote.AtOnce{Client: client}} }

type live struct{ remote.AtOnce }

// Notices goes by the replicas' statuses, since one of those covers all of an office's
// referenda. It takes a count only from a majority, so that no replica can make one up.
func (l live) Notices(ctx context.Context, office int) map[int]Notices {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m, agreed := l.Manifest(), map[int]Notices{}
	statuses := make([]func() (api.Status, error), len(m.Offices[office].Replicas))
	for replica := range statuses {
		statuses[replica] = sync.OnceValues(func() (api.Status, error) {
			return l.Status(ctx, federation.ReplicaID{Office: office, Replica: replica})
		})
	}
	for _, referendum := range m.Offices[office].Questions() {
		same, unknown := majority.Once(ctx, m, office, func(_ context.Context, id federation.ReplicaID) (Notices, error) {
			status, err := statuses[id.Replica]()
			r := status.Referendum(m.Referenda[referendum].ID)
			if r == nil || r.KeptOut == nil || r.KeptOut.Notices < 0 {
				return Notices{}, cmp.Or(err, api.ErrNotReady)
			}
			said := Notices{Count: min(uint64(r.KeptOut.Notices), m.Electorate(office, referendum)), Marked: r.KeptOut.Marked, Late: Late{Known: true}}
			if r.Desk != nil {
				said.Late.Amended = r.Desk.Late
			}
			paperCloses := m.Referenda[referendum].PaperCloses
			if r.PaperCloses.After(paperCloses) {
				paperCloses = r.PaperCloses.UTC()
				said.Late.Extension = record.Extension{Referendum: referendum, Closes: paperCloses, Paper: true}
			}
			// A final count is never asked for again, so this machine's clock must agree with the replica's.
			settled := slices.MinFunc([]time.Time{status.Clock, time.Now()}, time.Time.Compare).Add(-timing.NoticePatience)
			said.Final = settled.After(r.KeptOut.Until) && settled.After(paperCloses)
			return said, nil
		}).Agreed(func(a, b Notices) bool { return a.Count == b.Count && a.Marked == b.Marked && a.Late == b.Late })
		if unknown != nil {
			continue
		}
		said := same[max(0, slices.IndexFunc(same, func(n Notices) bool { return !n.Final }))] // it is final only if all say so
		if e := &said.Late.Extension; e.Paper {
			e.Reason = l.paperReason(ctx, office, *e)
		}
		agreed[referendum] = said
	}
	return agreed
}

// Archived reads from an archive, and asks no server.
func Archived(archive *audit.Archive) Source { return archived{archive} }

type archived struct{ *audit.Archive }

var errNotArchived = errors.New("not in the archive")

func (a archived) Seal(ctx context.Context, office, referendum int) (seal *record.SignedSeal, err error) {
	err = a.read(ctx, office, func(r api.Reader) (err error) {
		seal, err = r.Seal(referendum)
		return err
	})
	return seal, err
}

func (a archived) Fillings(ctx context.Context, office, referendum int) (fillings []record.Filling, err error) {
	err = a.read(ctx, office, func(r api.Reader) (err error) {
		seal, err := r.Seal(referendum) // an archive has slots only under a seal
		if err == nil {
			fillings, err = r.SealedFillings(seal.Seal)
		}
		return err
	})
	return fillings, err
}

func (a archived) Extensions(ctx context.Context, seal *record.Seal) (extensions []record.Extension, err error) {
	err = a.read(ctx, seal.Office, func(r api.Reader) (err error) {
		extensions, err = r.Extensions(seal)
		return err
	})
	return extensions, err
}

// Notices checks that voters of the roll signed them, and leaves the rest to an audit. An archive does not say when it was made, so none is final.
func (a archived) Notices(ctx context.Context, office int) map[int]Notices {
	m, found := a.Manifest(), map[int]Notices{}
	var roll *federation.Roll
	onRoll := func(credential sig.PublicKey) bool {
		_, found := roll.Index(credential)
		return found
	}
	for _, referendum := range m.Offices[office].Questions() {
		_ = a.Read(ctx, office, func(r api.Reader) error { // the result says that the office could not be asked
			notices, err := r.KeptOut(referendum)
			if err == nil && len(notices) > 0 && roll == nil {
				roll, err = r.Roll()
			}
			if err == nil {
				found[referendum] = Notices{Count: uint64(len(record.ValidKeptOut(m, office, referendum, notices, onRoll))), Marked: isMarked(r, referendum), Late: archivedLate(r, referendum)}
			}
			return err
		})
	}
	return found
}

// isMarked reports false for a seal that cannot be read, which only lets its notices weigh more.
func isMarked(r api.Reader, referendum int) bool {
	seal, err := r.Seal(referendum)
	return err == nil && seal.IsMarked()
}

func (archived) Status(context.Context, federation.ReplicaID) (api.Status, error) {
	return api.Status{}, errNotArchived
}

func (a archived) read(ctx context.Context, office int, read func(api.Reader) error) error {
	err := a.Read(ctx, office, read)
	if api.Absent(err) {
		return fmt.Errorf("%w: %w", errNotArchived, err)
	}
	return err
}

// A Cause says why an office's state is Unknown.
type Cause string

// The causes.
const (
	NoReply     Cause = "no_reply"
	OtherVote   Cause = "other_vote" // its servers run under another manifest
	OtherKeys   Cause = "other_keys" // the servers at its addresses are not the manifest's
	Invalid     Cause = "invalid"    // what came failed its checks
	NotArchived Cause = "not_archived"
)

func causeOf(err error) Cause {
	switch {
	case errors.Is(err, errNotArchived):
		return NotArchived
	case errors.Is(err, api.ErrOtherVote):
		return OtherVote
	case errors.Is(err, transport.ErrWrongKey):
		return OtherKeys
	case api.Absent(err):
		return NoReply
	}
	return Invalid
}
