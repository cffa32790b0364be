// Command openapi prints the document that nodes serve at /openapi.json. `make sdk-types` generates the clients' types
// from it.
package main

import (
	"fmt"

	"tidewell.dev/homeport/internal/node/api/rest"
)

func main() { fmt.Println(string(rest.OpenAPI())) }
