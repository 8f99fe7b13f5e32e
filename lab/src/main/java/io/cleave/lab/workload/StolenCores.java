package io.cleave.lab.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.cleave.common.TextFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A recording of how many cores each machine's host withheld.
 *
 * @param byMachine for each machine that has a column, its withheld cores in each second
 */
public record StolenCores(Map<Integer, List<Double>> byMachine) {
    public static final StolenCores NONE = new StolenCores(Map.of());

    /** Of each recorded machine. */
    private static final int CORES = 8;

    private static final Pattern MACHINE = Pattern.compile("(?i)machine[ _-]?(\\d{1,6})");
    private static final Pattern HEADER =
            Pattern.compile("(?im)^(.*[,;\\t|])?[ \"]*" + MACHINE + "[ \"]*([,;\\t|].*)?$");
    private static final Pattern NUMBER = Pattern.compile("\\+?(\\d+[.,]?\\d*|[.,]\\d+)([eE][-+]?\\d+)?");

    /** The share of that second for which the machine runs. The recording repeats. */
    public double shareOf(int machine, long second) {
        List<Double> seconds = byMachine.getOrDefault(machine, List.of(0.0));
        return 1 - seconds.get(Math.floorMod(second, seconds.size())) / CORES;
    }

    static StolenCores read(Path file) {
        try {
            return parse(TextFile.read(file));
        } catch (NoSuchFileException e) {
            throw new WorkloadException(
                    "cluster.stolen_cores: there is no " + file + "; the path is relative to the workload");
        } catch (JsonProcessingException e) {
            throw new WorkloadException(
                    "cluster.stolen_cores: " + file + " isn't valid CSV: " + e.getOriginalMessage());
        } catch (IOException | WorkloadException e) {
            throw new WorkloadException("cluster.stolen_cores: " + file + ": " + e.getMessage());
        }
    }

    /** Lines above the header are titles, and the header shows what separates the cells. */
    static StolenCores parse(String text) throws IOException {
        Matcher header = HEADER.matcher(text);
        if (!header.find()) {
            throw new WorkloadException("it needs a header such as second,machine0,machine1");
        }
        char separator = (char) ";\t|"
                .chars()
                .filter(each -> header.group().indexOf(each) >= 0)
                .findFirst()
                .orElse(',');
        long line = text.substring(0, header.start()).lines().count();
        List<List<String>> rows = rowsOf(text.substring(header.start()), separator);
        Columns columns = new Columns(rows.get(0));
        for (int i = 1; i < rows.size(); i++) {
            if (!rows.get(i).stream().allMatch(String::isBlank)) {
                columns.add(rows.get(i), line + i + 1);
            }
        }
        return columns.recording();
    }

    private static List<List<String>> rowsOf(String text, char separator) throws IOException {
        try (MappingIterator<List<String>> rows = new CsvMapper()
                .readerForListOf(String.class)
                .with(CsvParser.Feature.WRAP_AS_ARRAY)
                .with(CsvParser.Feature.TRIM_SPACES)
                .with(CsvSchema.emptySchema().withColumnSeparator(separator))
                .readValues(text)) {
            return rows.readAll();
        }
    }

    /** Finds columns by their names, so their order doesn't matter, and others are ignored. */
    private static final class Columns {
        private final List<String> names;
        private final Map<Integer, Integer> placeOfMachine = new TreeMap<>();
        private final TreeMap<Double, Map<Integer, Double>> bySecond = new TreeMap<>();
        private int placeOfSecond = -1;

        Columns(List<String> names) {
            this.names = names;
            for (int place = 0; place < names.size(); place++) {
                String name = names.get(place).strip();
                Matcher machine = MACHINE.matcher(name);
                if (machine.matches() && placeOfMachine.put(Integer.valueOf(machine.group(1)), place) != null) {
                    throw new WorkloadException("the header names " + name + " twice");
                }
                placeOfSecond = name.matches("(?i)seconds?") ? place : placeOfSecond;
            }
        }

        void add(List<String> row, long line) {
            if (row.stream().skip(names.size()).anyMatch(cell -> !cell.isBlank())) {
                throw new WorkloadException(
                        "line %d has %d cells, but the header has %d".formatted(line, row.size(), names.size()));
            }
            Map<Integer, Double> cores = new TreeMap<>();
            placeOfMachine.forEach((machine, place) -> cores.put(machine, number(row, place, line, CORES)));
            double second = placeOfSecond < 0 ? bySecond.size() : number(row, placeOfSecond, line, Long.MAX_VALUE);
            if (bySecond.put(second, cores) != null) {
                throw new WorkloadException("line %d repeats second %s".formatted(line, row.get(placeOfSecond)));
            }
        }

        private double number(List<String> row, int place, long line, long most) {
            String cell = place < row.size() ? row.get(place).strip() : "";
            double value = NUMBER.matcher(cell).matches() ? Double.parseDouble(cell.replace(',', '.')) : Double.NaN;
            if (Double.isNaN(value) || value > most) {
                throw new WorkloadException("line %d has '%s' for %s: it must be a number %s"
                        .formatted(
                                line,
                                cell,
                                names.get(place),
                                most == CORES ? "from 0 to " + CORES : "that isn't negative"));
            }
            return value;
        }

        StolenCores recording() {
            if (bySecond.isEmpty()) {
                throw new WorkloadException("it has no line below its header");
            }
            Map<Integer, List<Double>> byMachine = new TreeMap<>();
            double expected = bySecond.firstKey();
            for (Map.Entry<Double, Map<Integer, Double>> second : bySecond.entrySet()) {
                if (second.getKey() != expected++) {
                    throw new WorkloadException(
                            "it needs one line for each second, but has none for second %.0f".formatted(expected - 1));
                }
                second.getValue()
                        .forEach((machine, cores) -> byMachine
                                .computeIfAbsent(machine, absent -> new ArrayList<>())
                                .add(cores));
            }
            return new StolenCores(Collections.unmodifiableMap(byMachine));
        }
    }
}
