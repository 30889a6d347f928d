# A shed backlog stalled once the council refused its requests

A model that checked its record of clients' requests found it (`test/cases/record/shed_backlog_stalls_on_refusals`). Members shed a part of a batch of 10,000 calls, and the principal was then revoked.
The calls got their refusals at 10 to 20 a second from an idle council.

**Cause.** A shed call drew on the budget for each of the f + 1 attempts that a refusal needs, and only a success paid for waiting copies.

**Fix.** Once an attempt that was sent after the call's last `OVERLOADED` gets a claim, the attempts that the agreement needs are free, until a member sheds the call again (`isPaced`).
That also covers the retry of an old pending request. A shed call that ends with an agreed refusal or a conflict pays for waiting copies as a successful retry does (`recordFailure`).

**Test.** `TestShedBacklogDrainsWithoutSuccesses`, for refusals and for conflicts. Without the fix most of its 300 calls time out after a minute. With it they end within 10 s of simulated time.
The members' own limits shed the drain about every 100 calls there, and it resumes with the next token.

**Cost.** A faulty member's false refusal of a budgeted retry now causes up to f copies, as its refusal of a first attempt always has. It cannot make the call pay for others, which takes f + 1 members or a certificate.
