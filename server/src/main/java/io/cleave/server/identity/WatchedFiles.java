package io.cleave.server.identity;

import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.util.ConfigException;
import io.cleave.server.util.IntervalLimiter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What some files mean, which an operator may replace at any time. While they are unusable, the last good meaning stays. */
final class WatchedFiles<T> {
    private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);

    interface Parser<T> {
        /** @param contents one for each file, with a character for each byte */
        T parse(List<String> contents) throws GeneralSecurityException, IOException;
    }

    private final List<String> files;
    private final String description;
    private final Parser<T> parser;
    private final IntervalLimiter errors = new IntervalLimiter(Duration.ofSeconds(10));
    private List<String> contents;
    private volatile T current;

    /** @param settings those that are empty are left out */
    WatchedFiles(Config config, List<Setting> settings, Parser<T> parser) {
        List<Setting> given =
                settings.stream().filter(each -> !config.text(each).isEmpty()).toList();
        files = given.stream().map(config::text).toList();
        description =
                given.stream().map(each -> each.key() + " " + config.text(each)).collect(Collectors.joining(" and "));
        this.parser = parser;
        try {
            contents = read(files);
            current = parser.parse(contents);
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            throw new ConfigException("can't use " + description + ": " + reasonOf(e));
        }
    }

    /** From any thread. It is the very same object until the files change. */
    T current() {
        return current;
    }

    void reread() {
        try {
            List<String> latest = read(files);
            if (!latest.equals(contents)) {
                current = parser.parse(latest);
                contents = latest;
                LOG.info("now uses the new {}", description);
            }
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            if (errors.isDue()) {
                LOG.error("still uses the earlier {}: {}", description, reasonOf(e));
            }
        }
    }

    private static List<String> read(List<String> files) throws IOException {
        List<String> all = new ArrayList<>();
        for (String file : files) {
            all.add(Files.readString(Path.of(file), StandardCharsets.ISO_8859_1));
        }
        return all;
    }

    private static String reasonOf(Exception failure) {
        return failure instanceof GeneralSecurityException ? String.valueOf(failure.getMessage()) : failure.toString();
    }
}
