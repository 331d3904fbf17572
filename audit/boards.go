package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/federation"
	"referendum/merkle"
	"referendum/record"
)

// A document proves by itself that its signers have held their seats. This file makes sure that their office has logged those
// successions and no rival, and that a keeper stamped in time whatever a replaced key has signed. Under a manifest of
// version 5, or without keepers, there are no stamps, and the time is the word of the office that took the document.
//
// What passes is still listed for the officials to read. A thief may have used the key before it was
// replaced, and a keeper that has not heard of the replacement stamps a late signature too.

// successions is what an audit has seen of replaced officials. It is changed only within update.
type successions struct {
	logged     map[int]*federation.Board      // by office
	byReplaced map[int]map[merkle.Hash]string // by the signers' office: the texts of the documents that a replaced key has signed
}

// Boards is like that of a remote.Client. An archive has no file for an office that goes by none.
func (a *Archive) Boards(ctx context.Context, office int) (map[int]federation.LoggedBoard, error) {
	boards := map[int]federation.LoggedBoard{}
	err := a.Read(ctx, office, func(r api.Reader) error {
		list, err := r.Boards()
		for _, board := range list {
			boards[board.Office] = board
		}
		return err
	})
	if errors.Is(err, errNoFile) {
		return nil, nil
	}
	return boards, err
}

// Board returns the latest of an office that it or one above it shows.
func (a *Archive) Board(ctx context.Context, office int) (*federation.Board, error) {
	latest := a.manifest.FirstBoard(office)
	for _, asked := range append(a.manifest.Ancestors(office), office) {
		boards, err := a.Boards(ctx, asked)
		if err != nil {
			return nil, err
		}
		if shown, found := boards[office]; found && shown.Supersedes(latest) {
			latest = shown.Board
		}
	}
	return latest, nil
}

// readBoards asks every office, so that it also learns of the officials of one that has failed.
func (w *walker) readBoards(ctx context.Context, offices []int) {
	w.successions = successions{map[int]*federation.Board{}, map[int]map[merkle.Hash]string{}}
	if w.manifest.Version < federation.LodgingVersion {
		return
	}
	var readers errgroup.Group
	readers.SetLimit(sealReaders)
	for _, office := range offices {
		if err := w.seals[place{office, w.referendaOf(office)[0]}].err; errors.Is(err, api.ErrUnreachable) && !errors.Is(err, errNoFile) {
			continue
		}
		readers.Go(func() error {
			w.readBoardsOf(ctx, office)
			return nil
		})
	}
	_ = readers.Wait() // each error is a finding
}

func (w *walker) readBoardsOf(ctx context.Context, office int) {
	get := func(r api.Reader) ([]federation.LoggedBoard, error) {
		boards, err := r.Boards()
		if err == nil && len(boards) == 0 {
			return nil, api.ErrNotFound // so that an archive keeps no empty list
		}
		return boards, err
	}
	// Every copy is noted. An honest one has each board above and beneath its office, so no liar outgrows it with those of strangers.
	noteAndMeasure := func(boards []federation.LoggedBoard) (size int) {
		for _, board := range boards {
			if isRival := w.noteBoard(board.Board); isRival {
				w.fail(place{board.Office, noReferendum}, invalid("signed two rival replacements of its officials"))
			}
			if w.manifest.Covers(board.Office, office) || w.manifest.Covers(office, board.Office) {
				size += len(board.Successions)
			}
		}
		return size
	}
	if _, err := readLatest(ctx, w, place{office, noReferendum}, get, noteAndMeasure); err != nil && !api.Absent(err) {
		w.fail(place{office, noReferendum}, err)
	}
}

func (w *walker) noteBoard(board *federation.Board) (isRival bool) {
	w.update(func(*Report) {
		known := w.loggedBoard(board.Office)
		if board.Supersedes(known) {
			w.logged[board.Office] = board
		}
		isRival = !board.Follows(known) && !known.Follows(board)
	})
	return isRival
}

func (w *walker) loggedBoard(office int) *federation.Board {
	if board := w.logged[office]; board != nil {
		return board
	}
	return w.manifest.FirstBoard(office)
}

// checkSigners takes a document with true signatures that an office has taken.
func (w *walker) checkSigners(at place, d *record.Document) {
	logged, id := w.loggedBoard(d.Signers), w.manifest.Offices[d.Signers].ID
	switch err := d.CheckSeated(w.manifest, logged); {
	case err == nil:
	case errors.Is(err, federation.ErrUnheardOf):
		w.fail(at, fmt.Errorf("%w: it has taken the signature of a new official of %s, and no office shows that replacement", api.ErrUnreachable, id))
	case !logged.Follows(d.Board(w.manifest)):
		w.fail(at, invalid("has taken the signature of an official whom %s has never seated", id))
	default:
		if err := d.CheckSignedInTime(w.manifest, at.office, logged); err != nil && d.NeedsStamp(w.manifest, at.office) {
			w.fail(at, invalid("has taken the signature of a replaced official of %s, and %v", id, err))
			return
		}
		w.update(func(*Report) {
			if w.byReplaced[d.Signers] == nil {
				w.byReplaced[d.Signers] = map[merkle.Hash]string{}
			}
			w.byReplaced[d.Signers][d.Hash()] = string(d.Encode())
		})
	}
}

// reportSuccessions comes after the last document.
func (w *walker) reportSuccessions() {
	r := &w.report
	for _, office := range slices.Sorted(maps.Keys(w.logged)) {
		id := w.manifest.Offices[office].ID
		for i, s := range w.logged[office].Successions {
			r.Notes = append(r.Notes, fmt.Sprintf("office %s: replacement %d gave the seat of official %d to the key %x", id, i+1, s.Seat, s.New[:]))
		}
		if signed := len(w.byReplaced[office]); signed > 0 {
			r.Notes = append(r.Notes, fmt.Sprintf("office %s: replaced keys had signed %d of the documents that count. That they did so before they were replaced "+
				"is the word of the offices that took those, or of a keeper that stamped them, so have the officials read them: the JSON has their texts", id, signed))
			r.ByReplaced = append(r.ByReplaced, slices.Sorted(maps.Values(w.byReplaced[office]))...)
		}
	}
}
