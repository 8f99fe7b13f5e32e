package io.cleave.lab.workload;

/** Something that happens to the cluster. Its trigger is armed once the event above it has fired. */
public record Event(Trigger trigger, Action action) {}
