package known

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"referendum/internal/base/must"
)

func TestTheReadmeListsJustTheMarkedBugs(t *testing.T) {
	root, marked := os.DirFS("../../.."), map[string]bool{}
	mark := regexp.MustCompile(`known\.Bug\(t, "([^"]+)"`)
	must.Do(fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "dist", "node_modules", "testdata"}, entry.Name()):
			return fs.SkipDir
		case strings.HasSuffix(path, "_test.go"):
			for _, found := range mark.FindAllSubmatch(must.Get(fs.ReadFile(root, path)), -1) {
				marked[string(found[1])] = true
			}
		}
		return nil
	}))
	var listed []string
	for _, found := range regexp.MustCompile("(?m)^\\| `([a-z-]+)` \\|").FindAllSubmatch(must.Get(fs.ReadFile(root, "README.md")), -1) {
		listed = append(listed, string(found[1]))
	}
	if slices.Sort(listed); !slices.Equal(listed, slices.Sorted(maps.Keys(marked))) {
		t.Errorf("the README has %q, and the tests %q", listed, slices.Sorted(maps.Keys(marked)))
	}
}
