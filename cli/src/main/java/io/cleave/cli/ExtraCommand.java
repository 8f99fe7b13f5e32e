package io.cleave.cli;

/**
 * A picocli command that another module adds to {@code cleave}, by listing it under this name in
 * {@code META-INF/services}. It is created on every run, so its constructor must be cheap.
 */
public interface ExtraCommand {}
