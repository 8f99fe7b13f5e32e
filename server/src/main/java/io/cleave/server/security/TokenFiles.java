package io.cleave.server.security;

import io.cleave.core.access.Right;
import io.cleave.core.access.Token;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The files that a token's holder gets: the secret alone, and for a client also as settings for Java and for kcat. */
public record TokenFiles(Path folder, String name) {
    private static final String FOR_JAVA = """
            security.protocol=SASL_SSL
            ssl.truststore.type=PEM
            ssl.truststore.location=%s
            sasl.mechanism=PLAIN
            sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="%s" password="%s";
            """;
    private static final String FOR_KCAT = """
            security.protocol=SASL_SSL
            ssl.ca.location=%s
            sasl.mechanism=PLAIN
            sasl.username=%s
            sasl.password=%s
            """;

    public TokenFiles {
        if (!name.matches(Token.NAME_PATTERN)) {
            throw new ConfigException(
                    "a token's name is made of up to 64 letters, digits and . _ - @, unlike '%s'".formatted(name));
        }
        folder = folder.toAbsolutePath().normalize();
    }

    public Path token() {
        return folder.resolve(name + ".token");
    }

    /** Like {@link #write}, but it overwrites no file, since that may hold the only copy of a valid secret. */
    public String create(Right right, Path authority) {
        all().filter(Files::exists).findFirst().ifPresent(file -> {
            throw new ConfigException(file + " exists already; move it away, or choose another --dir");
        });
        return write(right, authority);
    }

    /** Renames the files of an earlier token of this name, which the table may still hold, and returns their new ending. */
    Optional<String> setAside() {
        if (all().noneMatch(Files::exists)) {
            return Optional.empty();
        }
        String ending = Stream.iterate(1, number -> number + 1)
                .map(number -> ".old-" + number)
                .filter(each -> all().noneMatch(file -> Files.exists(Path.of(file + each))))
                .findFirst()
                .orElseThrow();
        for (Path file : all().filter(Files::exists).toList()) {
            try {
                Files.move(file, Path.of(file + ending));
            } catch (IOException e) {
                throw new ConfigException("can't move " + file + " out of the way: " + e);
            }
        }
        return Optional.of(ending);
    }

    /** Makes a secret, and returns it. */
    private String write(Right right, Path authority) {
        String secret = Tokens.newSecret();
        KeyFolder.write(token(), secret + "\n");
        if (right == Right.CLIENT) {
            Path trusted = authority.toAbsolutePath();
            KeyFolder.write(folder.resolve(name + ".properties"), FOR_JAVA.formatted(escaped(trusted), name, secret));
            KeyFolder.write(folder.resolve(name + ".kcat"), FOR_KCAT.formatted(trusted, name, secret));
        }
        return secret;
    }

    /** Kafka's tools read their settings as Latin-1, and other programs as UTF-8. */
    private static String escaped(Path path) {
        return path.toString()
                .chars()
                .mapToObj(unit -> unit > '~' || unit == '\\' ? "\\u%04x".formatted(unit) : Character.toString(unit))
                .collect(Collectors.joining());
    }

    public void delete() {
        all().forEach(file -> file.toFile().delete());
    }

    private Stream<Path> all() {
        return Stream.of(".token", ".properties", ".kcat").map(ending -> folder.resolve(name + ending));
    }
}
