package io.cleave.server.admin.api;

/** The body of every answer that isn't a success. The message says what to do. */
public record ErrorView(String code, String message) {}
