// An agent with one tool, on the Eino framework. Each WebSocket message is a question, and the answer
// streams back. Nothing here is particular to Driftwood.
package main

import (
	"context"
	"io"
	"log"
	"net/http"
	"os"

	"github.com/cloudwego/eino-ext/components/model/openai"
	"github.com/cloudwego/eino/adk"
	"github.com/cloudwego/eino/components/tool"
	"github.com/cloudwego/eino/components/tool/utils"
	"github.com/cloudwego/eino/compose"
	"github.com/cloudwego/eino/schema"
	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

type place struct {
	City string `json:"city"`
}

func getWeather(_ context.Context, where place) (string, error) {
	return "sunny in " + where.City, nil
}

func newRunner(ctx context.Context) (*adk.Runner, error) {
	// The anchor adds the key: see driftwood.toml.
	model, err := openai.NewChatModel(ctx, &openai.ChatModelConfig{Model: "gpt-4o-mini", BaseURL: os.Getenv("OPENAI_BASE_URL")})
	if err != nil {
		return nil, err
	}
	weather, err := utils.InferTool("get_weather", "Today's weather in a city.", getWeather)
	if err != nil {
		return nil, err
	}
	agent, err := adk.NewChatModelAgent(ctx, &adk.ChatModelAgentConfig{
		Model:       model,
		ToolsConfig: adk.ToolsConfig{ToolsNodeConfig: compose.ToolsNodeConfig{Tools: []tool.BaseTool{weather}}},
	})
	if err != nil {
		return nil, err
	}
	return adk.NewRunner(ctx, adk.RunnerConfig{Agent: agent, EnableStreaming: true}), nil
}

func answer(ctx context.Context, runner *adk.Runner, question string, say func(kind, text string)) error {
	events := runner.Query(ctx, question)
	for event, ok := events.Next(); ok; event, ok = events.Next() {
		if event.Err != nil {
			return event.Err
		}
		if event.Output == nil || event.Output.MessageOutput.Role != schema.Assistant {
			continue
		}
		stream := event.Output.MessageOutput.MessageStream
		defer stream.Close()
		for chunk, err := stream.Recv(); err != io.EOF; chunk, err = stream.Recv() {
			if err != nil {
				return err
			}
			say("text", chunk.Content)
		}
	}
	return nil
}

func main() {
	runner, err := newRunner(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	http.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		socket, err := websocket.Accept(w, r, nil)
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
			if err := answer(r.Context(), runner, string(question), say); err != nil {
				say("error", err.Error())
			}
			say("done", "")
		}
	})
	log.Fatal(http.ListenAndServe("localhost:8080", nil))
}
