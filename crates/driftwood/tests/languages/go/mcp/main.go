// The official MCP client, with OpenAI's SDK for the model, as tests/languages/turn.rs expects an agent.
package main

import (
	"context"
	"encoding/json"
	"log"
	"net/http"
	"os"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/openai/openai-go/v3"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func answer(ctx context.Context, question string, say func(kind, text string)) {
	client := mcp.NewClient(&mcp.Implementation{Name: "mcp-client", Version: "v1.0.0"}, nil)
	session := must(client.Connect(ctx, &mcp.StreamableClientTransport{Endpoint: os.Getenv("MCP_URL")}, nil))
	defer session.Close()

	request := openai.ChatCompletionNewParams{Model: "gpt-4o-mini"}
	request.Messages = append(request.Messages, openai.UserMessage(question))
	for _, tool := range must(session.ListTools(ctx, nil)).Tools {
		function := openai.FunctionDefinitionParam{Name: tool.Name, Parameters: tool.InputSchema.(map[string]any)}
		request.Tools = append(request.Tools, openai.ChatCompletionFunctionTool(function))
	}
	model := openai.NewChatCompletionService(openai.DefaultClientOptions()...)
	for {
		var whole openai.ChatCompletionAccumulator
		stream := model.NewStreaming(ctx, request)
		for stream.Next() {
			whole.AddChunk(stream.Current())
			for _, choice := range stream.Current().Choices {
				say("text", choice.Delta.Content)
			}
		}
		message := must(whole, stream.Err()).Choices[0].Message
		if len(message.ToolCalls) == 0 {
			return
		}
		request.Messages = append(request.Messages, message.ToParam())
		for _, call := range message.ToolCalls {
			params := &mcp.CallToolParams{Name: call.Function.Name, Arguments: json.RawMessage(call.Function.Arguments)}
			result := must(session.CallTool(ctx, params)).Content[0].(*mcp.TextContent)
			request.Messages = append(request.Messages, openai.ToolMessage(result.Text, call.ID))
		}
	}
}

func main() {
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		socket := must(websocket.Accept(w, r, nil))
		defer socket.CloseNow()
		say := func(kind, text string) {
			wsjson.Write(r.Context(), socket, map[string]string{"kind": kind, "text": text})
		}
		for {
			_, question, err := socket.Read(r.Context())
			if err != nil {
				return
			}
			answer(r.Context(), string(question), say)
			say("done", "")
		}
	})
	log.Fatal(http.ListenAndServe(":8080", nil))
}
