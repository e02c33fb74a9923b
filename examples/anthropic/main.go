// Answers each WebSocket message with a stream from Anthropic's SDK.
package main

import (
	"log"
	"net/http"
	"os"

	"github.com/anthropics/anthropic-sdk-go"
	"github.com/anthropics/anthropic-sdk-go/option"
	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// The anchor replaces the key.
var client = anthropic.NewClient(option.WithAPIKey("unused"))

func talk(w http.ResponseWriter, r *http.Request) {
	// The URL is the credential, so a page on any origin that has it may connect.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{OriginPatterns: []string{"*"}})
	if err != nil {
		return
	}
	defer socket.CloseNow()
	for {
		_, question, err := socket.Read(r.Context())
		if err != nil {
			return
		}
		stream := client.Messages.NewStreaming(r.Context(), anthropic.MessageNewParams{
			Model:     anthropic.Model(os.Getenv("MODEL")),
			MaxTokens: 1024,
			Messages:  []anthropic.MessageParam{anthropic.NewUserMessage(anthropic.NewTextBlock(string(question)))},
		})
		for stream.Next() {
			if text := stream.Current().Delta.Text; text != "" {
				wsjson.Write(r.Context(), socket, map[string]string{"kind": "text", "text": text})
			}
		}
		stream.Close()
		if err := stream.Err(); err != nil {
			log.Print(err)
			return
		}
		wsjson.Write(r.Context(), socket, map[string]string{"kind": "done"})
	}
}

func main() {
	log.Fatal(http.ListenAndServe("localhost:8080", http.HandlerFunc(talk)))
}
