package canvass_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
	"referendum/internal/server/public/publictest"
	"referendum/record"
	rt "referendum/record/recordtest"
)

// olderVote serves one under a manifest of version 5, in which the first town has counted 30 to 20, and has left 50 voters unserved.
func olderVote(t *testing.T, spec federationtest.Spec, dropped, onPaper uint64) *publictest.Network {
	spec.Version = federation.LodgingVersion
	f := federationtest.New(spec)
	n := publictest.Start(t, f)
	towns := []record.Tally{{Counts: []uint64{30, 20, 0}, NotServed: 50}, {Counts: []uint64{0, 0, 0}, NotServed: dropped}, {Counts: []uint64{0, 0, 0}, Paper: onPaper}}
	fillings := map[int]record.Filling{}
	for office, o := range f.Manifest.Offices {
		if o.Municipal() {
			fillings[office] = rt.SealedTally(f, 0, office, towns[len(fillings)])
		}
	}
	n.RollUp(0, func(office int) record.Filling { return fillings[office] })
	return n
}

func TestCertifyReadsTheSealsThatTellWhatWasDropped(t *testing.T) {
	t.Parallel()
	n := olderVote(t, federationtest.Tree(100, 1, 1, 3), 4, 0)
	for _, step := range []struct{ stopped, want string }{{"O-0", "carried 4"}, {"O-0-0", "could not all be read"}} {
		n.StopOffice(n.Office(step.stopped))
		c, err := canvass.DraftCertificate(t.Context(), n.Client(), 0, "", 2*time.Second)
		got := fmt.Sprint(err)
		if err == nil {
			got = fmt.Sprint(c.Outcome, " ", c.Dropped)
		}
		if !strings.Contains(got, step.want) {
			t.Errorf("with %s stopped it gives %q, want %q", step.stopped, got, step.want)
		}
	}
}

// Release 0.10.0 has certified a lead of 10. Its 8 dropped ballots can undo that only together with its 3 unopened ones.
func TestAnOlderCertificateDoesNotHoldIfDroppedAndUnopenedBallotsCouldTurnIt(t *testing.T) {
	t.Parallel()
	n := olderVote(t, federationtest.Flat(100, 100, 100), 8, 3)
	m := n.Manifest
	n.File(rt.Returned(n.Federation, rt.Uncounted(n.Federation, "M2", 3, "")))
	top := n.Offices[m.Top].Referenda[0]
	root := top.Book.Tree(1).Root()
	text := fmt.Sprintf("referendum certificate v2\nmanifest %x\nreferendum %s\noffice TOP\nseal %x\nfilings 1\nroot %x\n"+
		"unopened 3\nblank 0\ninvalid 0\ncontested 0\ncounts 30 20 0\noutcome carried\n", m.Hash[:], m.Referenda[0].ID, top.Seal.Hash[:], root[:])
	old := rt.Certified(n.Federation, must.Get(record.TrustFiling(m, []byte(text))).Certificate)
	must.Do(top.Book.Judge(old, top.Seal, nil))
	n.File(old)
	if _, err := canvass.DraftCertificate(t.Context(), n.Client(), 0, "", time.Minute); !strings.Contains(fmt.Sprint(err), "those of M2 must be counted") {
		t.Errorf("certifying again gives %v", err)
	}
}
