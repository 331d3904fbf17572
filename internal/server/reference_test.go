package server

import (
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/manual"
)

const referenceHead = `# Metrics

Each replica serves these at ` + "`/metrics`" + `, with the prefix ` + "`referendum_`" + `, beside the usual series of a Go process. A series is left out where it does not apply.
[network.md](network.md#health-and-metrics) has the settings for Prometheus and the alert rules.

`

// The page is made from the source, since no one replica has every series.
func TestTheReferenceOfMetricsIsCurrent(t *testing.T) {
	rows := map[string]string{}
	text := func(e ast.Expr) string {
		if literal, isLiteral := e.(*ast.BasicLit); isLiteral {
			return must.Get(strconv.Unquote(literal.Value))
		}
		t.Fatalf("the name or the help of a series is not a plain string: %v", e)
		return ""
	}
	for node := range ast.Preorder(must.Get(parser.ParseFile(token.NewFileSet(), "metrics.go", nil, 0))) {
		call, isCall := node.(*ast.CallExpr)
		if !isCall {
			continue
		}
		switch method, _ := call.Fun.(*ast.SelectorExpr); {
		case method == nil:
		case method.Sel.Name == "put":
			name := text(call.Args[1])
			rows[name] = manual.Row("`"+name+"`", call.Args[0].(*ast.Ident).Name, text(call.Args[2]))
		case method.Sel.Name == "metric":
			name := text(call.Args[0])
			rows[name] = manual.Row("`"+name+"`", "histogram", text(call.Args[1]))
		}
	}
	var table strings.Builder
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		table.WriteString(rows[name])
	}
	manual.Generated(t, "../../docs/reference/metrics.md", referenceHead+manual.Row("Series", "Type", "Meaning")+manual.Row("---", "---", "---")+table.String())
}
