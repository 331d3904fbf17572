package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
	"referendum/voter/native"
)

// checkCodeIn returns the check code that the vote command has printed.
func checkCodeIn(said string) string {
	return regexp.MustCompile(`Your check code is (\S+)`).FindStringSubmatch(said)[1]
}

func TestASecondDeviceShowsWhatTheFirstHasCast(t *testing.T) {
	long.Only(t)
	const yes, no = 0, 1
	f := livetest.StartLodging(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}, federation.DraftReferendum{ID: "park", Question: "Park?"})
	dir := t.TempDir()
	exits, vote := commandsOf(t, f, dir)
	check := func(status int, who federation.Credential, code, want string, args ...string) {
		t.Helper()
		said := printedBy(t, func() { exits(status, "check-choice", append(args, "--code", who.Code(), "--check-code", code)...) })
		if !strings.Contains(said, want) || strings.Contains(said, "ALARM") != strings.Contains(want, "ALARM") {
			t.Errorf("it should say %q, and says:\n%s", want, said)
		}
	}
	lodge := func(status int, who federation.Credential, wallet string, choices ...string) (code string) {
		return checkCodeIn(printedBy(t, func() { vote(status, who, wallet, append(choices, "--lodge")...) }))
	}
	codeOf := func(r *record.Receipt) string {
		code, _ := r.CheckCode()
		return code.Text()
	}

	ann := f.Resident()
	annsCode := lodge(exitHeld, ann, "ann", "rail=no", "--no-answer", "park")
	check(0, ann, annsCode, "rail=no: lodged, and held\npark (no answer): lodged, and held\n")
	f.Bustle()
	check(0, ann, annsCode, "rail=no: lodged, and saved\n")
	if said := printedBy(t, func() { vote(0, ann, "ann") }); !strings.HasPrefix(said, "rail: saved") || strings.Contains(said, "check code") {
		t.Errorf("a later visit should fetch the receipts, and show no choice or code:\n%s", said)
	}

	// Bob votes on two visits, and each has a code.
	bob := f.Resident()
	first := lodge(0, bob, "bob", "rail=yes")
	both := first + "," + lodge(0, bob, "bob", "park=no")
	check(0, bob, both, "rail=yes: lodged, and saved\npark=no: lodged, and saved\n")
	check(exitNo, bob, first, "park: ALARM")

	// Each of these voters chose no on both questions, and has a device that cheats.
	flipped, clashed, idle := f.Resident(), f.Resident(), f.Resident()
	flippedCode := codeOf(f.LodgeAs(flipped, yes, nil))
	check(0, flipped, flippedCode, "rail=yes: lodged, and saved\npark: not voted")
	check(exitNo, flipped, annsCode, "rail: ALARM")
	check(exitNo, clashed, codeOf(f.LodgeAs(clashed, no, f.SecretOf(ann))), "rail: ALARM")
	check(exitNo, idle, annsCode, "rail: not voted")
	check(exitFailure, ann, annsCode[1:], "")

	shuffled := shuffleAlike(t, f)
	carl, carlsCode := shuffled[0].who, codeOf(shuffled[0].receipt)
	if shuffled[0].receipt.Lodged != nil {
		t.Fatal("the batch has lodged")
	}
	check(0, carl, carlsCode, "rail=no: saved\n")
	check(exitNo, carl, annsCode, "rail: ALARM")
	testWhatAReplicaSeesAndCanDo(t, f.Manifest, shuffled[0])

	f.CloseVote()
	awaitTotals(t, f.Manifest)
	for who, code := range map[federation.Credential]string{ann: annsCode, carl: carlsCode} {
		file := filepath.Join(t.TempDir(), "receipts")
		check(0, who, code, "rail=no: ", "--receipts", file)
		for _, receipt := range must.Get(voter.OpenReceipts(f.Manifest, must.Get(os.ReadFile(file)))) {
			if _, err := receipt.Choice(f.Manifest); !errors.Is(err, record.ErrNoSecret) {
				t.Errorf("the second device keeps a choice: %v", err)
			}
		}
		exits(0, "verify", file)
	}
	exits(0, "verify", filepath.Join(dir, "ann.receipts"))
	client := remote.NewClient(f.Manifest, remote.ClientConfig{})
	defer client.Close()
	if park := must.Get(client.WaitSeal(t.Context(), livetest.Home, 1)); park.NotServed != 0 {
		t.Errorf("the seal lists %d who only checked as voters who waited", park.NotServed)
	}

	f.Kill(federation.ReplicaID{Office: livetest.Home, Replica: 0})
	check(0, carl, carlsCode, "rail=no: saved\n")
	f.Kill(federation.ReplicaID{Office: livetest.Home, Replica: 1})
	check(exitNotKnown, idle, annsCode, "")
}

// A tap notes what a device sends, and has some replicas deny that the credential has voted.
type tap struct {
	voter.Transport
	denies func(replica int) bool

	mu   sync.Mutex
	sent [][]byte
}

type tappedConn struct {
	voter.Conn
	tap    *tap
	denies bool
}

func (p *tap) note(frame []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sent = append(p.sent, frame)
	return frame
}

func (p *tap) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	conn, err := p.Transport.Dial(ctx, to, p.note(first))
	return tappedConn{conn, p, p.denies(to.Replica)}, err
}

func (c tappedConn) Send(frame []byte) error { return c.Conn.Send(c.tap.note(frame)) }

func (c tappedConn) Receive() ([]byte, error) {
	frame, err := c.Conn.Receive()
	if kind, _ := protocol.Split(frame); c.denies && kind == protocol.KindReceipts {
		return protocol.CheckedFrame(0), nil
	}
	return frame, err
}

// A replica that hung up first would cut off a long answer on a thin line.
func expectTheDeviceToHangUp(t *testing.T, m *federation.Manifest, office int, enquiry, check []byte) {
	conn := must.Get(native.Transport{Manifest: m}.Dial(t.Context(), federation.ReplicaID{Office: office}, enquiry))
	must.Get(conn.Receive())
	must.Do(conn.Send(check))
	for kind := protocol.KindBriefing; kind != protocol.KindChecked; {
		kind, _ = protocol.Split(must.Get(conn.Receive()))
	}
	hangUp := time.AfterFunc(time.Second/2, func() { _ = conn.Close() })
	if _, err := conn.Receive(); hangUp.Stop() {
		t.Errorf("the replica has hung up right behind its answer: %v", err)
	}
}

func testWhatAReplicaSeesAndCanDo(t *testing.T, m *federation.Manifest, b ballotOf) {
	config := must.Get(voter.NewConfig(m, b.who))
	code, _ := b.receipt.CheckCode()
	enquiry, check := protocol.Enquiry{Credential: config.Key.Public(), WantsKeys: true}.Frame(), protocol.NewCheck(m, &config.Key)
	for liar := range m.Offices[config.Office].Replicas {
		p := &tap{Transport: native.Transport{Manifest: m}, denies: func(replica int) bool { return replica == liar }}
		if found := must.Get(voter.Check(t.Context(), config, p, code)); found[0].Verdict != voter.Shown {
			t.Errorf("replica %d has hidden the ballot: %+v", liar, found[0])
		}
		p.mu.Lock()
		for _, frame := range p.sent {
			if !bytes.Equal(frame, enquiry) && !bytes.Equal(frame, check.Frame()) {
				t.Errorf("a check has sent %x, which does not follow from the credential alone", frame)
			}
		}
		p.mu.Unlock()
	}

	expectTheDeviceToHangUp(t, m, config.Office, enquiry, check.Frame())

	conn := must.Get(native.Transport{Manifest: m}.Dial(t.Context(), federation.ReplicaID{Office: config.Office}, enquiry))
	defer conn.Close()
	must.Get(conn.Receive())
	check.Signature[0]++
	must.Do(conn.Send(check.Frame()))
	if frame, err := conn.Receive(); err == nil {
		t.Errorf("a check without the credential's signature is answered with %x", frame)
	}
}
