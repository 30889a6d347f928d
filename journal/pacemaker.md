# The pacemaker

## Problem

Liveness rested on 71 tuned constants, and reviews by models stopped the council in several ways that the simulator never tried.
