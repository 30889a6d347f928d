# Run to completion
