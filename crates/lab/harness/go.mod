module harness

go 1.26.0

require (
	github.com/coder/websocket v1.8.17
	github.com/openai/openai-go/v3 v3.111.0
)

require (
	github.com/tidwall/gjson v1.20.6 // indirect
	github.com/tidwall/match v1.1.1 // indirect
	github.com/tidwall/pretty v1.3.0 // indirect
	github.com/tidwall/sjson v1.2.5 // indirect
)
