package known

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

var (
	repository = os.DirFS("../../..")

	mark     = regexp.MustCompile(`known\.Bug\(t, "([^"]+)"`)
	tableRow = regexp.MustCompile("(?m)^\\| `([a-z-]+)` \\|")
	italics  = regexp.MustCompile(`\*([a-z]+(?:-[a-z]+)+)\*`)
	listItem = regexp.MustCompile("(?m)^- `([a-z-]+)`: ")
)

func TestEachMarkedTestHasOneEntryAndEachEntryATest(t *testing.T) {
	entries := names(tableRow, read("docs/known-issues.md"))
	if marked := markedNames(); !slices.Equal(entries, marked) {
		t.Errorf("docs/known-issues.md has %q, and the tests %q", entries, marked)
	}
}

func TestTheReadmeHasOneLineForEachLossOrWrongAnswer(t *testing.T) {
	_, losses, _ := strings.Cut(read("docs/known-issues.md"), "## Lost votes and wrong answers\n")
	losses, _, _ = strings.Cut(losses, "\n## ")
	lines, bugs := names(listItem, read("README.md")), names(tableRow, losses)
	if !slices.Equal(lines, bugs) {
		t.Errorf("the README has %q, and docs/known-issues.md %q", lines, bugs)
	}
}

func TestThePromisesNameEachBugAndNoOther(t *testing.T) {
	named, bugs := slices.Compact(names(italics, read("docs/guarantees.md"))), names(tableRow, read("docs/known-issues.md"))
	if !slices.Equal(named, bugs) {
		t.Errorf("docs/guarantees.md has %q, and docs/known-issues.md %q", named, bugs)
	}
}

func read(path string) string { return string(must.Get(fs.ReadFile(repository, path))) }

// names returns what a pattern captures in a text, sorted and with any repeats.
func names(pattern *regexp.Regexp, text string) (found []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return found
}

// markedNames returns each name that a test gives to Bug, sorted and once.
func markedNames() (marked []string) {
	must.Do(fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "dist", "node_modules", "testdata"}, entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			marked = append(marked, names(mark, read(path))...)
		}
		return nil
	}))
	slices.Sort(marked)
	return slices.Compact(marked)
}
