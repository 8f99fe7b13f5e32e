package io.cleave.core.format;

import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.rollback.Acknowledged;

/** What one node tells others unasked, to and from {@code directory.proto}. */
final class NoticeMapper {
    private NoticeMapper() {}

    static DirectoryProto.LogNote toProto(Acknowledged note) {
        return DirectoryProto.LogNote.newBuilder()
                .setLogId(note.logId())
                .setEntries(note.entries())
                .setTableEpoch(note.tableEpoch())
                .setAtMs(note.atMs())
                .setAtStoreMs(note.atStoreMs())
                .setTableVersion(note.tableVersion())
                .build();
    }

    static Acknowledged fromProto(DirectoryProto.LogNote proto) {
        return new Acknowledged(
                proto.getLogId(),
                proto.getEntries(),
                proto.getTableEpoch(),
                proto.getAtMs(),
                proto.getTableVersion(),
                proto.getAtStoreMs());
    }
}
