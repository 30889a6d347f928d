# Evidence while the signer floods

**Problem.** Gossip is limited to 128 statements a second, and a Byzantine member can sign far more. Any rule that picks what to gossip lets it hide one pair among decoys that look the same.
It [did so](bugs/consensus/flood-hides-equivocation.md) with decoys for a distant view, and with false votes for real heights.

**Decision.** Votes for the current view and window of heights are a class that the protocol bounds: two slots a block for each signer. When a backlog is full, they are verified, kept, and broadcast after 2 s outside the limit.
Receivers compare them and pay no token for them, so the flood cannot use up the tokens on which the 60 s of ordinary gossip rest.

| Option | Verdict |
|---|---|
| A second backlog for current votes, served first | False votes for every height fill it too: ten members at 100 blocks a second sign 2,000 a second. |
| Gossip a random sample | A single pair is found with a probability of about 6%. It is kept only for votes that are read after their round, 16 a second. |
| Send a bitmap or salted digests in place of the votes | A fifth of the bytes, but it needs a request and a reply, and the votes must still be verified first, or forgeries use up the replies. |
| Receivers keep all of the overflow | One faulty gossiper could fill 62 slots a block with forgeries, about 260 MB. |
| Receivers verify it, and keep what is valid | A vote that a flooder shows to one member would cost all 31 a verification. |
| Receivers keep what contradicts a built block, and verify one vote of each frame | Added later, so that the true vote may come up to 2 minutes after the false one, and not only 2 s. A forgery in the sample ends that for its sender for 2 minutes, so a forger gets about one frame kept. |
| Penalize the source of an invalid decoy | It made the member deaf to the very votes that it should compare. |

**Cost**, by arithmetic. Nothing without a full backlog. Ten members that vote falsely for every one of 100 blocks a second make each honest member verify 2,000 more signatures a second, send each peer 230 KB/s, and keep about 85 MB.
An ignored peer is now read at the ordinary limit, as a flooder without forgeries always was.

**Wrong guess.** I expected the changes to the detector to be enough for the scenario `incident`. Its test still missed the conviction in 2 of 6 runs, until the reader stopped pausing after every frame of an ignored peer.

**Forgeries.** My first version dropped a conflicting statement unverified while its sender was over the limit on invalid signatures. A model that tested it hid every pair behind 20 of them.
Such statements now wait in a queue of 1,024 for each sender. Pausing the sender's connection instead would lose nothing, but would again leave the member deaf to a flooder's votes.

**What remains.** A signer with a full backlog can still hide a pair that it splits between members, if the pair is for no current round. It can also hide a pair behind 1,024 waiting invalid signatures.
`TestPairIsFoundBehindAnyNumberOfDecoys` is an expected failure for both.

No detector can close these while it reads a peer faster than it verifies. The signer sends N pairs, one half to each of two members, and only one pair has valid signatures. Digests can show which slots differ, but all N do,
and nothing but a verification tells the valid pair from the others. So any detector that verifies fewer than N misses it with some choice of that pair. The only way out is to stop reading the peer,
which merely renames the lost statements as unreceived, and [loses its real votes too](bugs/consensus/flood-hides-equivocation.md).

Valid signatures do not help for a round that is not current. The signer gives two members N votes each, of which at most one pair shares a slot. Finding it is the problem of set disjointness, which takes on the order of N bits
between the two with any protocol, and the signer chooses N. Only the current rounds are few enough, and those are compared without a limit. A hidden vote has had no effect: one that counts in a QC is verified, kept and compared in any case.
