package main

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/internal/base/must"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

var onHosts = flag.Bool("hosts", false, "run 50 offices on six network namespaces, which needs root, iproute2 and five minutes")

// insideVariable tells the test binary that it has namespaces of its own.
const insideVariable = "REFERENDUM_TEST_NAMESPACES"

var hostsOf = map[string][]string{"alp": {"a1", "a2", "a3"}, "bay": {"b1", "b2", "b3"}}

// A deployment is the example of docs/guides/deploy.md. Each host's files are under a directory of its name.
type deployment struct {
	vote
	guide *guide
	towns []string
	began time.Time
}

func TestDeployGuide(t *testing.T) {
	t.Parallel()
	d := deployTowns(t, 4, time.Hour, time.Hour)
	if printed := d.follow(d.guide, "2. Each operator makes its keys"); !strings.Contains(printed, "0 offices have new keys, and 4 keep theirs") {
		t.Error(printed)
	}
	if commands := d.commandsOf("b2"); len(commands) != 3 {
		t.Errorf("b2 runs %q", commands)
	}
}

// deployTowns goes from the inventory to installed hosts. The test opens at the freeze, and the vote follows it.
func deployTowns(t *testing.T, towns int, testFor, voteFor time.Duration) *deployment {
	d := &deployment{vote: vote{shell: newShell(t), officials: readGuide(t, "officials.md")}, guide: readGuide(t, "deploy.md"), began: time.Now()}
	tree, list := "id,parent,name\nLV,,Lanvale\nEAST,LV,East\nWEST,LV,West\n", "id,name,office\n"
	for i := range towns {
		d.towns = append(d.towns, fmt.Sprintf("t%02d", i))
		tree += fmt.Sprintf("T%02d,%s,Town %d\n", i, []string{"EAST", "WEST"}[i%2], i)
		for resident := range residentsPerTown {
			list += fmt.Sprintf("%02d%03d,Anna Rossi,T%02d\n", i, resident, i)
		}
	}
	d.write("tree.csv", tree)
	d.write("residents.csv", list)
	d.write("hosts.csv", d.guide.take(t, "csv", "1. Agree on the inventory"))
	d.run("for o in LV EAST WEST; do mkdir -p officials/$o; referendum keygen $o-chair; referendum keygen $o-clerk; mv $o-*.pub officials/$o; done")
	for operator := range hostsOf {
		d.follow(d.guide, "2. Each operator makes its keys", "alp", operator)
	}
	d.note("the keys are made")
	for _, town := range d.towns {
		d.follow(d.officials, "Hand in a roll", as(town)...)
	}
	d.freeze(testFor, voteFor)
	d.note("the manifest is frozen")
	for operator, hosts := range hostsOf {
		d.follow(d.guide, "3. Each operator makes its hosts' folders", "alp", operator)
		for _, host := range hosts {
			d.follow(d.guide, "4. Install each host", "alp", operator, "a1", host, "install.sh", "install.sh "+host)
		}
	}
	d.note("the hosts are installed")
	return d
}

func (d *deployment) freeze(testFor, voteFor time.Duration) {
	const overtime = 10 * time.Second
	now := time.Now().UTC()
	in := func(wait time.Duration) string { return now.Add(wait).Format(time.RFC3339) }
	d.write("plan.toml", fmt.Sprintf(`version = 4
name = "Lanvale"
time_zone = "UTC"
mixing = { patience = "10s", last_call = %q, overtime = %q }
small_rolls = { online_percent = 90 }
test = { opens = %s, closes = %s }
referendum = [{ id = "rail", question = "Rail?", district = "LV", options = ["yes", "no"], opens = %s, closes = %s }]
`, lastCall, overtime, in(0), in(testFor), in(testFor+overtime), in(testFor+overtime+voteFor)))
	d.fingerprint = exampleFingerprint.FindString(d.follow(d.officials, "Freeze the manifest"))
	d.manifest = must.Get(setup.ReadManifest(filepath.Join(d.dir, "manifest")))
}

func (d *deployment) note(step string) {
	d.t.Logf("After %.1f s, %s.", time.Since(d.began).Seconds(), step)
}

var unitCommand = regexp.MustCompile(`(?m)^ExecStart=(.*)`)

func (d *deployment) commandsOf(host string) (commands []string) {
	for _, unit := range must.Get(filepath.Glob(filepath.Join(d.dir, host, "etc/systemd/system/*.service"))) {
		commands = append(commands, string(unitCommand.FindSubmatch(must.Get(os.ReadFile(unit)))[1]))
	}
	return commands
}

// TestFiftyOfficesOnSixHosts goes from an inventory through a test to an audited total. While the
// towns vote, each host is restarted in turn. The test stands in for systemd, so the units' sandbox is not tried.
func TestFiftyOfficesOnSixHosts(t *testing.T) {
	if !*onHosts {
		t.Skip("needs -hosts")
	}
	if os.Getenv(insideVariable) == "" {
		inside := exec.CommandContext(t.Context(), "unshare", "--net", "--pid", "--mount-proc", "--kill-child", os.Args[0], "-hosts", "-test.v", "-test.run", t.Name())
		inside.Env, inside.Stdout, inside.Stderr = append(os.Environ(), insideVariable+"=1"), t.Output(), t.Output()
		if err := inside.Run(); err != nil {
			t.Fatal(err)
		}
		return
	}
	d := deployTowns(t, 47, 150*time.Second, 100*time.Second)
	hosts := slices.Concat(hostsOf["alp"], hostsOf["bay"])
	d.connect(hosts)
	for _, host := range hosts {
		d.boot(host)
	}
	d.await("the replicas", func() bool { return d.succeeds(d.guide.take(t, "sh", "5. Check")) })
	d.guide.checkAllRan(t)
	d.note("the check has passed")
	d.holdTest()

	time.Sleep(time.Until(d.manifest.Referenda[0].Opens))
	voted := make(chan error, 1)
	go func() { voted <- d.inEachTown(d.voteIn) }()
	for _, host := range hosts {
		d.run("referendum may-stop --wait 1m " + host + ".example.org")
		d.stop("exec "+host, syscall.SIGTERM)
		d.boot(host)
	}
	d.note("every host was restarted")
	if err := <-voted; err != nil {
		t.Fatal(err)
	}
	d.note(fmt.Sprint(len(d.receipts), " voters have their receipts"))
	time.Sleep(time.Until(d.manifest.Referenda[0].Closes))
	d.note("the vote has closed")
	d.await("the total", func() bool { return d.succeeds("referendum audit --patience 0s") })
	d.note("the total is audited")
	d.expect(d.run("referendum audit"), `1,?410 +yes\s+470 +no`, "PASSED")
	d.stop("", syscall.SIGTERM)
}

// connect puts the hosts on one bridge, which leads nowhere else, and gives them their names.
func (d *deployment) connect(hosts []string) {
	d.run(`mount -t tmpfs none /run
ip link set lo up && ip link add lan up type bridge && ip address add 10.44.0.254/24 dev lan
`)
	names := "127.0.0.1 localhost\n"
	for i, host := range hosts {
		names += fmt.Sprintf("10.44.0.%d %s.example.org\n", i+1, host)
		d.run(fmt.Sprintf(`ip netns add %[1]s && ip link add to-%[1]s master lan up type veth peer name eth0 netns %[1]s
ip -n %[1]s link set lo up && ip -n %[1]s link set eth0 up && ip -n %[1]s address add 10.44.0.%[2]d/24 dev eth0
`, host, i+1))
	}
	d.write("names", names)
	d.run(`mount --bind names /etc/hosts && mount --bind "$(dirname "$(command -v referendum)")" /usr/local/bin`)
}

// boot runs each unit's own command, where it sees only its host's directories.
func (d *deployment) boot(host string) {
	for _, command := range d.commandsOf(host) {
		d.start(fmt.Sprintf("ip netns exec %[1]s sh -c 'mount --bind %[1]s/var/lib /var/lib && exec %[2]s'", host, command))
	}
}

func (d *deployment) inEachTown(do func(town string) error) error {
	var towns errgroup.Group
	towns.SetLimit(8)
	for _, town := range d.towns {
		towns.Go(func() error { return do(town) })
	}
	return towns.Wait()
}

func (d *deployment) holdTest() {
	if err := d.inEachTown(func(town string) error {
		if printed, status := d.try("referendum test cast " + town + "/voters"); status != 0 {
			return fmt.Errorf("the test at %s: %s", town, printed)
		}
		return nil
	}); err != nil {
		d.t.Fatal(err)
	}
	d.note("the test ballots are saved")
	time.Sleep(time.Until(d.manifest.Referenda[1].Closes))
	d.note("the test has closed")
	d.run("referendum test report --wait 1m")
	d.note("every town has passed the test")
}

// voteIn casts 30 yes and 10 no, over some seconds.
func (d *deployment) voteIn(town string) error {
	var voters errgroup.Group
	memo := sig.NewMemo(1 << 10)
	for i, code := range d.codes(town)[:40] {
		voters.Go(func() error { return d.neighbour(code, []string{"yes", "yes", "yes", "no"}[i%4], memo) })
		time.Sleep(100 * time.Millisecond)
	}
	return voters.Wait()
}
