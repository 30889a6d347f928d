# The API port
