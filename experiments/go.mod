module github.com/bulwark-council/bulwark/experiments

go 1.26.0

require (
	github.com/bulwark-council/bulwark v0.0.0
	github.com/hashicorp/golang-lru/v2 v2.0.7
	github.com/supranational/blst v0.3.17
)

require (
	github.com/google/uuid v1.6.0 // indirect
	github.com/oasisprotocol/curve25519-voi v0.0.0-20230904125328-1f23a7beb09a // indirect
	golang.org/x/crypto v0.60.0 // indirect
	golang.org/x/mod v0.43.0 // indirect
	golang.org/x/sys v0.50.0 // indirect
	golang.org/x/text v0.44.0 // indirect
)

replace github.com/bulwark-council/bulwark => ../
