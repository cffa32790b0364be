version: v2
inputs:
  - directory: bin/schema
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go]
    out: .
    opt: module=tidewell.dev/homeport
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-grpc]
    out: .
    opt: module=tidewell.dev/homeport
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: module=tidewell.dev/homeport,features=marshal+unmarshal+size+clone
