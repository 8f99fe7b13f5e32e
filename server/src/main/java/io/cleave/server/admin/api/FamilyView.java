package io.cleave.server.admin.api;

/**
 * A family of topics. It is also the body of a request to declare one.
 *
 * @param unlisted whether Kafka's request for all topics leaves its members out
 */
public record FamilyView(String prefix, boolean unlisted) {}
