// Package succession is what officials do to replace one of them in mid-vote: sign for it, make
// it known, and give the successor the proof that goes with each of their signatures.
package succession

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/durable"
	"referendum/internal/base/fan"
	"referendum/internal/officials/clerk"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

const (
	draftLabel = "referendum succession v1"
	// lookWait is how long offices have to say whether an official has been replaced. They may well be off.
	lookWait = 10 * time.Second
)

// A Change is the replacement of one key by another.
type Change struct{ Old, New sig.PublicKey }

// IsIn reports whether a board has had the change.
func (c Change) IsIn(b *federation.Board) bool {
	return slices.ContainsFunc(b.Successions, func(s federation.Succession) bool { return s.Old == c.Old && s.New == c.New })
}

// Sign adds signatures to the change, and returns the board that it leads to, or nil if more must sign. If file is not
// empty, it carries the signatures from one signer to the next. Each states the change anew, so nobody signs it unread.
func (c Change) Sign(b *federation.Board, signers setup.Signers, file string) (*federation.Board, error) {
	s, err := b.Draft(c.Old, c.New)
	if err == nil && file != "" {
		s, err = takeSignatures(b, s, file)
	}
	if err != nil {
		return nil, err
	}
	for i := range signers.Keys {
		if err := b.Sign(&s, &signers.Keys[i], signers.Boards...); err != nil {
			return nil, fmt.Errorf("key %d of %d: %w", i+1, len(signers.Keys), err)
		}
	}
	switch {
	case b.Completes(s):
		return b.After(s)
	case file == "":
		return nil, fmt.Errorf("%s: give a --key for each, or --file to hand your signature on", b.Needs())
	}
	return nil, durable.Replace(file, durable.Public, fmt.Appendf(nil, "%s\n%s\n", draftLabel, base64.StdEncoding.EncodeToString(s.Encode())))
}

func takeSignatures(b *federation.Board, stated federation.Succession, file string) (federation.Succession, error) {
	text, err := setup.ReadText(file)
	if errors.Is(err, fs.ErrNotExist) {
		return stated, nil
	} else if err != nil {
		return stated, err
	}
	rest, labelled := strings.CutPrefix(strings.TrimSpace(text), draftLabel)
	encoded, err := base64.StdEncoding.DecodeString(rest)
	if !labelled || err != nil {
		return stated, fmt.Errorf("%s is not a file that `referendum replace-official` made", file)
	}
	signed, err := b.OpenDraft(encoded)
	switch {
	case err != nil:
		return stated, fmt.Errorf("%s is damaged, or was signed for another office or before another replacement: %w", file, err)
	case signed.Old != stated.Old || signed.New != stated.New:
		return stated, fmt.Errorf("%s names other keys than this command does", file)
	}
	return signed, nil
}

// Submit has an office log its next board.
func Submit(ctx context.Context, client *remote.Client, next *federation.Board, timeout time.Duration) (federation.LoggedBoard, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	board, err := client.Succeed(ctx, next)
	if err == nil && !board.Follows(next) {
		err = errors.New("its replicas do not show it yet")
	}
	if err != nil && !errors.Is(err, api.ErrRefused) {
		err = fmt.Errorf("it is not known whether the office has logged the replacement, so run this again: %w", err)
	}
	return board, err
}

// Announce hands a board to every office that goes by it, and gives each so long to confirm it.
func Announce(ctx context.Context, client *remote.Client, board federation.LoggedBoard, timeout time.Duration) []clerk.Delivery {
	return clerk.ToEach(ctx, board.Audience(), timeout, func(ctx context.Context, office int) error { return client.TellBoard(ctx, office, board) })
}

// LastKnown returns an office's board as that office has it, or else the latest that its keepers show in time. If all are off, that is the manifest's.
func LastKnown(ctx context.Context, m *federation.Manifest, office int) *federation.Board {
	if m.Version < federation.LodgingVersion {
		return m.FirstBoard(office)
	}
	client := remote.NewClient(m, remote.ClientConfig{Official: true})
	defer client.Close()
	return lastShown(ctx, client, office)
}

func lastShown(ctx context.Context, client *remote.Client, office int) *federation.Board {
	m := client.Manifest()
	latest := m.FirstBoard(office)
	ctx, cancel := context.WithTimeout(ctx, lookWait)
	defer cancel()
	asked := append(m.KeeperOffices(office), office)
	for a := range fan.Once(ctx, len(asked), func(ctx context.Context, i int) (map[int]federation.LoggedBoard, error) {
		return client.Boards(ctx, asked[i])
	}) {
		if shown, found := a.Value[office]; found && shown.Supersedes(latest) {
			latest = shown.Board
		}
		if a.Err == nil && asked[a.From] == office { // a keeper may not have heard
			break
		}
	}
	return latest
}

// CheckAmendment refuses a new amendment if one of its signers is known to have been replaced, at the server's office or its parent.
func CheckAmendment(ctx context.Context, m *federation.Manifest, a *federation.Amendment) error {
	for _, office := range []int{a.Server.Office, m.Offices[a.Server.Office].Parent} {
		if office < 0 || len(m.Offices[office].Officials) == 0 {
			continue
		}
		board := LastKnown(ctx, m, office)
		for _, key := range a.Signers(m) {
			// The answers have also taught the manifest whether the amendment was published before.
			if _, replaced := board.Successor(key); replaced && !m.Knows(a) {
				return fmt.Errorf("%w at %s, so nothing was signed. If that key had signed before you, ask for a new request", federation.ErrReplaced, m.Offices[office].ID)
			}
		}
	}
	return nil
}

// Remember records in a folder the replaced keys that an office knows of, so that no correction brings one back.
func Remember(ctx context.Context, client *remote.Client, office int, folder string) error {
	boards, err := client.Boards(ctx, office)
	if err != nil {
		return fmt.Errorf("%s could not be asked which officials were replaced: %w", client.Manifest().Offices[office].ID, err)
	}
	return setup.NoteReplaced(client.Manifest(), folder, slices.Collect(maps.Values(boards))...)
}

// OtherSeats returns the other offices for which the manifest names a key. Each must replace it by itself.
func OtherSeats(m *federation.Manifest, office int, key sig.PublicKey) (others []int) {
	for other := range m.Offices {
		if other != office && slices.Contains(m.Offices[other].Officials, key) {
			others = append(others, other)
		}
	}
	return others
}
