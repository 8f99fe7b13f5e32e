package io.cleave.server.admin.api;

/** Where a topic's name falls on the ring, whether or not the topic exists. */
public record LocationView(String topic, String hash, long ringVersion, PartitionView partition, String kafka) {}
