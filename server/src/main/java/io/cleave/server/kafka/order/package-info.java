/**
 * Keeps a change that its client has given up from undoing a later one. {@code Ordering} says what orders each request,
 * {@code Subjects} what a change is about, and {@code Precedence} which connection has had the last word on that.
 */
package io.cleave.server.kafka.order;
