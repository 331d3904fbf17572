package api_test

import (
	"errors"
	"testing"

	"referendum/api"
	"referendum/federation"
)

func TestWhatTheFailuresOfReplicasSayOfTheirOffice(t *testing.T) {
	m := &federation.Manifest{Offices: []federation.Office{{ID: "A", Replicas: make([]federation.Replica, 3)}}}
	forged := errors.New("forged")
	for _, c := range []struct {
		name        string
		errs        []error
		want        error
		lasting, no bool
	}{
		{"nobody has failed", nil, nil, false, false},
		{"a majority has no seal", []error{api.ErrUnreachable, api.ErrNotSealed, api.ErrNotSealed}, api.ErrNotSealed, true, true},
		{"one that may be cut off has no seal", []error{api.ErrNotSealed, api.ErrUnreachable, api.ErrBusy}, api.ErrUnreachable, false, false},
		{"one that may be cut off lacks it", []error{api.ErrBusy, api.ErrNotFound}, api.ErrUnreachable, false, false},
		{"one has gone on to another vote", []error{api.ErrOtherVote, api.ErrNotSealed, api.ErrNotSealed}, api.ErrNotSealed, true, true},
		{"one lies", []error{api.ErrNotFound, forged, api.ErrUnreachable}, forged, true, false},
	} {
		failures := api.NewFailures(m, 0)
		for replica, err := range c.errs {
			failures.Add(replica, err)
		}
		if err := failures.Err(); !errors.Is(err, c.want) || failures.Lasting() != c.lasting || (failures.No() != nil) != c.no {
			t.Errorf("%s: got %v, lasting %t and a majority's no %t; want %v, %t and %t",
				c.name, err, failures.Lasting(), failures.No() != nil, c.want, c.lasting, c.no)
		}
	}
}
