package io.cleave.server.log.builtin.objects;

import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Upload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The objects of one uploaded ledger. Its entries lie one after the other in numbered <i>parts</i>, and an <i>index</i> has a row
 * of fixed size for each. The index is written last. All of it follows from these fields, so a key never gets other bytes, however
 * late or however often it is written.
 */
public record LedgerObjects(String clusterId, long logId, long ledgerId, long first, long end) {
    /** A part ends with the entry that makes it this long. */
    public static final int PART_BYTES = 8 << 20;

    public static final int ROW_BYTES = 5 * Integer.BYTES;

    /** Where an entry lies. */
    public record Row(int part, int offset, int length, int checksum) {
        public static Row of(int part, int offset, byte[] entry) {
            return new Row(part, offset, entry.length, checksumOf(ByteBuffer.wrap(entry)));
        }

        public boolean describes(byte[] entry) {
            return equals(of(part, offset, entry));
        }
    }

    public static LedgerObjects of(long logId, Ledger uploaded) {
        Upload upload = Objects.requireNonNull(uploaded.upload());
        return new LedgerObjects(upload.clusterId(), logId, uploaded.id(), upload.first(), uploaded.end());
    }

    /** Holds a folder for each log. */
    public static String folderOf(String clusterId) {
        return "cleave/" + clusterId + "/";
    }

    /** Holds a folder for each ledger. */
    public static String folderOf(String clusterId, long logId) {
        return folderOf(clusterId) + logId + "/";
    }

    /** Holds the objects of every upload of the ledger. */
    public static String folderOf(String clusterId, long logId, long ledgerId) {
        return folderOf(clusterId, logId) + ledgerId + "/";
    }

    /** The upload whose index has that name in the ledger's folder. */
    static Optional<LedgerObjects> withIndex(String name, String clusterId, long logId, long ledgerId) {
        Matcher range = INDEX_NAME.matcher(name);
        return range.matches()
                ? Optional.of(new LedgerObjects(
                        clusterId, logId, ledgerId, Long.parseLong(range.group(1)), Long.parseLong(range.group(2))))
                : Optional.empty();
    }

    private static final Pattern INDEX_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})\\.index");

    public String indexKey() {
        return key("index");
    }

    public String partKey(int part) {
        return key(Integer.toString(part));
    }

    /** Its last field is a checksum that also covers which entry it is for. */
    public byte[] encode(long entry, Row row) {
        ByteBuffer fields = ByteBuffer.allocate(2 * Long.BYTES + ROW_BYTES)
                .putLong(ledgerId)
                .putLong(entry);
        fields.putInt(row.part()).putInt(row.offset()).putInt(row.length()).putInt(row.checksum());
        fields.putInt(checksumOf(fields.duplicate().flip()));
        return Arrays.copyOfRange(fields.array(), 2 * Long.BYTES, fields.capacity());
    }

    /** Nothing if the bytes from that offset on aren't that entry's row. */
    public Optional<Row> decode(long entry, byte[] rows, int offset) {
        if (rows.length < offset + ROW_BYTES) {
            return Optional.empty();
        }
        ByteBuffer in = ByteBuffer.wrap(rows, offset, ROW_BYTES);
        return Optional.of(new Row(in.getInt(), in.getInt(), in.getInt(), in.getInt()))
                .filter(row -> Arrays.equals(encode(entry, row), 0, ROW_BYTES, rows, offset, offset + ROW_BYTES));
    }

    private String key(String suffix) {
        return folderOf(clusterId, logId, ledgerId) + first + "-" + end + "." + suffix;
    }

    private static int checksumOf(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
