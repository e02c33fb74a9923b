package main

import (
	"encoding/json"
	"net/http"

	"github.com/openai/openai-go/v3"
)

// serveState lets `driftwood upgrade` hand the conversation to new code, while users stay connected.
func (a *agent) serveState(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Driftwood-State", "1")
	a.room.mu.Lock()
	defer a.room.mu.Unlock()
	state := struct {
		Messages   *[]openai.ChatCompletionMessageParamUnion
		Transcript *[]event
	}{&a.conversation.Messages, &a.room.transcript}

	switch events := a.room.transcript; {
	case r.Method == http.MethodPut:
		a.conversation.Messages = nil
		if err := json.NewDecoder(r.Body).Decode(&state); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	case len(events) > 0 && events[len(events)-1].Kind != "done":
		w.WriteHeader(http.StatusServiceUnavailable)
	default:
		json.NewEncoder(w).Encode(state)
	}
}
