package io.cleave.lab.check;

/** What the checker made of one load machine's history: small enough to send anywhere. */
public record Findings() {}
