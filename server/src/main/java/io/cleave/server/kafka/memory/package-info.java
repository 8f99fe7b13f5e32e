/** How much of a process its Kafka clients may take up, and how their tokens share it. Start at {@link io.cleave.server.kafka.memory.MemoryPools}. */
package io.cleave.server.kafka.memory;
