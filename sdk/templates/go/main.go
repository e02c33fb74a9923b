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
	"sync"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/openai/openai-go/v3"
)

//go:embed index.html
var page []byte

const questionBytesMax = 1 << 20

// The role is "user" or "assistant", or else "error" or "stopped" after an answer that is not whole.
type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

var (
	model = cmp.Or(os.Getenv("MODEL"), "gpt-4o-mini")
	// The key is added outside the program: see driftwood.toml.
	completions = openai.NewChatCompletionService(openai.DefaultClientOptions()...)
	oneAtATime  sync.Mutex

	// Guards the rest, so that a newcomer gets each word once: in the history, or after it.
	mu           sync.Mutex
	conversation []message
	sockets      = map[*websocket.Conn]bool{}
	answering    bool
	stop         = func() {}
)

// The caller holds mu.
func say(kind, text string, except *websocket.Conn) {
	answering = kind != "done"
	for socket := range sockets {
		if socket != except {
			wsjson.Write(context.Background(), socket, map[string]string{"kind": kind, "text": text})
		}
	}
}

// record keeps what it says for those who come later. The caller holds mu.
func record(role, content string, except *websocket.Conn) {
	conversation = append(conversation, message{role, content})
	say(role, content, except)
}

func locked(change func()) {
	mu.Lock()
	defer mu.Unlock()
	change()
}

// The caller holds oneAtATime.
func answer(question string, asker *websocket.Conn) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	locked(func() {
		stop = cancel
		record("user", question, asker)
	})
	err := askModel(ctx)
	if err != nil && ctx.Err() != nil {
		locked(func() { record("stopped", "", nil) })
		return nil
	}
	if err != nil {
		locked(func() { record("error", err.Error(), nil) })
	}
	return err
}

func askModel(ctx context.Context) error {
	request := openai.ChatCompletionNewParams{Model: model}
	for _, it := range conversation {
		switch it.Role {
		case "user":
			request.Messages = append(request.Messages, openai.UserMessage(it.Content))
		case "assistant":
			request.Messages = append(request.Messages, openai.AssistantMessage(it.Content))
		}
	}
	stream := completions.NewStreaming(ctx, request)
	defer stream.Close()
	reply, ending := len(conversation), ""
	for stream.Next() {
		for _, choice := range stream.Current().Choices {
			ending = cmp.Or(choice.FinishReason, ending)
			if text := choice.Delta.Content; text != "" {
				locked(func() {
					if len(conversation) == reply {
						conversation = append(conversation, message{Role: "assistant"})
					}
					conversation[reply].Content += text
					say("text", text, nil)
				})
			}
		}
	}
	// The SDK's message has only the status. The reason, the anchor's included, is in the body.
	if refusal, ok := errors.AsType[*openai.Error](stream.Err()); ok {
		reason, _ := io.ReadAll(refusal.Response.Body)
		return fmt.Errorf("%w: %s", refusal, reason)
	}
	if stream.Err() == nil && (ending == "length" || ending == "content_filter") {
		return fmt.Errorf("the model's answer was cut short: %s", ending)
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
	socket.SetReadLimit(questionBytesMax)
	locked(func() {
		// A user who was connected before an upgrade has seen it all.
		if len(conversation) > 0 && r.Header.Get("Driftwood-Resumed") == "" {
			wsjson.Write(r.Context(), socket, map[string]any{"kind": "history", "text": "", "messages": conversation, "answering": answering})
		}
		sockets[socket] = true
	})
	defer locked(func() { delete(sockets, socket) })
	// Questions are answered on the side, so that a request to stop is read meanwhile.
	questions := make(chan string, 16)
	defer close(questions)
	go takeTurns(questions, socket)
	for {
		_, question, err := socket.Read(r.Context())
		if err != nil {
			return
		}
		if len(question) == 0 {
			locked(func() { stop() })
		} else {
			questions <- string(question)
		}
	}
}

func takeTurns(questions <-chan string, asker *websocket.Conn) {
	for question := range questions {
		oneAtATime.Lock()
		if err := answer(question, asker); err != nil {
			log.Print("the answer failed: ", err)
		}
		locked(func() { say("done", "", nil) })
		oneAtATime.Unlock()
	}
}

// With this, `driftwood upgrade` hands the conversation to new code, and users stay connected.
func state(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Driftwood-State", "1")
	mu.Lock()
	defer mu.Unlock()
	if oneAtATime.TryLock() {
		defer oneAtATime.Unlock()
	} else if r.Header.Get("Driftwood-Paused") == "" { // A paused program's turn would never end.
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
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
