package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/server/public/publictest"
	"referendum/record/recordtest"
)

// The parent cannot know that a town is still serving voters, so only the command can object.
func TestNoDeclarationIsSentBeforeItIsDue(t *testing.T) {
	spec := federationtest.Flat(30, 30)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Opens: time.Now().Add(-time.Hour), Closes: time.Now().Add(-time.Second)}}
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	town, top := n.Offices[0], n.Offices[f.Manifest.Top]
	town.Change(func() { town.Standing = []api.ReferendumStatus{{ID: "rail", Phase: api.Open}} })
	top.Change(func() { top.OnDeclare = func([]byte) error { return api.ErrRefused } })
	command := declareFailedCmd{errand: errand{Timeout: time.Minute}}
	err := command.submit(t.Context(), n.Client(), recordtest.Failed(f, 0, 0, "No word").Declaration)
	if !strings.Contains(fmt.Sprint(err), "has not failed") {
		t.Errorf("got %v", err)
	}
}
