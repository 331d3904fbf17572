package clerk

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"referendum/api"
	"referendum/api/remote"
	"referendum/internal/officials/residents"
	"referendum/sig"
)

// A Directory holds the poll books of one office in memory, to find residents by name, id or card.
type Directory struct {
	Books []*PollBook
	Cards Cards

	paths       []string
	supplements string // their sizes and times, from before they were read
	names       *residents.NameIndex
}

// A Resident is a row of one of a directory's books.
type Resident struct {
	Row
	Book int
}

// ReadDirectory reads some poll books whole, with their supplements.
func ReadDirectory(paths []string) (*Directory, error) {
	d := &Directory{paths: paths, supplements: describeSupplements(paths)}
	rows := 0
	for _, path := range paths {
		book, err := ReadPollBook(path)
		if err != nil {
			return nil, err
		}
		d.Books, rows = append(d.Books, book), rows+len(book.Rows)
	}
	d.Cards = make(Cards, rows)
	names := make([]string, 0, rows) // of all rows, one book after another
	for _, book := range d.Books {
		for i := range book.Rows {
			row := &book.Rows[i]
			if names = append(names, row.Name); row.Card == "" {
				continue
			}
			if err := d.Cards.take(row); err != nil {
				return nil, err
			}
		}
	}
	d.names = residents.NewNameIndex(names)
	return d, nil
}

func describeSupplements(paths []string) (all string) {
	for _, path := range paths {
		if info, err := os.Stat(path + AddedSuffix); err == nil {
			all += fmt.Sprintln(path, info.Size(), info.ModTime())
		}
	}
	return all
}

// Outdated reports whether a supplement has changed since it was read.
func (d *Directory) Outdated() bool { return describeSupplements(d.paths) != d.supplements }

// Search returns at most so many residents, and how many there are in all. A query is a resident's id, with or
// without its leading zeros, or a card's number, or else what [residents.NameIndex.Search] takes.
func (d *Directory) Search(query string, most int) (found []Resident, total int) {
	if query == "" {
		return nil, 0
	}
	id, card := strings.TrimLeft(plainID(query), "0"), d.Cards.Scan(query).Row
	for b, book := range d.Books {
		for i := range book.Rows {
			if row := &book.Rows[i]; row.Name != "" && (strings.TrimLeft(row.ID, "0") == id || card.ID != "" && row.Key == card.Key) {
				found = append(found, Resident{*row, b})
			}
		}
	}
	if found != nil {
		return found[:min(len(found), most)], len(found)
	}
	places, total := d.names.Search(query, most)
	for _, place := range places {
		book := 0
		for ; place >= len(d.Books[book].Rows); book++ {
			place -= len(d.Books[book].Rows)
		}
		found = append(found, Resident{d.Books[book].Rows[place], book})
	}
	return found, total
}

// HolderOf asks the office whose letter a spare has replaced, and returns that resident, or nobody. The letter may itself have been a spare.
func (d *Directory) HolderOf(ctx context.Context, client *remote.Client, office int, spare sig.PublicKey) ([]Resident, error) {
	for range client.Manifest().Offices[office].Reserve {
		voted, err := client.Participation(ctx, office, spare)
		if errors.Is(err, api.ErrNotFound) || err == nil && voted.Replaces == (sig.PublicKey{}) {
			break
		} else if err != nil {
			return nil, err
		}
		spare = voted.Replaces
		for b, book := range d.Books {
			if row, found := book.WithKey(spare); found && row.Name != "" {
				return []Resident{{row, b}}, nil
			}
		}
	}
	return nil, nil
}
