# One bad object stopped all uploads and evictions

**Found by** a model that tested the storage.

**Symptom.** After a flipped bit in a frame's length, every pass of every member failed with `unexpected EOF`. An object that always answered 500 or
404 did the same.

**Cause.** A frame that extends beyond the requested range was taken for a failed request. A pass stopped at a failed request, and the next began with
the same segment. The scrub kept it due in the same way.

**Fix.** Such a frame is damage, and `NoSuchKey` is a missing object. A pass takes the segments with the fewest failures first; it still stops at a
failed request, so that an outage costs one timeout a pass. The scrub moves on, and retries between its turns with a doubling delay.

**Test.** `TestDamagedObjectIsReplacedBeforeEviction/frame_length` and `TestFailingObjectBlocksNoOtherSegment`.
