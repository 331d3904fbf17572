package main

import (
	"encoding/base64"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
)

func TestARefusedWithdrawalIsNotToBeRepeated(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const top = 2
	v := &vote{shell: newShell(t)}
	f := livetest.StartAmong(t, federationtest.Flat(60, 60), federation.DraftReferendum{ID: "rail"})
	v.write("manifest", string(f.Frozen))
	for seat, name := range []string{"chair", "clerk"} {
		seed := f.Officials[top][seat].Seed()
		v.write(name+".key", "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
	}
	f.CloseVote()
	v.await("the total", func() bool { return v.succeeds("referendum audit --patience 0s") })
	printed, status := v.try("referendum withdraw TOP --reason Misprint --key chair.key --key clerk.key")
	if status != 1 || !strings.Contains(printed, "have refused the withdrawal") || strings.Contains(printed, "run this again") {
		t.Errorf("status %d: %s", status, printed)
	}
}
