package io.cleave.core.testlogs;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The part of one log that may explain a failure: warnings, errors, reasons for closing connections, and whatever
 * bypassed the logger, such as an uncaught exception. A repeated message is kept once, so that a flood of one warning
 * doesn't push out the cause.
 */
final class LogDigest {
    private static final int MAX_MESSAGES = 200;
    private static final int MAX_LINE_LENGTH = 500;
    private static final int MAX_FRAMES = 5;
    private static final int MAX_CAUSES = 3;

    private static final Pattern LOGGED = Pattern.compile("(\\S+) (TRACE|DEBUG|INFO|WARN|ERROR) (.*)");

    /** Ports, durations and session ids differ between repeats. Shorter numbers usually name a node, so they count. */
    private static final Pattern INCIDENTAL = Pattern.compile("0x\\p{XDigit}+|\\d{3,}");

    private static final Pattern SEED = Pattern.compile("with the seed (-?\\d+)");

    /** The first line of a message's latest occurrence. Whatever bypassed the logger counts as an error. */
    record Headline(String time, boolean isError, String text) {}

    /** By their text without the incidental numbers, in the order of their latest occurrence. */
    private final Map<String, Message> messages = new LinkedHashMap<>();

    private final List<String> seeds = new ArrayList<>();

    private @Nullable Message current;
    private String latestTime = "";
    private int forgotten;

    synchronized void add(String fullLine) {
        String line = fullLine.length() > MAX_LINE_LENGTH ? fullLine.substring(0, MAX_LINE_LENGTH) + "..." : fullLine;
        Matcher logged = LOGGED.matcher(line);
        if (line.startsWith("\t") || line.startsWith("Caused by: ")) {
            if (current != null) {
                current.addToTrace(line);
            }
        } else if (logged.matches()) {
            latestTime = logged.group(1);
            SEED.matcher(line).results().forEach(seed -> seeds.add(seed.group(1)));
            boolean isError = logged.group(2).equals("ERROR");
            boolean wanted = isError || logged.group(2).equals("WARN") || line.contains("Closing the connection");
            current = wanted ? keep(line, new Headline(latestTime, isError, logged.group(3)), latestTime) : null;
        } else if (!line.isBlank()) {
            current = keep(line, new Headline(latestTime, true, line), "");
        }
    }

    private Message keep(String line, Headline headline, String time) {
        String key = INCIDENTAL.matcher(headline.text()).replaceAll("#");
        Message earlier = messages.remove(key);
        Message message = earlier == null
                ? new Message(line, headline, 1, time)
                : new Message(line, headline, earlier.count + 1, earlier.firstTime);
        messages.put(key, message);
        if (messages.size() > MAX_MESSAGES) {
            messages.remove(messages.keySet().iterator().next());
            forgotten++;
        }
        return message;
    }

    synchronized boolean isEmpty() {
        return messages.isEmpty();
    }

    /** One for each start of the process. */
    synchronized List<String> seeds() {
        return List.copyOf(seeds);
    }

    synchronized List<Headline> headlines() {
        return messages.values().stream().map(message -> message.headline).toList();
    }

    /** The latest messages that fit in so many characters, oldest first, after a line that counts the others. */
    synchronized String latest(int maxLength) {
        List<Message> all = new ArrayList<>(messages.values());
        Deque<String> shown = new ArrayDeque<>();
        int length = 0;
        for (int i = all.size() - 1; i >= 0; i--) {
            String text = all.get(i).toString();
            length += text.length();
            if (length > maxLength) {
                break;
            }
            shown.addFirst(text);
        }
        int leftOut = forgotten + all.size() - shown.size();
        return (leftOut == 0 ? "" : "(" + leftOut + " earlier messages are left out)\n") + String.join("", shown);
    }

    private static final class Message {
        private final String line;
        private final Headline headline;
        private final int count;
        private final String firstTime;
        private final StringBuilder trace = new StringBuilder();
        private int frames;
        private int causes;

        Message(String line, Headline headline, int count, String firstTime) {
            this.line = line;
            this.headline = headline;
            this.count = count;
            this.firstTime = firstTime;
        }

        /** Keeps the top frames of the exception and of its first causes. */
        void addToTrace(String next) {
            if (!next.startsWith("\t") && ++causes <= MAX_CAUSES) {
                frames = 0;
                trace.append(next).append('\n');
            } else if (causes <= MAX_CAUSES && ++frames <= MAX_FRAMES) {
                trace.append(next).append('\n');
            }
        }

        @Override
        public String toString() {
            String since = firstTime.isEmpty() ? "" : " since " + firstTime;
            return line + (count == 1 ? "" : " [" + count + " times" + since + "]") + "\n" + trace;
        }
    }
}
