package io.cleave.common;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that people edit. */
public final class TextFile {
    private TextFile() {}

    /** Without the byte order mark that some editors add. */
    public static String read(Path file) throws IOException {
        try {
            return Files.readString(file).replace("\uFEFF", "");
        } catch (CharacterCodingException e) {
            throw new IOException("it isn't UTF-8 text; save it as UTF-8", e);
        }
    }
}
