package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"referendum/federation/federationtest"
	"referendum/internal/base/must"
)

func TestAClerksFolderNeedsNoPollBook(t *testing.T) {
	t.Chdir(t.TempDir())
	m := federationtest.New(federationtest.Flat(30)).Manifest
	must.Do(os.WriteFile("manifest", m.Encode(), 0o600))
	must.Do(os.WriteFile("deskbook.csv", fmt.Appendf(nil, "id,name,key\n1,Anna Rossi,%064x\n", 1), 0o600))
	command := must.Get(newParser(t.Context()).Parse([]string{"reinstate", "1", "--office", m.Offices[0].ID, "--key", "chair.key", "--timeout", "1ns"}))
	if err := command.Run(); err == nil || !strings.Contains(err.Error(), "no majority of") {
		t.Errorf("it does not get as far as the office, which is not there: %v", err)
	}
}
