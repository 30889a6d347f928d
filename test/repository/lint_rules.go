//go:build ruleguard

package repository

// .ci/rules.go needs this module, and go mod tidy does not read that directory.
import _ "github.com/quasilyte/go-ruleguard/dsl"
