package simulation_test

import (
	"bufio"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"referendum/internal/lab/simulation"
)

// A patch replaces text that stands exactly once in a file of the module.
type patch struct{ file, old, new string }

// plantedBugs are compiled into a copy of this test by go's -overlay, so the
// product holds no hook for them. When the code under a patch changes, the patch
// must follow.
var plantedBugs = []struct {
	name    string
	found   error
	patches []patch
}{
	{"a receipt before majority sync", simulation.ErrEarlyReceipt, []patch{{
		"internal/node/replica/raft.go",
		"r.log.whenDurable(func() { r.deliver(m.GetResponses()...) })",
		"r.deliver(m.GetResponses()...)",
	}}},
	{"a vote before catching up", simulation.ErrForked, []patch{{
		"internal/node/replica/raft.go",
		"kind int, body []byte) error {\n",
		`kind int, body []byte) error {
		if m := new(pb.Message); r.node == nil && kind == kindRaft && proto.Unmarshal(body, m) == nil &&
			(m.GetType() == pb.MsgVote || m.GetType() == pb.MsgPreVote) &&
			r.log.history.last().compare(position{m.GetLogTerm(), m.GetIndex()}) <= 0 {
			r.deliver(&pb.Message{Type: (m.GetType() + 1).Enum(), From: m.To, To: m.From, Term: m.Term})
		}
		`,
	}}},
	// The term is not checked, and a deposed leader passes its proposals on.
	{"a run applied in a later term", simulation.ErrTwoOutcomes, []patch{
		{"internal/node/municipal/ballotbox/runs.go", " || c.Run.Term() != e.Term", ""},
		{
			"internal/node/replica/replica.go",
			"return ErrNotLeader\n\t}\n\treturn r.propose(data)",
			`return ErrNotLeader
			}
			for n := range time.Duration(20) {
				term := r.status.Term
				r.host.After(n*heartbeat, func() {
					if r.status.Term != term {
						r.Submit(data)
					}
				})
			}
			return r.propose(data)`,
		},
	}},
	{"a slot overwritten", simulation.ErrSlotChanged, []patch{{
		"internal/node/rollup/slots.go", "s.conflicts = append(s.conflicts, f.Seal)", "s.filling = f",
	}}},
	{"a token counted twice", simulation.ErrCountedTwice, []patch{{
		"record/box.go", "return l, at, TokenUsed", "return l, at, Fresh",
	}}},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	t.Parallel()
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			report, found := firstLineWith(t, bug.found.Error(), buildWith(t, bug.patches),
				"-test.run", "TestStorm$", "-test.v", "-test.parallel", "1", "-test.timeout", "10m", "-seeds", "1-1000")
			if !found {
				t.Fatalf("no storm found that %v", bug.found)
			}
			t.Log(report)
		})
	}
}

// buildWith compiles this package's tests from patched sources.
func buildWith(t *testing.T, patches []patch) (binary string) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, replace := t.TempDir(), map[string]string{}
	for _, p := range patches {
		path, err := filepath.Abs(filepath.Join("..", "..", "..", p.file))
		check(err)
		source, err := os.ReadFile(path)
		check(err)
		if n := strings.Count(string(source), p.old); n != 1 {
			t.Fatalf("%s has %q %d times, so the patch no longer fits", p.file, p.old, n)
		}
		replace[path] = filepath.Join(dir, filepath.Base(path))
		check(os.WriteFile(replace[path], []byte(strings.Replace(string(source), p.old, p.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	check(err)
	check(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	binary = filepath.Join(dir, "planted.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary)
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// firstLineWith runs a program until it prints some text.
func firstLineWith(t *testing.T, text, program string, args ...string) (line string, found bool) {
	ctx, stop := context.WithCancel(t.Context())
	cmd := exec.CommandContext(ctx, program, args...)
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(out); !found && lines.Scan(); {
		line, found = lines.Text(), strings.Contains(lines.Text(), text)
	}
	stop()
	_ = cmd.Wait() // it was killed, or has failed as it should
	return line, found
}
