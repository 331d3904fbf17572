package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"referendum/internal/lab/manual"
)

const referenceHead = `# Commands

This page has the same text as ` + "`referendum COMMAND --help`" + `. The [calendar](../calendar.md) says who runs each command and when, and the [glossary](../glossary.md) defines the terms.

A command exits with 0 if it has done its work, with 1 if it has not, and with 64 if its arguments are wrong. Those that have more statuses say so.
`

func TestTheReferenceOfCommandsIsCurrent(t *testing.T) {
	var contents, sections strings.Builder
	var group string
	for _, command := range newParser(t.Context()).Model.Leaves(true) {
		if title := command.ClosestGroup().Title; title != group {
			group = title
			fmt.Fprintf(&contents, "\n**%s**\n\n", title)
		}
		fmt.Fprintf(&contents, "- [%s](#%s): %s\n", command.Path(), strings.ReplaceAll(command.Path(), " ", "-"), command.Help)
		sections.WriteString(sectionOf(command))
	}
	manual.Generated(t, "../../docs/reference/commands.md", referenceHead+contents.String()+sections.String())
}

func sectionOf(command *kong.Node) string {
	section := fmt.Sprintf("\n## %s\n\n%s\n\n```text\nreferendum %s\n", command.Path(), command.Help, command.Summary())
	if command.Detail != "" {
		section += "```\n\n" + command.Detail + "\n"
	} else {
		section += "```\n"
	}
	var rows strings.Builder
	for _, argument := range command.Positional {
		rows.WriteString(manual.Row("`"+argument.Summary()+"`", argument.Help))
	}
	for node := command; node.Parent != nil; node = node.Parent {
		for _, flag := range node.Flags {
			if !flag.Hidden {
				rows.WriteString(manual.Row("`"+flag.String()+"`", flag.Help))
			}
		}
	}
	if rows.Len() == 0 {
		return section
	}
	return section + "\n" + manual.Row("Argument", "Meaning") + manual.Row("---", "---") + rows.String()
}

// The usage line lists every required option, so it would show two alternatives as both needed.
func TestNoAlternativeIsShownAsRequired(t *testing.T) {
	for _, command := range newParser(t.Context()).Model.Leaves(true) {
		for _, flag := range command.Flags {
			if flag.Required && len(flag.Xor) > 0 {
				t.Errorf("%s shows --%s as needed", command.Path(), flag.Name)
			}
		}
	}
	v := &vote{shell: newShell(t)}
	v.expectFailure("referendum init dir --fingerprint 0", "either --keys or --secrets")
	v.expectFailure("referendum admit reserve-1 --id 1 --name Ann --office A --key chair.key", "either --moved or --new")
}
