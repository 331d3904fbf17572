package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"referendum/internal/officials/clerk"
	"referendum/internal/officials/residents"
)

type rollCompareCmd struct {
	Dir    string   `arg:"" help:"The directory that roll import made for this town."`
	Others []string `arg:"" sep:"none" help:"The enrolled.csv of each other town. This town's own may be among them."`
}

func (c *rollCompareCmd) Run() error {
	book, err := clerk.ReadPollBook(filepath.Join(c.Dir, residents.PollbookName))
	if err != nil {
		return err
	}
	var own []residents.Person
	for _, row := range book.Residents() {
		own = append(own, residents.Person{ID: row.ID, Name: row.Name})
	}
	doubles, err := residents.Compare(c.Dir, own, c.Others)
	if err != nil {
		return err
	}
	for _, double := range doubles {
		fmt.Fprintf(stdout, "Resident %v is on the roll of %s too.\n", double.Person, double.Office)
	}
	if doubles != nil {
		return errors.New("ask the other town whether each of those is the same person, or a namesake who has the same number there. " +
			"The same person would get two letters: one town takes them off its list and imports it again, or after the freeze cancels their letter")
	}
	fmt.Fprintf(stdout, "None of the %d residents is on another of these rolls, and `admit --new` now refuses whoever is.\n", len(own))
	return nil
}
