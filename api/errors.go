package api

import (
	"errors"
	"fmt"
	"strings"
)

// The reasons why a replica does not give what was asked for. A client returns
// the very reason that the replica gave.
var (
	// ErrNotReady means that the replica cannot answer for its office yet,
	// because it is catching up or has no leader. Another replica may.
	ErrNotReady = errors.New("the replica is not ready")
	// ErrNotSealed means that the office has not sealed the referendum yet.
	ErrNotSealed = errors.New("not sealed yet")
	// ErrNotFound means that the office holds no such thing.
	ErrNotFound = errors.New("not found")
	// ErrBusy means that the replica is at one of its limits.
	ErrBusy = errors.New("the replica is busy")
	// ErrRefused means that the request itself is at fault.
	ErrRefused = errors.New("refused")
	// ErrOtherVote means that the replica runs under another manifest than the
	// client's, as it does once the same servers hold the next vote.
	ErrOtherVote = errors.New("the server runs another vote")
	// ErrUnreachable means that no answer came, or only part of one.
	ErrUnreachable = errors.New("unreachable")
)

// ErrInvalid means that an office did sign a seal, and that it breaks a rule.
var ErrInvalid = errors.New("the office signed what cannot be")

// MaxErrorText is the most bytes of a replica's words that a client keeps.
const MaxErrorText = 400

const statusInternalError = 500

// statuses gives each reason its HTTP status.
var statuses = []struct {
	reason error
	status int
}{
	{ErrRefused, 400},
	{ErrNotFound, 404},
	{ErrNotSealed, 409},
	{ErrOtherVote, 412},
	{ErrBusy, 429},
	{ErrNotReady, 503},
}

// Absent reports whether err says that data could not be had. Any other error
// from a Reader says that data was had, and is wrong.
func Absent(err error) bool {
	return errors.Is(err, ErrUnreachable) || StatusOf(err) != statusInternalError
}

// Passing reports whether the same request may soon succeed.
func Passing(err error) bool {
	return errors.Is(err, ErrUnreachable) || errors.Is(err, ErrNotReady) || errors.Is(err, ErrBusy)
}

// StatusOf returns the HTTP status with which a replica gives an error.
func StatusOf(err error) int {
	for _, s := range statuses {
		if errors.Is(err, s.reason) {
			return s.status
		}
	}
	return statusInternalError
}

// ErrorOf undoes StatusOf. The server's words are quoted, because they may end
// up on a terminal.
func ErrorOf(status int, words string) error {
	words = strings.TrimSpace(words)
	for _, s := range statuses {
		switch {
		case s.status != status:
		case words == "" || words == s.reason.Error():
			return s.reason
		default:
			return fmt.Errorf("%w: %q", s.reason, strings.TrimPrefix(words, s.reason.Error()+": "))
		}
	}
	return fmt.Errorf("%w: HTTP status %d: %q", ErrUnreachable, status, words)
}
