# A failed read of `mirror.json` discarded the mirror's last frame

A model that tested the storage fixes found it (`test/cases/storage/manifest_read_error_discards_tail`). With one `EIO` and an older source, `audit mirror` exited 0 and the mirror shrank from 6 entries to 1.

**Cause.** `Mirror.loadManifest` took every error for damage, and the repair overwrote the file.

**Fix.** An error of the operating system, other than a missing file, fails the update before any file changes.

**Test.** `TestUnreadableManifestIsNotReplaced`.

**Cost.** The operator must move a manifest away if it stays unreadable.
