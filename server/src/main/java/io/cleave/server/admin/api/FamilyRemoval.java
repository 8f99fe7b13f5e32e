package io.cleave.server.admin.api;

/** The body of a request to remove a family's declaration. Its topics stay. */
public record FamilyRemoval(String prefix) {}
