package native

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"referendum/federation"
	"referendum/voter"
)

// maxRoomFile has room for a sheet of every office.
const maxRoomFile = 1 << 20

// Room returns the view of an office's waiting room for [voter.Config], or nil if it has none. It has begun
// its first look, which nothing waits for, so a program should call it as early as it can.
func Room(ctx context.Context, office *federation.Office) *voter.Room {
	if office.WaitingRoom == "" {
		return nil
	}
	room := &voter.Room{Fetch: RoomAt(http.DefaultClient, office.WaitingRoom)}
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
