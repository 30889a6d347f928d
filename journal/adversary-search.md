# Searching for attacks on liveness
