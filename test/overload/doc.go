// Package overload checks on real processes that no load replaces a correct
// leader or leaves an honest request unanswered (P8).
package overload
