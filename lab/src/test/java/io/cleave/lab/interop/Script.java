package io.cleave.lab.interop;

import java.util.List;
import java.util.Map;

/** Requests that are put to Kafka and to Cleave alike. Between the two parts, Cleave goes through a split and a kill. */
interface Script {
    void before(Session session) throws Exception;

    void after(Session session) throws Exception;

    default List<Difference> differences() {
        return List.of();
    }

    /** Answers that Kafka must give, where the script would show nothing otherwise. */
    default Map<String, String> kafkasAnswers() {
        return Map.of();
    }

    /** One that asks the same questions in both parts. */
    interface Repeated extends Script {
        void prepare(Session session) throws Exception;

        void ask(Session session) throws Exception;

        @Override
        default void before(Session session) throws Exception {
            prepare(session);
            session.beginStage("before");
            ask(session);
        }

        @Override
        default void after(Session session) throws Exception {
            session.beginStage("after");
            ask(session);
        }
    }
}
