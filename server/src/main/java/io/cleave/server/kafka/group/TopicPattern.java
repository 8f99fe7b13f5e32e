package io.cleave.server.kafka.group;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/**
 * A member's regular expression, which must match the whole of a topic's name.
 *
 * @param prefix with which every match begins
 */
record TopicPattern(Pattern compiled, String prefix) {
    static final int MAX_LENGTH = 4096;

    /** The library writes each counted repetition out, however large that gets. */
    private static final long MAX_SIZE = 20_000;

    private static final Pattern COUNT = Pattern.compile("([)}?*+E]?)\\{(?:\\d*,)?(\\d{1,9}),?\\}");

    /** librdkafka puts each pattern in brackets. */
    private static final Pattern ONE_GROUP = Pattern.compile("\\(([^()?][^()]*)\\)");

    private static final Pattern LITERAL_START = Pattern.compile("\\^?((?:[\\w-]|\\\\[.-])*)");

    /** One that surely is a group, so that a choice inside it leaves the start alone. Any other choice gives no prefix. */
    private static final Pattern INNERMOST_GROUP = Pattern.compile("\\([\\w|-]*\\)");

    /** A repetition reaches back over flags and an empty quotation. */
    private static final Pattern MAY_MAKE_OPTIONAL = Pattern.compile("\\+*(?:[?*{]|\\(\\?|\\\\Q)");

    /** @throws PatternSyntaxException also if it is too large */
    static TopicPattern of(String text) {
        if (text.length() > MAX_LENGTH || sizeOf(text) > MAX_SIZE) {
            throw new PatternSyntaxException("the pattern is too long, or repeats too much");
        }
        return new TopicPattern(Pattern.compile(text), prefixOf(text));
    }

    /** At most. */
    private static double sizeOf(String text) {
        double added = text.length();
        double factor = 1;
        for (Matcher count = COUNT.matcher(text); count.find(); ) {
            int times = Math.max(1, Integer.parseInt(count.group(2)));
            if (count.group(1).isEmpty()) {
                added += times;
            } else {
                factor *= times;
            }
        }
        return added * factor;
    }

    private static String prefixOf(String text) {
        Matcher bracketed = ONE_GROUP.matcher(text);
        String inner = bracketed.matches() ? bracketed.group(1) : text;
        Matcher start = LITERAL_START.matcher(inner);
        boolean hidesBrackets = inner.contains("[") || inner.contains("\\Q") || inner.contains("\\(");
        String outsideGroups =
                hidesBrackets ? inner : INNERMOST_GROUP.matcher(inner).replaceAll("");
        if (outsideGroups.contains("|") || !start.lookingAt()) {
            return "";
        }
        String literal = start.group(1).replace("\\", "");
        boolean mayLackLast = !literal.isEmpty()
                && MAY_MAKE_OPTIONAL.matcher(inner.substring(start.end())).lookingAt();
        return mayLackLast ? literal.substring(0, literal.length() - 1) : literal;
    }
}
