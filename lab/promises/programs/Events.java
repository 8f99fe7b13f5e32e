import java.io.FileWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the record for the Java programs. They write while the file "write" exists. */
final class Events {
    private final PrintWriter out;

    Events(String name) throws IOException {
        out = new PrintWriter(new FileWriter(name + ".jsonl"), true);
    }

    static double now() {
        return System.nanoTime() / 1e9;
    }

    static boolean isWriting() {
        return Files.exists(Path.of("write"));
    }

    static void awaitWriting() throws InterruptedException {
        while (!isWriting()) {
            Thread.sleep(100);
        }
    }

    /** Takes names and values by turns, and leaves out those that are null. */
    void log(String kind, Object... fields) {
        StringBuilder line = new StringBuilder("{\"k\":\"" + kind + "\",\"at\":" + now());
        for (int i = 0; i < fields.length; i += 2) {
            Object value = fields[i + 1];
            if (value != null) {
                String quote = value instanceof Number ? "" : "\"";
                line.append(",\"" + fields[i] + "\":" + quote + value.toString().replaceAll("[\"\\\\\\s]", " ") + quote);
            }
        }
        out.println(line + "}");
    }
}
