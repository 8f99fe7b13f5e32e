/** Frees a node's clients while its process is frozen. {@link io.cleave.server.kafka.frozen.Sentinel} says how. */
package io.cleave.server.kafka.frozen;
