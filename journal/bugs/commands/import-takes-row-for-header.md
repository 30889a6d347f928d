# An import took a row for its header

**Found by** a model that tested the fixes (`governance/import_takes_row_for_header`).

**Symptom.** A file with the header `Resource:,Owner:` and the row `pump/a,Principal` was refused. Release 263f522 imported it.

**Cause.** The [fix for title rows](title-row-taken-for-header.md) preferred any later cell `principal` or `resource` to one that ends in a colon.

**Fix.** The first line that resembles a header is the header, as in the release. A later line replaces it only if the table cannot be read, or a row up to that line is invalid.

**Costs.** None.

**Tests.** `TestRowWithAColumnNameAsValueIsNoHeader`.
