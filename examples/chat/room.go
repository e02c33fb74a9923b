package main

import (
	"context"
	"sync"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// An event is one message on the WebSocket.
type event struct {
	Kind string `json:"kind"` // "user", "text", "tool", "error" or "done"
	Text string `json:"text"`
}

// A room shows the conversation to everyone who has the page open.
type room struct {
	mu         sync.Mutex
	transcript []event
	sockets    map[*websocket.Conn]bool
}

func newRoom() *room {
	return &room{sockets: map[*websocket.Conn]bool{}}
}

// A user who was connected to the old code, before an upgrade, has seen the transcript.
func (r *room) enter(socket *websocket.Conn, hasSeenTranscript bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sockets[socket] = true
	if hasSeenTranscript {
		return
	}
	for _, past := range r.transcript {
		send(socket, past)
	}
}

func (r *room) leave(socket *websocket.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.sockets, socket)
}

func (r *room) say(kind, text string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.transcript = append(r.transcript, event{kind, text})
	for socket := range r.sockets {
		send(socket, event{kind, text})
	}
}

func send(socket *websocket.Conn, e event) {
	if wsjson.Write(context.Background(), socket, e) != nil {
		socket.CloseNow()
	}
}
