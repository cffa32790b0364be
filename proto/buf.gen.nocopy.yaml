# Runs after buf.gen.yaml, and adds UnmarshalVTUnsafe, whose strings and bytes point into its input.
# List every package that is decoded so, and those whose messages it contains: a message without the
# method is silently decoded by reflection.
version: v2
inputs:
  - directory: bin/schema
    paths:
      - bin/schema/internal/core/call
      - bin/schema/internal/core/shard/mirror
      - bin/schema/internal/core/shard/ownership
      - bin/schema/internal/core/shard
      - bin/schema/homeportv1
plugins:
  - local: [go, tool, -modfile=tools/go.mod, protoc-gen-go-vtproto]
    out: .
    opt: module=tidewell.dev/homeport,features=marshal+unmarshal+unmarshal_unsafe+size+clone
