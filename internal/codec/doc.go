// Package codec converts between values and the bytes that cross a trust boundary:
//
//   - the canonical binary formats, on top of cryptobyte, with big-endian integers;
//   - JSON files, which it parses strictly;
//   - text as editors and Windows shells save it;
//   - untrusted text, which it escapes for terminals and web pages.
package codec
