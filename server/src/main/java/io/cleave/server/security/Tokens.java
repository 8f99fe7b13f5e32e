package io.cleave.server.security;

import io.cleave.common.Secrets;
import io.cleave.common.TextFile;
import io.cleave.core.access.Right;
import io.cleave.core.access.Token;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who holds which token. Only digests are kept, so the file lets nobody in. A token is 256 random bits, which is why a
 * fast digest without salt will do.
 */
public record Tokens(List<Token> holders) {
    static final Tokens NONE = new Tokens(List.of());
    private static final int SECRET_BYTES = 32;

    private static final String HEADING = "cleave tokens, format 1";

    public static String newSecret() {
        byte[] random = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(random);
        return Secrets.PREFIX + HexFormat.of().formatHex(random);
    }

    /** Whether {@link #newSecret} may have made it. */
    public static boolean isWellFormed(String secret) {
        return secret.matches(Secrets.PREFIX + "[0-9a-f]{" + 2 * SECRET_BYTES + "}");
    }

    static Tokens read(Path file) {
        return of(textOf(file), file);
    }

    static String textOf(Path file) {
        try {
            return TextFile.read(file);
        } catch (IOException e) {
            throw new ConfigException("can't read " + file + ": " + e);
        }
    }

    /** @param file where the text is from, for complaints */
    static Tokens of(String text, Path file) {
        List<String> lines = text.strip().lines().toList();
        if (lines.isEmpty() || !lines.get(0).strip().equals(HEADING)) {
            throw new ConfigException(
                    "%s doesn't begin with '%s', the only format that this version reads".formatted(file, HEADING));
        }
        return new Tokens(lines.stream()
                .skip(1)
                .filter(line -> !line.isBlank())
                .map(line -> parse(line.strip(), file))
                .toList());
    }

    boolean has(String name) {
        return holders.stream().anyMatch(holder -> holder.name().equals(name));
    }

    Tokens with(String name, Right right, String token) {
        return new Tokens(Stream.concat(holders.stream(), Stream.of(Token.fromFile(name, right, digest(token))))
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
    private static Token parse(String line, Path file) {
        if (!line.matches(Token.NAME_PATTERN + " (client|viewer|operator) " + Token.DIGEST_PATTERN)) {
            throw new ConfigException(file + " has a line that isn't 'NAME client|viewer|operator SHA-256'");
        }
        String[] words = line.split(" ", 3);
        return Token.fromFile(words[0], Right.valueOf(words[1].toUpperCase(Locale.ROOT)), words[2]);
    }

    public static String digest(String token) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
