# Members downloaded a partial segment at every retry

- **Found by** a model that tested the storage: `test/cases/auditing/partial_segment_is_downloaded_repeatedly`.
- **Symptom.** Two segments were lost everywhere, and one member had the start of the first in `partial-HEIGHT`. Four idle members wrote and sent about 30 MiB/s.
- **Cause.** A repair probes its source for the frame at which the archive failed, which the partial segment has. Only one repair can be resumed, so the other gap discarded the progress.
- **Fix.** A repair that starts again probes for the frame at which the last attempt stopped.
  Probing for the segment's last frame was rejected without an attempt: a partial segment could no longer complete a copy in the archive whose start is damaged.
- **Test.** `TestPartialSegmentIsDownloadedOnceBesideAnotherLostSegment`.
- **Cost.** The height is kept in memory, so each restart causes one more download.
