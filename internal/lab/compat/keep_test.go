package compat

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/internal/officials/residents"
	"referendum/internal/officials/setup"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
	"referendum/voter/native"
)

var release = flag.String("release", "", "make testdata/VERSION with today's code")

const plan = `version = 4
name = "Lanvale Federation"
time_zone = "Europe/Zurich"

[mixing]
batch = 25
floor = 20
patience = "1m"
last_call = "1m"

[[referendum]]
id = "rail"
question = "Shall the coastal railway be built?"
district = "LV"
options = ["yes", "no", "blank"]
opens = 2031-03-02T08:00:00+01:00
closes = 2031-03-02T12:00:00+01:00

[[referendum]]
id = "park"
question = "Shall the old quarry become a park?"
district = "LV"
options = ["yes", "no", "blank"]
opens = 2031-03-02T08:00:00+01:00
closes = 2031-03-02T20:00:00+01:00
rule = "quorum"
quorum_percent = 25
`

// TestKeep makes a set with today's code and tests it. With -release, a set that passes is kept.
func TestKeep(t *testing.T) {
	t.Parallel()
	kept := filepath.Join("testdata", *release)
	if _, err := os.Stat(kept); err == nil && *release != "" {
		t.Fatalf("%s exists, and a set is never changed", kept)
	}
	v := setUp(t, t.TempDir())
	v.start(v.m.Referenda[rail].Closes.Add(-time.Hour))
	v.leaveOutIsle()
	v.fillPools()
	receipts := v.castBallots()
	v.closeAndSeal(rail)
	v.signIsleFailed(park, v.path("isle.declaration"), "chair")
	v.write("finished.receipts", voter.EncodeReceipts(v.m, receipts))
	v.write("rail.proof", must.Get(voter.Verify(v.ctx, v.m, receipts[rail].Receipt, v.transport(), nil)).Proof.Encode())
	must.Get(audit.Download(v.ctx, v.client, v.path("archive"), audit.Options{Referenda: []int{rail}}))
	v.stop()
	if checkSet(t, v.dir); !t.Failed() && *release != "" {
		must.Do(os.CopyFS(kept, os.DirFS(v.dir)))
	}
}

func (v *vote) write(name string, content []byte) {
	must.Do(os.WriteFile(v.path(name), content, 0o600))
}

// setUp does what the officials' guide does.
func setUp(t *testing.T, dir string) *vote {
	v := &vote{t: t, dir: dir}
	for _, name := range []string{"organiser", "chair", "clerk"} {
		_, _, err := setup.CreateKey(v.path(name))
		must.Do(err)
	}
	must.Do(os.Mkdir(v.path("entries"), 0o700))
	v.createOffice(setup.Office{ID: "LV", Officials: []sig.PublicKey{
		must.Get(setup.ReadPublicKey(v.path("chair.pub"))), must.Get(setup.ReadPublicKey(v.path("clerk.pub"))),
	}})
	rolls := map[string]*federation.Roll{}
	for _, town := range []string{"NORTH", "SOUTH", "ISLE"} {
		rolls[town] = v.drawRoll(town)
		v.createOffice(setup.Office{ID: town, Parent: "LV", Roll: rolls[town]})
	}
	v.write("plan.toml", []byte(plan+acceptSmallRolls))
	m := must.Get(setup.Freeze(setup.Papers{Plan: v.path("plan.toml"), Entries: v.path("entries")}, must.Get(setup.ReadKey(v.path("organiser.key"))))).Manifest
	v.write("manifest", m.Encode())
	for _, office := range running {
		for i := range 3 {
			secrets := must.Get(setup.ReadSecrets(v.secretsFile(office, i)))
			must.Get(setup.Write(v.replicaDir(office, i), setup.Contents{Manifest: m, Secrets: secrets, Roll: rolls[office]}))
		}
	}
	return openVote(t, dir)
}

func (v *vote) secretsFile(office string, replica int) string {
	return v.path(office, "keys", fmt.Sprintf("replica-%d.secrets", replica))
}

func (v *vote) drawRoll(town string) *federation.Roll {
	list := "id,name,office\n"
	for i := range residentsPerTown {
		list += fmt.Sprintf("%04d,Resident %d,%s\n", i, i, town)
	}
	must.Get(residents.Import(v.t.Context(), residents.List{Reader: strings.NewReader(list), Office: town}, 0, v.path(town, "voters")))
	return must.Get(setup.ReadRoll(v.path(town, "voters", residents.RollName)))
}

func (v *vote) createOffice(office setup.Office) {
	office.Name = "Office " + office.ID
	for i := range 3 {
		office.Addresses = append(office.Addresses, fmt.Sprintf("%s%d.invalid:7100", strings.ToLower(office.ID), i))
	}
	files := must.Get(setup.CreateOffice(v.path(office.ID, "keys"), office))
	must.Do(os.Rename(files.Entry, v.path("entries", filepath.Base(files.Entry))))
}

// leaveOutIsle lets the new offices start, since a first start waits for every keeper.
func (v *vote) leaveOutIsle() {
	for _, name := range running {
		office := v.office(name)
		order := must.Get(record.NewLeaveOut(v.m, office, record.LeaveOut{
			Keeper: v.office("ISLE"), Until: v.m.Referenda[rail].Closes, Occasions: must.Get(v.client.Occasions(v.ctx, office)),
		}))
		for _, official := range []string{"chair", "clerk"} {
			must.Do(order.Sign(v.m, new(must.Get(setup.ReadKey(v.path(official+".key"))))))
		}
		must.Do(v.client.LeaveOut(v.ctx, order))
	}
}

// fillPools has a floor of each town lodge, and keeps the files of two of them.
func (v *vote) fillPools() {
	kept := map[int]string{heldVoter: "held", lodgedVoter: "lodged"}
	lodge := func(town string, line int) {
		config, option := v.config(town, line), choices[line%len(choices)]
		config.Choices, config.Lodge, config.Stay = voter.Choices{rail: option, park: option}, true, line != heldVoter
		var memory voter.Memory
		results := must.Get(voter.Vote(v.ctx, config, v.transport(), &memory, nil))
		if name := kept[line]; town == "NORTH" && name != "" {
			v.write(name+".wallet", memory.Wallet)
			v.write(name+".receipts", voter.EncodeReceipts(v.m, results))
		}
	}
	var lodgers sync.WaitGroup
	for _, town := range running[:2] {
		lodge(town, heldVoter)
		for line := lodgedVoter; line < votersPerTown+lodgersPerTown; line++ {
			lodgers.Go(func() { lodge(town, line) })
		}
	}
	lodgers.Wait()
}

// castBallots saves two voters' wallets, and returns the finished one's results.
func (v *vote) castBallots() (receipts []voter.Result) {
	ctx, cancel := context.WithCancel(v.ctx)
	var honest, stopped sync.WaitGroup
	var finished, unfinished voter.Memory
	for _, town := range running[:2] {
		for line := range votersPerTown {
			config, option := v.config(town, line), choices[line%len(choices)]
			config.Choices = voter.Choices{rail: option, park: option}
			switch {
			case town == "NORTH" && line == finishedVoter:
				honest.Go(func() { receipts = must.Get(voter.Vote(ctx, config, v.transport(), &finished, nil)) })
			case town == "NORTH" && line == unfinishedVoter:
				stopped.Go(func() { _, _ = voter.Vote(ctx, config, noOutcome{v.transport()}, &unfinished, nil) })
			case town == "SOUTH" && line == jammer:
				stopped.Go(func() { _, _ = voter.Vote(ctx, config, jamming{v.transport(), config.Key}, new(voter.Memory), nil) })
			default:
				honest.Go(func() { must.Get(voter.Vote(ctx, config, v.transport(), new(voter.Memory), nil)) })
			}
		}
	}
	honest.Wait()
	cancel()
	stopped.Wait()
	v.write("finished.wallet", finished.Wallet)
	v.write("unfinished.wallet", unfinished.Wallet)
	return receipts
}

// noOutcome lets a voter take part in a run, and never hear how it ended.
type noOutcome struct{ native.Transport }

func (n noOutcome) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	conn, err := n.Transport.Dial(ctx, to, first)
	if err != nil {
		return nil, err
	}
	return deafConn{conn}, nil
}

type deafConn struct{ voter.Conn }

func (c deafConn) Receive() ([]byte, error) {
	for {
		frame, err := c.Conn.Receive()
		if kind, _ := protocol.Split(frame); kind != protocol.KindReceipts {
			return frame, err
		}
	}
}

// jamming spoils a voter's vector, so that a blame is stored too.
type jamming struct {
	native.Transport
	key sig.PrivateKey
}

func (j jamming) Dial(ctx context.Context, to federation.ReplicaID, first []byte) (voter.Conn, error) {
	conn, err := j.Transport.Dial(ctx, to, first)
	if err != nil {
		return conn, err
	}
	return &jammingConn{Conn: conn, cheat: cheat.New(j.Manifest, to.Office, j.key, shuffle.WrongVector)}, nil
}

type jammingConn struct {
	voter.Conn
	cheat *cheat.Cheat
}

func (c *jammingConn) Send(frame []byte) error {
	return c.Conn.Send(c.cheat.Outgoing(frame))
}
