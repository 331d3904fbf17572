package native

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"

	"referendum/federation"
	"referendum/internal/transport"
	"referendum/voter"
)

// maxRoomFile has room for a sheet of every office.
const maxRoomFile = 1 << 20

// Room returns the view of a vote's waiting room for [voter.Config]. It has begun its first look, for which a vote waits up to half a second,
// so a program should call it as early as it can. It returns nil unless all towns have the same room, since a look would show the voter's town.
func Room(ctx context.Context, m *federation.Manifest) *voter.Room {
	var addresses []string
	for i := range m.Offices {
		if m.Offices[i].Municipal() {
			addresses = append(addresses, m.Offices[i].WaitingRoom)
		}
	}
	if addresses = slices.Compact(addresses); len(addresses) != 1 || addresses[0] == "" {
		return nil
	}
	room := &voter.Room{Fetch: RoomAt(&http.Client{Transport: transport.Web}, addresses[0])}
	go room.Look(ctx)
	return room
}

// RoomAt returns what fetches the file of the waiting room at a web address, for [voter.Room].
func RoomAt(client *http.Client, address string) func(context.Context) ([]byte, error) {
	return func(ctx context.Context) ([]byte, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
		if err != nil {
			return nil, err
		}
		answer, err := client.Do(request)
		if err != nil {
			return nil, err
		}
		defer answer.Body.Close()
		if answer.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("the waiting room answers %s", answer.Status)
		}
		return io.ReadAll(io.LimitReader(answer.Body, maxRoomFile))
	}
}
