package io.cleave.lab.interop;

import io.cleave.lab.Needs;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;

/** The questions of {@code interop/python/confluent_questions.py}. */
final class LibrdkafkaScript implements Script.Repeated {
    @Override
    public void prepare(Session session) throws Exception {
        session.create(new NewTopic(session.name("ends"), Optional.of(6), Optional.empty()));
        for (int record = 0; record < 3; record++) {
            for (int partition = 1; partition < 6; partition += 2) {
                session.write(session.name("ends"), partition, System.currentTimeMillis(), "quiet");
            }
        }
    }

    @Override
    public void ask(Session session) throws Exception {
        try (Program program = Program.start(
                Needs.PYTHON, "python/confluent_questions.py", session.servers, session.name(""), session.stage())) {
            for (String line : program.allLines()) {
                String[] parts = line.split("\t", 2);
                session.ask("librdkafka: " + parts[0], () -> parts[1]);
            }
        }
    }
}
