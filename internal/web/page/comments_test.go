package page

import (
	"bytes"
	"testing"

	"referendum/internal/base/must"
)

func TestOnlyCommentsLeaveAScript(t *testing.T) {
	const script = "// a\n/**\n * b\n */\nconst c = 1 // d\n  * 2;\n  /** e */\n/** @type {F} */ (f).g();\n/* h\n*/ i();\n"
	if got := string(withoutComments([]byte(script))); got != "\n\n\n\nconst c = 1 // d\n* 2;\n\n/** @type {F} */ (f).g();\n\ni();\n" {
		t.Errorf("got %q", got)
	}
	files := map[string][]byte{}
	must.Do(readFiles(files, embedded, "site/*.js"))
	must.Do(readFiles(files, embedded, "generated/*.js"))
	for name, content := range files {
		for line := range bytes.Lines(withoutComments(content)) {
			if bytes.Count(line, []byte("`"))%2 != 0 {
				t.Errorf("a string of %s spans lines: %s", name, line)
			}
		}
	}
	if dropComments(files); !bytes.Contains(files["wasm_exec.js"], []byte("// Copyright")) {
		t.Error("Go's loader has lost its copyright")
	}
}
