package io.cleave.lab.interop;

import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/** Cleave's answer to the questions that match, where it is meant to differ from Kafka's. docs/reference/clients.md lists them. */
record Difference(Pattern questions, Set<Via> ways, String answer) {
    /** @param questions in which an asterisk stands for any text. They match in every stage. */
    static Difference of(String questions, Object answer) {
        String pattern = "([a-z ]+ the move: )?" + Pattern.quote(questions).replace("*", "\\E.*\\Q");
        return new Difference(Pattern.compile(pattern), EnumSet.allOf(Via.class), answer.toString());
    }

    Difference only(Via via) {
        return new Difference(questions, EnumSet.of(via), answer);
    }

    boolean covers(String question, Via via) {
        return ways.contains(via) && questions.matcher(question).matches();
    }
}
