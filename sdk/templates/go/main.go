// An agent with one conversation. Each WebSocket message is a question, and the answer streams back.
//
// There is no recovery code. When its machine dies, its variables, its sockets and the model's
// half-finished answer carry on somewhere else. `driftwood build` fetches whatever it imports.
package main

import (
	"cmp"
	"context"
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

var (
	model = cmp.Or(os.Getenv("MODEL"), "gpt-4o-mini")
	// The key is added outside the program: see driftwood.toml.
	completions  = openai.NewChatCompletionService(openai.DefaultClientOptions()...)
	conversation []openai.ChatCompletionMessageParamUnion
	oneAtATime   sync.Mutex
)

func answer(question string, say func(kind, text string)) error {
	conversation = append(conversation, openai.UserMessage(question))
	request := openai.ChatCompletionNewParams{Model: model, Messages: conversation}
	stream := completions.NewStreaming(context.Background(), request)
	defer stream.Close()
	var content strings.Builder
	for stream.Next() {
		if choices := stream.Current().Choices; len(choices) > 0 && choices[0].Delta.Content != "" {
			content.WriteString(choices[0].Delta.Content)
			say("text", choices[0].Delta.Content)
		}
	}
	conversation = append(conversation, openai.AssistantMessage(content.String()))
	// The SDK's message has only the status. The reason, the anchor's included, is in the body.
	if refusal, ok := errors.AsType[*openai.Error](stream.Err()); ok {
		reason, _ := io.ReadAll(refusal.Response.Body)
		return fmt.Errorf("%w: %s", refusal, reason)
	}
	return stream.Err()
}

func talk(w http.ResponseWriter, r *http.Request) {
	// The URL is the credential, so a page on any origin that has it may connect.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{OriginPatterns: []string{"*"}})
	if err != nil {
		return
	}
	defer socket.CloseNow()
	say := func(kind, text string) {
		wsjson.Write(r.Context(), socket, map[string]string{"kind": kind, "text": text})
	}
	for {
		_, question, err := socket.Read(r.Context())
		if err != nil {
			return
		}
		oneAtATime.Lock()
		if err := answer(string(question), say); err != nil {
			say("error", err.Error())
		}
		say("done", "")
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
