/**
 * What particular Kafka clients need. {@link io.cleave.server.kafka.clients.ClientKind} collects what a connection has shown, and
 * {@link io.cleave.server.kafka.clients.Client} is the only class that draws conclusions from it.
 */
package io.cleave.server.kafka.clients;
