package io.cleave.server.security;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads files that were joined from several. Java's own reader passes over a block that is indented, or in another encoding. */
public final class Pem {
    private static final Pattern UNFINISHED_HEADER = Pattern.compile("\\n-+[A-Z0-9 ]*\\z");

    private Pem() {}

    /** The bytes of every block with that label. Other blocks and text may lie between them. No complaint quotes the file. */
    public static List<InputStream> blocksIn(String file, String label) throws GeneralSecurityException {
        if (file.indexOf(0) >= 0) {
            throw new GeneralSecurityException("it isn't all PEM, since some of it is binary or UTF-16");
        }
        if (UNFINISHED_HEADER.matcher(file).find()) {
            throw new GeneralSecurityException("it is cut short");
        }
        List<InputStream> found = new ArrayList<>();
        Matcher block = Pattern.compile("BEGIN %1$s-(?:----([A-Za-z0-9+/=\\s]+)-----END %1$s)?".formatted(label))
                .matcher(file);
        while (block.find()) {
            if (block.group(1) == null) {
                throw new GeneralSecurityException(
                        "its %s number %d is cut short or damaged".formatted(label, found.size() + 1));
            }
            found.add(Base64.getMimeDecoder()
                    .wrap(new ByteArrayInputStream(block.group(1).getBytes(StandardCharsets.US_ASCII))));
        }
        return found;
    }
}
