package io.cleave.core.ring;

/** Where something listens. */
public record Address(String host, int port) {
    public static Address parse(String hostAndPort) {
        int colon = hostAndPort.lastIndexOf(':');
        String port = hostAndPort.substring(colon + 1);
        if (colon < 1 || !port.matches("\\d{1,5}") || Integer.parseInt(port) > 0xffff) {
            throw new IllegalArgumentException("'" + hostAndPort + "' is not HOST:PORT");
        }
        return new Address(hostAndPort.substring(0, colon), Integer.parseInt(port));
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
