# A compressed gRPC call got an invalid response header

A model that tested the connectors found it (`test/cases/connectors/compressed_grpc_call_gets_invalid_header`). With gzip enabled, Python's grpcio failed every call with `UNKNOWN`, "Stream removed".

**Cause.** Members accept no compression. When its negotiation fails, connect-go sends an empty `grpc-encoding`, or an empty `connect-content-encoding` on a Connect stream.

**Fix.** `refuseCompression` answers before the handler, in every protocol: `unimplemented`, with the remedy, and `identity` as the accepted encoding.

**Test.** `TestCompressedCallIsRefusedWithValidHeaders`.

**Cost.** Three header lookups for each call, and none for the messages of a stream.
