# What a split's worst second waits for

## The gateway's one attempt
