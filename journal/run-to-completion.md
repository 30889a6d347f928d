# From socket to vote to socket

**Problem.** A member slept about 56 times for each block, and a wake-up costs more than the message that causes it.
