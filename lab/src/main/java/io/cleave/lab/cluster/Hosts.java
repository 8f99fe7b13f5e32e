package io.cleave.lab.cluster;

/** Gives each process of a cluster somewhere to live. */
public interface Hosts extends AutoCloseable {
    Host claim(String process);

    @Override
    void close();
}
