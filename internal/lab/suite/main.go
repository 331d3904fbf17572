// Command suite rehearses the scenarios of a table, several at a time and each on cores
// of its own, and holds each report against what the table says must come of it.
// .ci/scenarios builds and runs it. It needs Linux.
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/alecthomas/kong"

	"referendum/internal/base/bulk/ifma"
	"referendum/internal/base/self"
	"referendum/internal/lab/rehearsal/proc"
)

type options struct {
	Names   []string `arg:"" optional:"" help:"Rehearse only these, such as faults/restore-unnoticed."`
	Seed    *int64   `placeholder:"N" help:"Use this seed in place of each scenario's."`
	Kind    string   `default:"all" enum:"all,light,heavy" help:"Rehearse only the light scenarios, which have up to four cores and must serve nearly all, or only the others."`
	Share   share    `default:"1/1" placeholder:"I/N" help:"Rehearse only share I of N, counted from 1."`
	Table   string   `default:"scenarios/expected.csv" type:"existingfile" help:"The scenarios, and what must come of each."`
	Program string   `default:"bin/referendum" type:"existingfile" help:"The program to rehearse."`
	Out     string   `default:"dist/scenarios" help:"Takes each scenario's output and report, and the directory of each that fails."`
}

func main() {
	log.SetFlags(0)
	var o options
	kong.Parse(&o)
	if err := o.run(); err != nil {
		log.Fatal("suite: ", err)
	}
}

func (o *options) run() error {
	trials, err := readTable(o.Table)
	if err != nil {
		return err
	}
	if trials, err = named(trials, o.Names); err != nil {
		return err
	}
	cores, err := self.Cores()
	if err != nil {
		return err
	}
	free := make(chan int, len(cores))
	for _, core := range cores {
		free <- core
	}
	trials = o.Share.of(ofKind(trials, o.Kind))
	began, failed := time.Now(), make([]string, len(trials))
	var running sync.WaitGroup
	for i, t := range trials {
		own := make([]int, t.width(len(cores)))
		for n := range own {
			own[n] = <-free
		}
		running.Go(func() {
			if !o.try(t, own[:min(t.cores, len(own))], began) {
				failed[i] = t.name
			}
			for _, core := range own {
				free <- core
			}
		})
	}
	running.Wait()
	failed = slices.DeleteFunc(failed, func(name string) bool { return name == "" })
	fmt.Printf("%d of %d scenarios passed, in %.0f s.\n", len(trials)-len(failed), len(trials), time.Since(began).Seconds())
	if len(failed) > 0 {
		return fmt.Errorf("these failed, and %s has their files: %v", o.Out, failed)
	}
	return nil
}

// try rehearses one scenario, and prints what came of it.
func (o *options) try(t trial, cores []int, suiteBegan time.Time) (passed bool) {
	before := readMachine()
	r, cpu, err := o.rehearse(t, cores)
	if err != nil {
		fmt.Printf("FAIL %s: %v\n       %s\n", t.name, err, before.strainSince())
		return false
	}
	verdict, faults := "ok  ", t.judge(r, ifma.Supported)
	if len(faults) > 0 {
		verdict, faults = "FAIL", append(faults, before.strainSince())
	} else if err := os.RemoveAll(o.path(t, "")); err != nil {
		log.Print(err)
	}
	text := fmt.Sprintf("%s %-38s from %3.0f to %3.0f s, %4.0f CPU-s on %2d cores; %5.1f%% served, %3.0f%% jointly, %4d stranded; lag %.2f s\n",
		verdict, t.name, before.at.Sub(suiteBegan).Seconds(), time.Since(suiteBegan).Seconds(), cpu.Seconds(), len(cores),
		100*served(r), 100*r.Ballots.JointShare, r.Voters.Stranded, r.Generator.LagP99)
	if len(r.BelowFloor) > 0 {
		text += "       below the floor: " + r.PoolsBelowFloor() + "\n"
	}
	for _, fault := range faults {
		text += "       " + fault + "\n"
	}
	fmt.Print(text)
	return len(faults) == 0
}

// A reading is the kernel's accounts of the whole machine at one time.
type reading struct {
	at       time.Time
	ticks    self.Ticks
	pressure time.Duration
}

func readMachine() reading { return reading{time.Now(), self.MachineTicks(), proc.Pressure()} }

// strainSince helps to explain a failure, and excuses none.
func (r reading) strainSince() string {
	now := readMachine()
	span := now.at.Sub(r.at).Seconds()
	return fmt.Sprintf("meanwhile the machine had %.1f s of steal time a core, and a CPU pressure of %.0f%%",
		span*now.ticks.StolenSince(r.ticks), 100*(now.pressure-r.pressure).Seconds()/span)
}
