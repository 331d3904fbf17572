package page

import (
	"bytes"
	"path"
)

// dropComments empties each line of the page's own scripts that is only a comment. Those are a
// third of the scripts' weight. The code is served as it is written, and keeps its line numbers.
func dropComments(files map[string][]byte) {
	for name, content := range files {
		if path.Ext(name) == ".js" {
			files[name] = withoutComments(content)
		}
	}
}

// withoutComments goes by lines, so no string of a script may span several.
func withoutComments(script []byte) (code []byte) {
	inBlock := false
	for line := range bytes.Lines(script) {
		text := bytes.TrimSpace(line)
		_, rest, closes := bytes.Cut(text, []byte("*/"))
		switch opens := bytes.HasPrefix(text, []byte("/*")); {
		case inBlock && len(rest) > 0:
			inBlock, line = false, append(bytes.Clone(rest), '\n')
		case inBlock, opens && len(rest) == 0:
			inBlock, line = !closes, []byte("\n")
		case bytes.HasPrefix(text, []byte("//")):
			line = []byte("\n")
		}
		code = append(code, line...)
	}
	return code
}
