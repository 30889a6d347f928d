# A leader whose clock was almost 3 s slow blocked every uncertified read

A model that tested the promises ran a leader 2.9 s behind. Its blocks were new enough for a vote and too old for a read, since both limits are 3 s.

A member now also counts as current if its own signature is in the tip's QC, and it first voted at that height within the last 3 s. The QC cannot be older
than that vote, whatever any wall clock says, and every QC has f + 1 honest signers. A member that commits old blocks after a pause does not pass.

Two other fixes were considered. A higher age limit makes every answer staler. Replacing such a leader halves the tolerated clock difference, and adds a timing rule that load could trigger.

Under such a leader, the members outside the QC still refuse, and clients ask others.

Test: `TestSlowLeaderClockBlocksNoReadAtSigners`.
