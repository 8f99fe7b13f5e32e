package io.cleave.core.ring;

/**
 * Where something listens, and who is meant. Hosts and ports pass from one process to another, so a node's addresses
 * also name its disk, and a connection to them is refused by anybody else.
 *
 * @param disk the random id of the node's disk, or {@link #ANY_DISK}
 */
public record Address(String host, int port, long disk) {
    /** For a process without a disk, and for an address from the configuration, where any member may answer. */
    public static final long ANY_DISK = 0;

    public Address(String host, int port) {
        this(host, port, ANY_DISK);
    }

    public static Address parse(String hostAndPort) {
        int colon = hostAndPort.lastIndexOf(':');
        String port = hostAndPort.substring(colon + 1);
        if (colon < 1 || hostAndPort.contains("/") || !port.matches("\\d{1,5}") || Integer.parseInt(port) > 0xffff) {
            throw new IllegalArgumentException("'" + hostAndPort + "' is not HOST:PORT");
        }
        return new Address(hostAndPort.substring(0, colon), Integer.parseInt(port));
    }

    /** An IPv6 address may be written with brackets or without. Certificates and Kafka's clients take it without. */
    public static String withoutBrackets(String host) {
        return host.startsWith("[") && host.endsWith("]") ? host.substring(1, host.length() - 1) : host;
    }

    public Address withoutBrackets() {
        return new Address(withoutBrackets(host), port, disk);
    }

    public Address onDisk(long id) {
        return new Address(host, port, id);
    }

    /** Whether the process with that disk is the one that this address means. */
    public boolean isServedBy(long actualDisk) {
        return disk == ANY_DISK || disk == actualDisk;
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + withoutBrackets(host) + "]" : host) + ":" + port;
    }
}
