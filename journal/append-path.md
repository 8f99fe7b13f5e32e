# The append path

The path from the owner to the disks is being measured; this entry will hold the roofline and the runs.
