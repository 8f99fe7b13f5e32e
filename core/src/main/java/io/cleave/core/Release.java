package io.cleave.core;

/** The release that this code belongs to. */
public final class Release {
    /** What Cleave's client and gateways call themselves in Kafka's ApiVersions. */
    public static final String SOFTWARE_NAME = "cleave";

    /** As in pom.xml, which a test checks. */
    public static final String VERSION = "0.2.0";

    private Release() {}
}
