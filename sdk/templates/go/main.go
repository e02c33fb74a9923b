// An agent with one conversation. Each WebSocket message is a question, and the answer streams back.
//
// There is no recovery code. When its machine dies, its variables, its sockets and the model's
// half-finished answer carry on somewhere else. `driftwood build` fetches whatever it imports.
package main

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"sync"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/openai/openai-go/v3"
)

//go:embed index.html
var page []byte

var (
	model = cmp.Or(os.Getenv("MODEL"), "gpt-4o-mini")
	// The key is added outside the program: see driftwood.toml.
	completions = openai.NewChatCompletionService(openai.DefaultClientOptions()...)
	oneAtATime  sync.Mutex

	// Guards the next two, so that a newcomer gets each word once: in the history, or after it.
	mu           sync.Mutex
	conversation []openai.ChatCompletionMessageParamUnion
	sockets      = map[*websocket.Conn]bool{}
)

// The caller holds mu.
func say(kind, text string, except *websocket.Conn) {
	for socket := range sockets {
		if socket != except {
			wsjson.Write(context.Background(), socket, map[string]string{"kind": kind, "text": text})
		}
	}
}

func locked(change func()) {
	mu.Lock()
	defer mu.Unlock()
	change()
}

func answer(question string, asker *websocket.Conn) error {
	locked(func() {
		conversation = append(conversation, openai.UserMessage(question))
		say("user", question, asker)
	})
	request := openai.ChatCompletionNewParams{Model: model, Messages: conversation}
	stream := completions.NewStreaming(context.Background(), request)
	defer stream.Close()
	var content strings.Builder
	for stream.Next() {
		if choices := stream.Current().Choices; len(choices) > 0 && choices[0].Delta.Content != "" {
			content.WriteString(choices[0].Delta.Content)
			locked(func() {
				conversation = append(conversation[:len(request.Messages)], openai.AssistantMessage(content.String()))
				say("text", choices[0].Delta.Content, nil)
			})
		}
	}
	// The SDK's message has only the status. The reason, the anchor's included, is in the body.
	if refusal, ok := errors.AsType[*openai.Error](stream.Err()); ok {
		reason, _ := io.ReadAll(refusal.Response.Body)
		return fmt.Errorf("%w: %s", refusal, reason)
	}
	return stream.Err()
}

func talk(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Upgrade") == "" {
		w.Write(page)
		return
	}
	// The URL is the credential, so a page on any origin that has it may connect.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{OriginPatterns: []string{"*"}})
	if err != nil {
		return
	}
	defer socket.CloseNow()
	locked(func() {
		// A user who was connected before an upgrade has seen it all.
		if len(conversation) > 0 && r.Header.Get("Driftwood-Resumed") == "" {
			wsjson.Write(r.Context(), socket, map[string]any{"kind": "history", "text": "", "messages": conversation})
		}
		sockets[socket] = true
	})
	defer locked(func() { delete(sockets, socket) })
	for {
		_, question, err := socket.Read(r.Context())
		if err != nil {
			return
		}
		oneAtATime.Lock()
		if err := answer(string(question), socket); err != nil {
			locked(func() { say("error", err.Error(), nil) })
		}
		locked(func() { say("done", "", nil) })
		oneAtATime.Unlock()
	}
}

// With this, `driftwood upgrade` hands the conversation to new code, and users stay connected.
func state(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Driftwood-State", "1")
	if !oneAtATime.TryLock() {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	defer oneAtATime.Unlock()
	if r.Method == http.MethodGet {
		json.NewEncoder(w).Encode(conversation)
	} else if err := json.NewDecoder(r.Body).Decode(&conversation); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

func main() {
	http.HandleFunc("/", talk)
	http.HandleFunc("/.driftwood/state", state)
	// On Driftwood, this gets the connections made to the program's URLs, whatever the address.
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
