/**
 * Kafka's connections, at a node and at a gateway. {@link io.cleave.server.kafka.wire.Api} declares the requests, {@link
 * io.cleave.server.kafka.wire.Connection} carries them, and a handler sees each as a {@link io.cleave.server.kafka.wire.KafkaRequest}.
 */
package io.cleave.server.kafka.wire;
