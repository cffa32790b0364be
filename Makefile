.PHONY: build generate

build:
	go build -o bin/homeport ./cmd/homeport

generate:
	go tool -modfile=tools/go.mod buf generate
