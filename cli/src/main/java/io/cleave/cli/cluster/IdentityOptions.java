package io.cleave.cli.cluster;

import io.cleave.core.access.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that name those who may use a token without its secret. */
final class IdentityOptions {
    @Option(
            names = "--oauth",
            paramLabel = "VALUE",
            description = "Clients whose OAuth token has this in the claim that oauth.claim names. Repeatable.")
    private List<String> oauth = new ArrayList<>();

    @Option(
            names = "--certificate",
            paramLabel = "SUBJECT",
            description = "Clients whose certificate has this subject, such as CN=billing,O=Acme. Repeatable.")
    private List<String> subjects = new ArrayList<>();

    /** As the admin API takes them. */
    List<String> given() {
        return new ArrayList<>(Stream.concat(
                        oauth.stream().map(value -> new Identity(Identity.Kind.OAUTH, value)),
                        subjects.stream().map(subject -> new Identity(Identity.Kind.CERTIFICATE, subject)))
                .map(Identity::text)
                .toList());
    }
}
