.PHONY: build generate model

build:
	go build -o bin/homeport ./cmd/homeport

generate:
	go tool -modfile=tools/go.mod buf generate

# Checks the protocol's models, and that each breaks without any one of its rules. Needs spin and gcc.
model:
	model/check
