// Package enforcement tests what surrounds a decision on real processes:
// webhooks, the proxy, and the recipes for OpenSSH and sudo.
package enforcement
