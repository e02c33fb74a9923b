//go:build sdk

package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
)

// With the tag sdk, the harness is an agent on OpenAI's SDK, which keeps one conversation.
func init() {
	converse = (*agent).converseThroughSDK
}

var (
	// The lab takes a second request for one answer as a broken promise.
	client       = openai.NewClient(option.WithBaseURL(os.Getenv("MODEL_URL")+"/v1"), option.WithAPIKey("unused"), option.WithMaxRetries(0))
	conversation []openai.ChatCompletionMessageParamUnion
)

// A turn that fails adds only its question to the conversation.
func (a *agent) converseThroughSDK(ask ask) (result string, err error) {
	if ask.Opens {
		conversation = nil
	}
	conversation = append(conversation, openai.UserMessage(ask.Text))
	text, call, err := a.streamAnswer(ask.Turn)
	if err != nil {
		return "", err
	}
	said := openai.AssistantMessage(text)
	if call == nil {
		conversation = append(conversation, said)
		return "", nil
	}
	name, arguments := call.Function.Name, call.Function.Arguments
	if result, err = a.callTool(ask.Turn, &toolCall{name, arguments}); err != nil {
		return "", err
	}
	said.OfAssistant.ToolCalls = []openai.ChatCompletionMessageToolCallUnionParam{{
		OfFunction: &openai.ChatCompletionMessageFunctionToolCallParam{
			ID:       call.ID,
			Function: openai.ChatCompletionMessageFunctionToolCallFunctionParam{Name: name, Arguments: arguments},
		},
	}}
	conversation = append(conversation, said, openai.ToolMessage(result, call.ID))
	return result, nil
}

func (a *agent) streamAnswer(turn int) (string, *openai.ChatCompletionChunkChoiceDeltaToolCall, error) {
	origin := option.WithHeader("Lab-Origin", fmt.Sprintf("%d %d - %s", a.index, turn, a.chain.stamp()))
	prompt := openai.ChatCompletionNewParams{Model: "lab", Messages: conversation}
	stream := client.Chat.Completions.NewStreaming(context.Background(), prompt, origin)
	defer stream.Close()
	var text strings.Builder
	var call *openai.ChatCompletionChunkChoiceDeltaToolCall
	for stream.Next() {
		chunk := stream.Current()
		if news := chunk.Choices[0].Delta; len(news.ToolCalls) > 0 {
			call = &news.ToolCalls[0]
		} else if news.Content != "" {
			text.WriteString(news.Content)
			a.chain.observe([]byte(news.Content))
			a.mu.Lock()
			a.send(body{Delta: &delta{chunk.ID, a.progress.Events, news.Content}})
			a.progress.Events++
			a.mu.Unlock()
		}
	}
	return text.String(), call, stream.Err()
}
