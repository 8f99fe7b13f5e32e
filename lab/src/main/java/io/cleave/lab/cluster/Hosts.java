package io.cleave.lab.cluster;

/** Gives each process of a cluster somewhere to live. */
public interface Hosts extends AutoCloseable {
    Host claim(String process);

    /** Whether it is for this process to run what lives there, as opposed to another machine's part of the lab. */
    default boolean isHere(Host host) {
        return true;
    }

    @Override
    void close();
}
