# An import omitted the rows of its first table

- **Found by** a model that tested the fixes: `test/cases/storage/import_drops_first_table`.
- **Symptom.** With the header `Resource:,Owner:` and a second table, only the second was proposed, without a warning. Release 263f522 refused the file.
- **Cause.** The [fix for title rows](title-row-taken-for-header.md) skipped a line that resembles a header, and the rows below it. It checked those only against the later header's columns.
- **Fix.** Such a line is a title only if the lines up to the header are empty, and it has a single cell or the header's name column. Otherwise the import is refused.
- **Test.** `TestLaterHeaderDoesNotHideTheFirstTable`.
- **Cost.** A title such as `Resource: pumps` with more text below it is refused, as in the release, since that text could be a row.
