package line_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/node/municipal/door"
)

// TestScripts plays the scripts in testdata against one real Line, Runner and ballot
// box. Its host, doors, voters, relays and log are the fakes in this folder, which
// also check the package's invariants at every step.
//
// A block is some commands, a line of dashes, and all that happened meanwhile.
// After a change that is meant, "go test -run Scripts -rewrite" writes the latter anew.
// The mixing is the default: a batch of 100, a floor of 30, 10 s of patience,
// and last call 8 s before the close. Times count from the opening.
//
//	office roll=N closes=(T,...)  begins afresh, with a lane for each closing time. Its pool has a floor, unless pools=empty
//	                              With firm=(LANE,...) the last call of those is the law's deadline. last_call=D replaces the 8 s
//	join VOTERS                   such as 1-40; see [office.join] for what may follow
//	copy VOTERS door=N            has the join of their first devices come again by that door
//	leave VOTERS [how=HOW]        closes their connections, or has them say "goodbye", or their packets be "stopped"
//	wait D, until T               let time pass
//	relays STATE [only=N]         up, silent, dead, forgetful or stuck; see [relayState]
//	log stalls, log resumes       keeps entries from being applied
//	door N dies                   breaks the link to a replica
//	failover [after=D]            begins the next term, after an outage that long; all voters join again
//	status                        shows the line
//	interruptions                 shows those of the first lane
//	entries                       counts the log
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		var o *office
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			commands := []command{d.CmdArgs}
			names := []string{d.Cmd}
			for line := range strings.Lines(d.Input) {
				name, args, err := datadriven.ParseLine(strings.TrimSpace(line))
				must.Do(err)
				names, commands = append(names, name), append(commands, args)
			}
			for i, c := range commands {
				if names[i] == "office" {
					spec := federationtest.Flat(c.number("roll"))
					spec.Mixing = federation.DefaultMixing()
					spec.Mixing.LastCall = cmp.Or(c.duration("last_call"), spec.Mixing.LastCall)
					o = newOfficeOf(spec, c.durations("closes"), parseAll(c.values("firm"), strconv.Atoi)...)
				}
				o.obey(names[i], c)
			}
			for _, broken := range o.broken {
				t.Errorf("%s: %s", d.Pos, broken)
			}
			return o.story.take()
		})
	})
}

var endings = map[string]string{"goodbye": door.Goodbye, "stopped": door.Stopped}

func (o *office) obey(name string, c command) {
	switch name {
	case "office":
		if c.values("pools") == nil {
			o.fillPools()
		}
	case "entries":
		o.story.tell("the log has %d entries", o.index)
	case "join":
		o.join(c)
	case "copy":
		o.copyJoins(c)
	case "leave":
		for _, number := range c.voters() {
			o.turn(0, func() { o.voters[number].leave(endings[first(c.values("how"))]) })
		}
	case "wait":
		o.Run(must.Get(time.ParseDuration(c[0].Key)))
	case "until":
		o.Run(must.Get(time.ParseDuration(c[0].Key)) - o.Now())
	case "relays":
		for i := range o.relays {
			if c.values("only") == nil || c.number("only") == i {
				o.setRelay(i, relayState(c[0].Key))
			}
		}
	case "log":
		o.stalled = c[0].Key == "stalls"
		o.turn(0, o.apply)
	case "door":
		o.turn(0, func() { o.line.LinkDown(federation.ReplicaID{Replica: must.Get(strconv.Atoi(c[0].Key))}) })
	case "failover":
		o.trouble = door.Trouble{Began: o.Now() - c.duration("after"), Ended: o.Now()}
		o.turn(0, o.lead)
	case "status":
		o.Run(0)
		queue, runs := o.line.Status()
		o.story.tell("status: %d in line, %d runs under way", queue.Length, runs)
	case "interruptions":
		o.Run(0)
		for _, i := range o.line.Shutting(0).Interruptions {
			o.story.tell("the seal will list an interruption: %s until %v", i.Cause, i.To.Sub(federationtest.Opens).Round(time.Second))
		}
	default:
		panic("unknown command " + name)
	}
}

// A command is the words of a line after the first.
type command []datadriven.CmdArg

func (c command) values(key string) []string {
	if i := slices.IndexFunc(c, func(arg datadriven.CmdArg) bool { return arg.Key == key }); i >= 0 {
		return c[i].Vals
	}
	return nil
}

func parseAll[T any](values []string, parse func(string) (T, error)) (all []T) {
	for _, value := range values {
		all = append(all, must.Get(parse(value)))
	}
	return all
}

func first[T any](values []T) (value T) {
	if len(values) > 0 {
		return values[0]
	}
	return value
}

func (c command) durations(key string) []time.Duration {
	return parseAll(c.values(key), time.ParseDuration)
}
func (c command) duration(key string) time.Duration { return first(c.durations(key)) }
func (c command) number(key string) int             { return first(parseAll(c.values(key), strconv.Atoi)) }

func (c command) voters() (numbers []int) {
	ends := parseAll(strings.Split(c[0].Key, "-"), strconv.Atoi)
	for n := ends[0]; n <= ends[len(ends)-1]; n++ {
		numbers = append(numbers, n)
	}
	return numbers
}

// A story is what has happened in a block. Voters to whom the same thing happens share a line.
type story []event

type event struct {
	what   string
	voters []int
}

func (s *story) tell(format string, args ...any) {
	*s = append(*s, event{what: fmt.Sprintf(format, args...)})
}

func (s *story) tellOf(voter int, format string, args ...any) {
	what := fmt.Sprintf(format, args...)
	if i := slices.IndexFunc(*s, func(e event) bool { return e.what == what && !slices.Contains(e.voters, voter) }); i >= 0 {
		(*s)[i].voters = append((*s)[i].voters, voter)
	} else {
		*s = append(*s, event{what, []int{voter}})
	}
}

func (s *story) take() (text string) {
	for _, e := range *s {
		if e.voters != nil {
			text += "  " + ranges(e.voters) + ": "
		}
		text += e.what + "\n"
	}
	if *s = nil; text == "" {
		return "nothing happens"
	}
	return text
}

// ranges writes 3, 1, 2 and 7 as "1-3, 7".
func ranges(numbers []int) string {
	var parts []string
	for numbers = slices.Sorted(slices.Values(numbers)); len(numbers) > 0; {
		n := 1
		for n < len(numbers) && numbers[n] == numbers[0]+n {
			n++
		}
		part := strconv.Itoa(numbers[0])
		if n > 1 {
			part += "-" + strconv.Itoa(numbers[n-1])
		}
		parts, numbers = append(parts, part), numbers[n:]
	}
	return strings.Join(parts, ", ")
}
