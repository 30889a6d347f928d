# The portal and the console collapsed the spaces in signed text

**Found by** a model that reviewed requests in the portal.

**Symptom.** A reviewer saw one space where the parameters had two. Justifications were shown in the same way.

**Cause.** The style sheet left these fields to the browser's default for white space.

**Fix.** Every field keeps its spaces, also at the end of a wrapped line.

**Test.** `TestSignedSpacesAreShownInChromium`.
