package manual

import (
	"io/fs"
	"iter"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"referendum/internal/base/must"
)

var (
	fencedBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```$")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
	pageName    = regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.md`)
)

func TestEveryLinkLeadsToAFileAndAHeading(t *testing.T) {
	for _, broken := range brokenLinks(os.DirFS("../../..")) {
		t.Error("broken link in", broken)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	got := brokenLinks(fstest.MapFS{
		"a.md":   {Data: []byte("[good](d/b.md#1-the-plans-id) [page](b.md) [heading](d/b.md#root) [web](https://example.org/) `f[0](x)`")},
		"d/b.md": {Data: []byte("## 1. The plan's `id`\n```\n# root\n```\n[good](../a.md) [own](#none)")},
	})
	if want := []string{"a.md: b.md", "a.md: d/b.md#root", "d/b.md: #none"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestEveryPageThatTheSourceNamesExists(t *testing.T) {
	root := os.DirFS("../../..")
	for file, text := range filesOf(root, ".go", ".js", ".html", ".json", ".yml", ".sh", ".conf", ".service") {
		for _, page := range pageName.FindAllString(text, -1) {
			if !exists(root, page, "") {
				t.Errorf("%s names %s, which does not exist", file, page)
			}
		}
	}
}

func brokenLinks(root fs.FS) (broken []string) {
	for page, text := range filesOf(root, ".md") {
		prose := inlineCode.ReplaceAllString(fencedBlock.ReplaceAllString(text, ""), "")
		for _, match := range link.FindAllStringSubmatch(prose, -1) {
			relative, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if relative != "" {
				target = path.Join(path.Dir(page), relative)
			}
			if !strings.Contains(relative, "://") && !exists(root, target, anchor) {
				broken = append(broken, page+": "+match[1])
			}
		}
	}
	return broken
}

// exists reports whether there is a file, and unless the anchor is empty, a heading in it that GitHub gives that anchor.
func exists(root fs.FS, file, anchor string) bool {
	if anchor == "" {
		_, err := fs.Stat(root, file)
		return err == nil
	}
	text, err := fs.ReadFile(root, file)
	if err != nil {
		return false
	}
	headings := heading.FindAllStringSubmatch(fencedBlock.ReplaceAllString(string(text), ""), -1)
	return slices.ContainsFunc(headings, func(match []string) bool {
		words := notInAnchor.ReplaceAllString(strings.ToLower(match[1]), "")
		return strings.ReplaceAll(words, " ", "-") == anchor
	})
}

// filesOf yields the path and the text of the project's own files with some extensions.
func filesOf(root fs.FS, extensions ...string) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		must.Do(fs.WalkDir(root, ".", func(file string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir() && slices.Contains([]string{".git", "dist", "node_modules", "testdata"}, entry.Name()):
				return fs.SkipDir
			case entry.IsDir() || !slices.Contains(extensions, path.Ext(file)):
				return nil
			}
			if !yield(file, string(must.Get(fs.ReadFile(root, file)))) {
				return fs.SkipAll
			}
			return nil
		}))
	}
}
