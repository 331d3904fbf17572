package main

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"referendum/internal/base/must"
)

// A guide is the fenced blocks of one page of the manual.
type guide struct {
	name   string
	blocks []*block
}

type block struct {
	heading, language, text string
	used                    bool
}

var headingOrBlock = regexp.MustCompile("(?ms)^#+ ([^\n]+)$|^( *)```([a-z]*)\n(.*?)^ *```$")

// readGuide reads a page, whose name is relative to docs/guides. A block in a numbered step loses its indentation.
func readGuide(t *testing.T, name string) *guide {
	page, err := os.ReadFile(filepath.Join("..", "..", "docs", "guides", name))
	if err != nil {
		t.Fatal(err)
	}
	// Voters look at the waiting room of the plan's page, and no test may leave this machine.
	if example := []byte(`page = "https://vote.example.org/"`); bytes.Contains(page, example) {
		absent := httptest.NewServer(http.NotFoundHandler())
		t.Cleanup(absent.Close)
		page = bytes.ReplaceAll(page, example, fmt.Appendf(nil, "page = %q", absent.URL))
	}
	g, heading := &guide{name: name}, ""
	for _, match := range headingOrBlock.FindAllStringSubmatch(string(page), -1) {
		if match[1] != "" {
			heading = match[1]
		} else {
			text := regexp.MustCompile("(?m)^"+match[2]).ReplaceAllString(match[4], "")
			g.blocks = append(g.blocks, &block{heading: heading, language: match[3], text: text})
		}
	}
	return g
}

// take returns the text of the blocks in one language under a heading.
func (g *guide) take(t *testing.T, language, heading string) (text string) {
	t.Helper()
	for _, b := range g.blocks {
		if b.language == language && b.heading == heading {
			text, b.used = text+b.text, true
		}
	}
	if text == "" {
		t.Fatalf("%s has no %s block under %q", g.name, language, heading)
	}
	return text
}

// checkAllRan keeps a guide from gaining a command that nobody tries.
func (g *guide) checkAllRan(t *testing.T) {
	for _, b := range g.blocks {
		if b.language == "sh" && !b.used {
			t.Errorf("%s, under %q: the test never ran\n%s", g.name, b.heading, b.text)
		}
	}
}

// A shell types a guide's commands into bash, in one scratch directory. In place
// of the guide's examples it puts loopback addresses, and the real fingerprint
// and code.
type shell struct {
	t   *testing.T
	dir string
	env []string

	fingerprint, code string
	addresses         map[string]string
	servers           map[string]*exec.Cmd // by command line
	logs              string               // of the servers that have stopped
}

var (
	exampleAddress     = regexp.MustCompile(`[a-z0-9]+\.example\.org:\d+`)
	exampleFingerprint = regexp.MustCompile(`[0-9a-f]{4}( [0-9a-f]{4}){7}`)
	exampleCode        = regexp.MustCompile(`NORTH(-[0-9A-Z]{4}){6}`)
	serverCommand      = regexp.MustCompile(`^referendum serve `)
)

// buildProgram returns a directory that holds the program, which takes seconds to link. It lies beside the test
// binary, so the go command removes it, and the processes of marked tests find the program built already.
var buildProgram = sync.OnceValues(func() (string, error) {
	bin := must.Get(os.Executable()) + ".bin"
	must.Do(os.MkdirAll(bin, 0o750))
	lock := flock.New(bin, flock.SetFlag(os.O_RDONLY))
	must.Do(lock.Lock())
	defer lock.Close()
	if out, err := exec.CommandContext(context.Background(), "go", "build", "-buildvcs=false", "-o", bin, ".").CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w\n%s", err, out)
	}
	return bin, nil
})

func newShell(t *testing.T) *shell {
	bin, err := buildProgram()
	if err != nil {
		t.Fatal(err)
	}
	s := &shell{t: t, dir: t.TempDir(), addresses: map[string]string{}, servers: map[string]*exec.Cmd{}}
	s.env = append(os.Environ(), "PATH="+bin+":"+os.Getenv("PATH"), "HOME="+s.dir, "XDG_CONFIG_HOME="+s.dir)
	t.Cleanup(func() { s.stop("", syscall.SIGKILL) })
	return s
}

// run runs a script line by line, leaves its servers running, and returns what
// the other commands printed.
func (s *shell) run(script string) (printed string) {
	s.t.Helper()
	for line := range strings.Lines(strings.ReplaceAll(script, "\\\n", " ")) {
		if serverCommand.MatchString(line) {
			s.start(line)
			continue
		}
		out, status := s.try(line)
		if status != 0 {
			s.t.Fatalf("%sexited with %d:\n%s", line, status, out)
		}
		printed += out
	}
	return printed
}

// try runs one command, and returns what it printed and its exit status.
func (s *shell) try(line string) (printed string, status int) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	defer cancel()
	cmd := s.command(ctx, line)
	cmd.WaitDelay = time.Second
	out, _ := cmd.CombinedOutput() // the status tells
	s.t.Logf("$ %s\n%s", strings.TrimSpace(cmd.Args[2]), out)
	return string(out), cmd.ProcessState.ExitCode()
}

func (s *shell) command(ctx context.Context, line string) *exec.Cmd {
	line = exampleAddress.ReplaceAllStringFunc(line, s.address)
	line = exampleFingerprint.ReplaceAllLiteralString(line, s.fingerprint)
	line = exampleCode.ReplaceAllLiteralString(line, s.code)
	cmd := exec.CommandContext(ctx, "bash", "-c", line)
	cmd.Dir, cmd.Env = s.dir, s.env
	return cmd
}

// address returns the one that stands for an example's in this shell.
func (s *shell) address(example string) string {
	if s.addresses[example] == "" {
		s.addresses[example] = reserveAddress(s.t)
	}
	return s.addresses[example]
}

func (s *shell) start(line string) {
	cmd := s.command(context.Background(), "exec "+line)
	cmd.Stderr = new(bytes.Buffer)
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.servers[line] = cmd
}

// stop signals the servers whose command holds a word, and waits for them.
func (s *shell) stop(word string, signal syscall.Signal) {
	for line, cmd := range s.servers {
		if !strings.Contains(line, word) {
			continue
		}
		delete(s.servers, line)
		_ = cmd.Process.Signal(signal) // Wait tells if it had died
		if err := cmd.Wait(); err != nil && signal == syscall.SIGTERM {
			s.t.Errorf("%sdid not stop cleanly: %v", line, err)
		}
		if s.t.Failed() {
			s.t.Logf("$ %s%s", line, cmd.Stderr)
		}
		s.logs += fmt.Sprint(cmd.Stderr)
	}
}

func (s *shell) succeeds(line string) bool {
	_, status := s.try(line)
	return status == 0
}

// await waits, as a person would, for servers to get somewhere.
func (s *shell) await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (s *shell) write(name, text string) {
	if err := os.WriteFile(filepath.Join(s.dir, name), []byte(text), 0o600); err != nil {
		s.t.Fatal(err)
	}
}
