# The batch equation with AVX-512

Status: built, measured and not chosen. It is `experiments/avx512-signatures.patch`.
The project gets its speed in Go, on well-kept libraries, and writes each piece of logic once. This is curve arithmetic of our own, and a second implementation of which signatures are valid that only some processors run.
Take it up again only as part of a reviewed library.

## The problem

With 31 members at 2,000 actions a second and their redemptions, `certificate.VerifyAll` took 28% of the members' CPU time, and 21% of the clients'. No other item had over 7%, apart from system calls.
[Earlier work](cpu-roofline.md#what-was-not-taken) had found nothing left in the way that we call the library, whose AVX2 code multiplies the four coordinates of one point, and decompresses without vectors.

## The design

AVX-512 IFMA multiplies eight pairs of 52-bit integers at once. Package `multiscalar` puts another term of the equation in each lane. It decompresses the points, builds a table of 0 to 8 times each, and runs Straus's method with signed digits of 4 bits.

These choices limit the risk of a wrong verdict, but do not remove it:

- The assembly has four functions: multiply, add, subtract, and a selection from a table. The formulas are in Go, and are complete, so no input takes another path.
- Each function carries its result, so one bound on the limbs holds everywhere. The tests draw limbs at that bound, and compare with `math/big`.
- It keeps no cache. Decompressing a key again is cheaper than the library's lookup and table.
- Hashing, the check of s, the random coefficients and the merging of keys are shared with the library's path. `TestVerifyAllAgreesWithSingleVerification` runs both paths, with the ZIP-215 vectors.
- A single signature, and each one of a batch that has failed, is still verified by the library.

A processor without IFMA uses the library, as does a build with the tag `purego`. Intel's server processors have it from Ice Lake on, and AMD's from Zen 4.

## Measurements

These are three alternating runs of `go test ./certificate -bench VerifyAll -cpu 1` on a busy AMD EPYC with IFMA, in µs for each signature. `GODEBUG=cpu.avx512ifma=off` selects the library.

| Batch | Library | AVX-512 |
|---|---|---|
| A QC of 21 | 26.5, 25.5, 18.0 | 12.6, 12.4, 7.7 |
| 20 requests | 28.3, 26.5, 16.5 | 9.3, 7.8, 8.4 |
| 256 requests | 18.1, 17.3, 11.8 | 5.5, 6.6, 5.5 |

Signatures are 26 to 32% of a member, so that would save about a sixth of its CPU time. It was not measured in a council of 31: the only idle machine with 32 cores was a Zen 3, which I noticed after three runs had shown no difference.
