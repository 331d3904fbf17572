package results

import (
	"context"
	"errors"
	"fmt"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/server/transport"
	"referendum/record"
)

// A Source gives what offices have published, once it has checked the signatures.
type Source interface {
	Manifest() *federation.Manifest
	Seal(ctx context.Context, office, referendum int) (*record.SignedSeal, error)
	Fillings(ctx context.Context, office, referendum int) ([]record.Filling, error)
	// OfficeStatus is one replica's unsigned word.
	OfficeStatus(ctx context.Context, office int) (api.Status, error)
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
		fillings, err = r.Fillings(referendum)
		return err
	})
	return fillings, err
}

func (archived) OfficeStatus(context.Context, int) (api.Status, error) {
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

// Words returns the cause as it is shown in place of an office's count.
func (c Cause) Words() string {
	return map[Cause]string{
		NoReply: "Cannot be reached", OtherVote: "Its servers now run another vote", OtherKeys: "Its servers now have other keys",
		Invalid: "Its count fails the checks", NotArchived: "Not in this archive",
	}[c]
}
