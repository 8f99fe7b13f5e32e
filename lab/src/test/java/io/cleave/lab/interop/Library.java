package io.cleave.lab.interop;

import io.cleave.lab.Needs;
import java.util.List;

/** The clients for which {@code interop/} has a copier. */
enum Library {
    JAVA("./run-java", "kafka", "io.cleave.interop.JavaCopier"),
    CONSOLE("kafka/console-copier"),
    SPRING("./run-java", "spring", "io.cleave.interop.SpringCopier"),
    CONFLUENT_KAFKA(Needs.PYTHON, "python/confluent_copier.py"),
    KAFKA_PYTHON(Needs.PYTHON, "python/kafka_python_copier.py"),
    KAFKAJS("node", "kafkajs/copier.js"),
    SARAMA("sarama/target/copier");

    private final String[] command;

    Library(String... command) {
        this.command = command;
    }

    /** Relative to {@code interop/}. */
    List<String> command() {
        return List.of(command);
    }

    /** Some clients join their group again when the node that they are connected to fails, as they do with Kafka. */
    boolean rejoinsAtANewCoordinator() {
        return this == KAFKAJS || this == SARAMA;
    }
}
