# Messages of empty elements exhausted members and clients

**Found by** a model that tested faults reported for comparable systems.

**Symptom.** A caller without a key took a member to 3.7 GiB with first messages of a stream. Two unpinned `GetCouncil` responses did the same, and
one stream response took a client to 800 MiB.

**Cause.** Messages were bounded in bytes only, and two bytes decode to a struct of about a hundred.

**Fix.** One codec counts the fields, nested ones included, before it decodes: 4,096 for a request, also in JSON, and 131,072 for a response. Connect
decodes errors and a stream's end without the codec, so the client's transport bounds those to 64 KiB.

**Cost.** One pass over the tags of a message that has more bytes than the limit has fields.

**Test.** `TestRequestWithManyElementsIsRefusedBeforeItIsDecoded` and `TestResponsesAreBoundedBeforeTheyAreDecoded`.
