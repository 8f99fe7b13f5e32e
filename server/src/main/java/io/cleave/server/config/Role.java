package io.cleave.server.config;

/** What a process does. One process may have any of these. */
public enum Role {
    NODE,
    COORDINATOR,
    STORE
}
