# An import took a title row for the header

**Found by** a model that tested rules version 4.

**Symptom.** A file with the title `Resource: pumps, east` was refused for the unknown type `pumps`.

**Cause.** The first line with a cell that was named `resource` or `principal` was the header, whatever its type.

**Fix.** A line whose name column has a valid type comes first. Without one, the error still names the misspelled type.

**Costs.** None.

**Tests.** `TestTitleThatStartsWithAColumnNameIsNoHeader`.
