package io.cleave.cli.topic;

import com.google.common.collect.AbstractIterator;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Lines with one character for each byte. Only a line feed ends one, so a carriage return is part of its value. */
final class InputLines extends AbstractIterator<String> {
    private final InputStream in;
    private boolean ended;

    InputLines(InputStream in) {
        this.in = new BufferedInputStream(in);
    }

    @Override
    protected @Nullable String computeNext() {
        StringBuilder line = new StringBuilder();
        while (!ended) {
            int next = read();
            if (next == '\n') {
                return line.toString();
            }
            ended = next < 0;
            if (!ended) {
                line.append((char) next);
            }
        }
        return line.isEmpty() ? endOfData() : line.toString();
    }

    private int read() {
        try {
            return in.read();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
