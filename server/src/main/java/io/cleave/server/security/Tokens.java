package io.cleave.server.security;

import io.cleave.server.config.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who holds which token. Only digests are kept, so the file lets nobody in. A token is 256 random bits, which is why a
 * fast digest without salt will do.
 */
public record Tokens(List<Holder> holders) {
    static final Tokens NONE = new Tokens(List.of());
    static final String NAME = "[\\w][\\w.@-]{0,63}";

    private static final String HEADING = "cleave tokens, format 1";

    public record Holder(String name, Right right, String digest) {}

    static Tokens read(Path file) {
        List<String> lines;
        try {
            lines = Files.readAllLines(file);
        } catch (IOException e) {
            throw new ConfigException("can't read " + file + ": " + e);
        }
        if (lines.isEmpty() || !lines.get(0).equals(HEADING)) {
            throw new ConfigException(
                    "%s doesn't begin with '%s', the only format that this version reads".formatted(file, HEADING));
        }
        return new Tokens(lines.stream()
                .skip(1)
                .filter(line -> !line.isBlank())
                .map(line -> parse(line.strip(), file))
                .toList());
    }

    Optional<Holder> holderOf(String token) {
        String digest = digest(token);
        return holders.stream().filter(holder -> holder.digest().equals(digest)).findFirst();
    }

    boolean has(String name) {
        return holders.stream().anyMatch(holder -> holder.name().equals(name));
    }

    Tokens with(String name, Right right, String token) {
        return new Tokens(Stream.concat(holders.stream(), Stream.of(new Holder(name, right, digest(token))))
                .toList());
    }

    Tokens without(String name) {
        return new Tokens(
                holders.stream().filter(holder -> !holder.name().equals(name)).toList());
    }

    String text() {
        return holders.stream()
                .map(holder -> "%s %s %s\n".formatted(holder.name(), holder.right(), holder.digest()))
                .collect(Collectors.joining("", HEADING + "\n", ""));
    }

    /** The complaint doesn't quote the line, in case somebody has pasted a token there. */
    private static Holder parse(String line, Path file) {
        if (!line.matches(NAME + " (client|viewer|operator) [0-9a-f]{64}")) {
            throw new ConfigException(file + " has a line that isn't 'NAME client|viewer|operator SHA-256'");
        }
        String[] words = line.split(" ", 3);
        return new Holder(words[0], Right.valueOf(words[1].toUpperCase(Locale.ROOT)), words[2]);
    }

    private static String digest(String token) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
