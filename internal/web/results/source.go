package results

import (
	"context"
	"errors"
	"fmt"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/officials/monitor"
	"referendum/internal/server/transport"
	"referendum/record"
)

// A Source gives what offices have published, once it has checked the signatures.
type Source interface {
	monitor.Source
	Extensions(ctx context.Context, seal *record.Seal) ([]record.Extension, error)
}

// Live reads from the offices themselves.
func Live(client *remote.Client) Source { return remote.AtOnce{Client: client} }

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
