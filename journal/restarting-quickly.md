# Restarting quickly

## The question for several machines

At full size, half of the nodes served again 22 s after a full restart, and the machines were busy throughout. How much of that comes from the compilers, from clients that knock before anything is served, and from repair?
It depends on eight cold JVMs and a thousand writers' connections sharing eight cores, so an eighth of Kestrel's machines should answer it: six of 8 cores, and four of 4 for the load.
