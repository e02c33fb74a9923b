package main

import (
	"context"
	"encoding/json"
	"net/http"

	"github.com/coder/websocket"
)

// lines is a response that has one line for each message.
type lines struct{ response http.ResponseWriter }

func (l lines) Write(_ context.Context, _ websocket.MessageType, message []byte) error {
	if _, err := l.response.Write(append(message, '\n')); err != nil {
		return err
	}
	return http.NewResponseController(l.response).Flush()
}

// serveTurn takes one turn for a user who has no WebSocket. The request's body is an ask.
func (a *agent) serveTurn(w http.ResponseWriter, r *http.Request) {
	var ask ask
	if err := json.NewDecoder(r.Body).Decode(&ask); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	u := &user{socket: lines{w}}
	a.mu.Lock()
	a.user, a.progress = u, progress{Turn: ask.Turn, Busy: true}
	a.mu.Unlock()

	a.takeTurn(ask)

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.user == u {
		a.user = nil
	}
}
