package setup

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"referendum/federation"
)

const planVersion = 3

// A plan is the part of the manifest that the organiser writes, in TOML.
type plan struct {
	Version int    `toml:"version"` // every version gives the newest manifest
	Name    string `toml:"name"`
	Mixing  struct {
		Batch    int    `toml:"batch"`
		Floor    int    `toml:"floor"`
		Patience string `toml:"patience"`
		LastCall string `toml:"last_call"`
	} `toml:"mixing"`
	Referenda []plannedReferendum `toml:"referendum"`
}

type plannedReferendum struct {
	ID       string   `toml:"id"`
	Question string   `toml:"question"`
	District string   `toml:"district"`
	Options  []string `toml:"options"`
	// Decoded into a time.Time, a time without a zone would get this machine's.
	Opens  any `toml:"opens"`
	Closes any `toml:"closes"`

	Rule          string   `toml:"rule"`
	Proposal      string   `toml:"proposal"`
	Blank         []string `toml:"blank"`
	QuorumPercent int      `toml:"quorum_percent"`
}

// parsePlan returns a draft that has no offices yet.
func parsePlan(text []byte) (*federation.Draft, error) {
	var p plan
	mixing := federation.DefaultMixing()
	p.Mixing.Batch, p.Mixing.Floor = mixing.Batch, mixing.Floor
	p.Mixing.Patience, p.Mixing.LastCall = mixing.Patience.String(), mixing.LastCall.String()
	if err := toml.NewDecoder(bytes.NewReader(withoutBOM(text))).DisallowUnknownFields().Decode(&p); err != nil {
		return nil, withLine(err)
	}
	if p.Version < 1 || p.Version > planVersion {
		return nil, fmt.Errorf("the plan must start with the line: version = %d", planVersion)
	}
	patience, err1 := time.ParseDuration(p.Mixing.Patience)
	lastCall, err2 := time.ParseDuration(p.Mixing.LastCall)
	if err1 != nil || err2 != nil {
		return nil, errors.New(`patience and last_call must each be a number with its unit, such as "10s" or "5m"`)
	}
	draft := &federation.Draft{
		Name:   p.Name,
		Mixing: federation.Mixing{Batch: p.Mixing.Batch, Floor: p.Mixing.Floor, Patience: patience, LastCall: lastCall},
	}
	for _, planned := range p.Referenda {
		ref, err := planned.draft()
		if err != nil {
			return nil, fmt.Errorf("referendum %q: %w", planned.ID, err)
		}
		draft.Referenda = append(draft.Referenda, ref)
	}
	return draft, nil
}

func withLine(err error) error {
	var unknown *toml.StrictMissingError
	var broken *toml.DecodeError
	switch {
	case errors.As(err, &unknown):
		return fmt.Errorf("a setting is unknown:\n%s", unknown.String())
	case errors.As(err, &broken):
		line, _ := broken.Position()
		if strings.Contains(err.Error(), "cannot decode") { // the rest names Go's types
			return fmt.Errorf("line %d: the value is of the wrong kind. Texts and durations take quotation marks, "+
				"numbers take none, and lists take brackets", line)
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

func (p plannedReferendum) draft() (ref federation.DraftReferendum, err error) {
	ref = federation.DraftReferendum{ID: p.ID, Question: p.Question, District: p.District, Options: p.Options}
	if ref.Opens, err = zonedTime("opens", p.Opens); err != nil {
		return ref, err
	}
	if ref.Closes, err = zonedTime("closes", p.Closes); err != nil {
		return ref, err
	}
	ref.Rule, err = p.rule()
	return ref, err
}

func zonedTime(name string, value any) (time.Time, error) {
	switch v := value.(type) {
	case time.Time:
		return v, nil
	case string:
		if t, err := time.Parse(time.RFC3339, v); err == nil {
			return t, nil
		}
	case nil:
		return time.Time{}, fmt.Errorf("%s is missing", name)
	}
	return time.Time{}, fmt.Errorf("%s = %v must be a date and time with its zone, such as 2031-03-02T20:00:00+01:00", name, value)
}

func (p plannedReferendum) rule() (rule federation.Rule, err error) {
	rule = federation.DefaultRule(p.Options)
	rule.QuorumPercent = p.QuorumPercent
	if p.Rule != "" {
		if rule.Kind, err = federation.ParseRuleKind(p.Rule); err != nil {
			return rule, err
		}
	}
	if p.Blank != nil {
		rule.Blank = make([]int, len(p.Blank))
		for i, name := range p.Blank {
			if rule.Blank[i], err = p.option(name); err != nil {
				return rule, err
			}
		}
		slices.Sort(rule.Blank)
	}
	// To guess which option must win would be to guess the outcome.
	switch {
	case p.Proposal != "":
		rule.Proposal, err = p.option(p.Proposal)
	case !slices.ContainsFunc(p.Options, func(option string) bool { return strings.EqualFold(option, "yes") }):
		err = errors.New(`no option is "yes", so name the one that must win: proposal = "..."`)
	}
	return rule, err
}

func (p plannedReferendum) option(name string) (int, error) {
	i := slices.Index(p.Options, name)
	if i < 0 {
		return 0, fmt.Errorf("%q is not one of its options", name)
	}
	return i, nil
}
