# During an outage of the archive, no audit crossed two segments that shared no holder

**Found by** a model that tested the fifth release.

**Symptom.** Each segment had a running holder, but an export across their boundary exited 4, and so did `get` of the last entries before it. With 31 members that holds for about 200 of 60,000 boundaries.

**Cause.** A run of frames up to a QC, a proof and a tile each come from one member, which needs the frames on both sides of the boundary.

**Fix.** A member whose archive fails reads an evicted frame from the segment's holders, and verifies it against its own index. It does so only for clients, so no request can circle between members.

**Rejected.** Keeping the frames at both ends of each evicted segment changes the format, helps no segment that is already evicted, and needs auditors that combine sources too.

**Tests.** `TestHoldersServeEvictedFramesDuringAnOutageOfTheArchive`.
