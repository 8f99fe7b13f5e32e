package io.cleave.core.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Visits every state that a model can reach, breadth first, so that the story of a violation is a shortest one. */
final class Explorer {
    interface Model<S> {
        S initial();

        /** Gives each state that one step leads to, with that step's name. */
        void steps(S state, BiConsumer<String, S> next);

        /** States that share one count as the same. Among a million, two do so by chance once in 40 million runs. */
        long fingerprint(S state);

        Optional<String> violation(S state);
    }

    /** @param steps the names of all that were taken */
    record Result(long states, Set<String> steps, Optional<String> violation) {}

    private record Story(@Nullable Story before, String step) {}

    private record Reached<S>(S state, Story story) {}

    private Explorer() {}

    static <S> Result explore(Model<S> model) {
        Set<Long> seen = new HashSet<>();
        Set<String> steps = new HashSet<>();
        Queue<Reached<S>> frontier =
                new ArrayDeque<>(List.of(new Reached<>(model.initial(), new Story(null, "start"))));
        while (!frontier.isEmpty()) {
            Reached<S> reached = frontier.remove();
            Optional<String> violation = model.violation(reached.state());
            if (violation.isPresent()) {
                return new Result(
                        seen.size(), steps, violation.map(what -> what + ", after: " + tell(reached.story())));
            }
            model.steps(reached.state(), (step, next) -> {
                if (seen.add(model.fingerprint(next))) {
                    steps.add(step);
                    frontier.add(new Reached<>(next, new Story(reached.story(), step)));
                }
            });
        }
        return new Result(seen.size(), steps, Optional.empty());
    }

    private static String tell(Story last) {
        List<String> steps = new ArrayList<>();
        for (Story story = last; story != null; story = story.before()) {
            steps.add(0, story.step());
        }
        return String.join("; ", steps);
    }
}
