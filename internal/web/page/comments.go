package page

import (
	"bytes"
	"path"
)

// dropComments empties each line of the page's scripts that is only a comment. Those are a third of the
// scripts' weight. The code loses its indentation too, but is otherwise served as it is written, and keeps its line numbers.
func dropComments(files map[string][]byte) {
	for name, content := range files {
		if name == "wasm_exec.js" { // Go's loader keeps its first paragraph, which has its release and its copyright
			end := max(bytes.Index(content, []byte("\n\n")), 0)
			files[name] = append(content[:end:end], withoutComments(content[end:])...)
		} else if path.Ext(name) == ".js" {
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
		code = append(code, bytes.TrimLeft(line, " \t")...)
	}
	return code
}
