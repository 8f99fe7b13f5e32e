package io.cleave.server.kafka.common;

import io.cleave.core.protocol.Control;

/** How many whole copies the cluster's worst record has, as the newest lease holder that has counted them last said. Thread-safe. */
public final class WholeCopies {
    private long fence;
    private volatile int count = ReplicaSet.COPIES;

    public synchronized void learn(Control.LookAt news) {
        if (news.wholeCopies() > 0 && news.fence() >= fence) {
            fence = news.fence();
            count = news.wholeCopies();
        }
    }

    public int count() {
        return count;
    }
}
