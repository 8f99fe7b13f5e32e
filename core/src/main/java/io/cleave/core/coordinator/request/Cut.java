package io.cleave.core.coordinator.request;

import java.util.List;

/** Where to divide a partition. */
public sealed interface Cut {
    /** Equal shares of the measured load, or of the topics if the partition is idle. */
    record ByLoad(int ways) implements Cut {}

    record ByTopics(int ways) implements Cut {}

    /** Each of the hashes starts a new child. */
    record At(List<Long> hashes) implements Cut {}

    /** Gives one topic a partition of its own. */
    record Isolating(String topic) implements Cut {}
}
