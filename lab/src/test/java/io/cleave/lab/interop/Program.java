package io.cleave.lab.interop;

import io.cleave.lab.Needs;
import io.cleave.lab.os.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** A running program of {@code interop/}. One that takes orders answers each line with a line. */
public record Program(Process process, Path errors) implements AutoCloseable {
    public static Program start(String... command) throws IOException {
        Path errors = Files.createTempFile("interop", ".errors");
        var builder = new ProcessBuilder(command).directory(Needs.interop().toFile());
        return new Program(Programs.startTied(builder.redirectError(errors.toFile())), errors);
    }

    /** @param settings librdkafka's, as {@code key=value} with commas between */
    static Program librdkafka(String servers, String settings) throws IOException {
        return start(Needs.PYTHON, "python/confluent_steps.py", servers, settings);
    }

    static Program kafkajs(String servers) throws IOException {
        return start("node", "kafkajs/sender.js", servers);
    }

    static Program sarama(String servers) throws IOException {
        return start(Needs.interop() + "/sarama/target/sender", servers);
    }

    /** The console's producer is Java's. */
    static Map<Library, Program> wideSenders(String servers) throws IOException {
        Map<Library, Program> all = new EnumMap<>(sendersWithHomes(servers));
        all.putAll(Map.of(
                Library.JAVA, start("./run-java", "kafka", "io.cleave.interop.WideSender", servers),
                Library.SPRING,
                        start("./run-java", "spring", "kafka/src/main/java/io/cleave/interop/WideSender.java", servers),
                Library.CONFLUENT_KAFKA, start(Needs.PYTHON, "python/wide_sender.py", "confluent", servers),
                Library.KAFKA_PYTHON, start(Needs.PYTHON, "python/wide_sender.py", "kafka-python", servers)));
        return all;
    }

    /** The wide senders that are shown one broker. */
    static Map<Library, Program> sendersWithHomes(String servers) throws IOException {
        return Map.of(
                Library.KAFKAJS, start("node", "kafkajs/wide-sender.js", servers),
                Library.SARAMA, start(Needs.interop() + "/sarama/target/wide-sender", servers));
    }

    String order(String line) throws IOException {
        tell(line);
        return answer();
    }

    void tell(String line) throws IOException {
        process.outputWriter().append(line).append('\n').flush();
    }

    String answer() throws IOException {
        String answer = process.inputReader().readLine();
        if (answer == null) {
            throw failure();
        }
        return answer;
    }

    /** Waits for it to end. */
    public List<String> allLines() throws IOException {
        List<String> lines = process.inputReader().lines().toList();
        if (Programs.exitCodeOf(process) != 0) {
            throw failure();
        }
        return lines;
    }

    private AssertionError failure() throws IOException {
        return new AssertionError("the program has failed: " + Files.readString(errors));
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly();
        Files.delete(errors);
    }
}
