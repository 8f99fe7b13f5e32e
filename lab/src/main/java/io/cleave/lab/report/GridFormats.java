package io.cleave.lab.report;

import static io.cleave.lab.report.WaitsPlot.escape;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cleave.lab.report.time.Grid;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a {@link Grid} for each kind of report. */
final class GridFormats {
    private GridFormats() {}

    /** In Markdown, with its columns lined up, so that it suits both a terminal and the journal. */
    static String text(Grid grid) {
        List<List<String>> cells = cellsOf(grid);
        int[] widths = IntStream.range(0, grid.columns().size())
                .map(column ->
                        cells.stream().mapToInt(row -> row.get(column).length()).reduce(2, Math::max))
                .toArray();
        List<String> rule = IntStream.range(0, widths.length)
                .mapToObj(column -> "-".repeat(widths[column] - 1) + (column == 0 ? "-" : ":"))
                .toList();
        return Stream.concat(Stream.of(cells.get(0), rule), cells.stream().skip(1))
                .map(row -> IntStream.range(0, widths.length)
                        .mapToObj(column ->
                                ("%" + (column == 0 ? "-" : "") + widths[column] + "s").formatted(row.get(column)))
                        .collect(Collectors.joining(" | ", "| ", " |\n")))
                .collect(Collectors.joining("", grid.title() + "\n", ""));
    }

    static String html(Grid grid) {
        return cellsOf(grid).stream()
                .map(row ->
                        row.stream().map(cell -> "<td>" + escape(cell)).collect(Collectors.joining("", "<tr>", "\n")))
                .collect(Collectors.joining(
                        "", "<h3>" + escape(grid.title()) + "</h3><table class=\"grid\">", "</table>\n"));
    }

    static void addTo(ArrayNode tables, Grid grid) {
        ArrayNode rows = tables.addObject()
                .put("table", grid.key())
                .put("title", grid.title())
                .putArray("rows");
        for (Grid.Row row : grid.rows()) {
            ObjectNode json = rows.addObject().put(grid.columns().get(0), row.label());
            for (int i = 0; i < row.values().size(); i++) {
                json.put(grid.columns().get(i + 1), Numbers.rounded(row.values().get(i)));
            }
        }
    }

    private static List<List<String>> cellsOf(Grid grid) {
        Stream<List<String>> rows = grid.rows().stream()
                .map(row -> Stream.concat(
                                Stream.of(row.label()),
                                row.values().stream().map(value -> value.isNaN() ? "" : Numbers.text(value)))
                        .toList());
        return Stream.concat(Stream.of(grid.columns()), rows).toList();
    }
}
