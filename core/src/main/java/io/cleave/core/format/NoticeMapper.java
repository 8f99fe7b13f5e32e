package io.cleave.core.format;

import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.protocol.Directory;
import io.cleave.core.rollback.Acknowledged;

/** What one node tells others unasked, to and from {@code directory.proto}. */
final class NoticeMapper {
    private NoticeMapper() {}

    static DirectoryProto.Told toProto(Directory.Told told) {
        DirectoryProto.Told.Builder proto = DirectoryProto.Told.newBuilder().setId(told.id());
        return (told.editsOrDeletes() ? proto.setDeleted(DirectoryProto.Deleted.getDefaultInstance()) : proto).build();
    }

    static DirectoryProto.Told toProto(Directory.Guests news) {
        DirectoryProto.Told.Builder proto = DirectoryProto.Told.newBuilder()
                .setId(news.id())
                .setSentAtNanos(news.sentAtNanos())
                .setEcho(news.echo());
        DirectoryProto.Guests.Builder guests = proto.getGuestsBuilder().setAsOfNanos(news.asOfNanos());
        news.changes()
                .forEach(change -> guests.addChangesBuilder()
                        .setKind(change.kind())
                        .setSubject(change.subject())
                        .setAsker(change.asker())
                        .setConnection(change.connection())
                        .setAgeNanos(change.ageNanos()));
        return proto.build();
    }

    static DirectoryProto.Heard toProto(Directory.Heard heard) {
        return DirectoryProto.Heard.newBuilder()
                .setId(heard.id())
                .setNode(heard.node())
                .setLiveNodes(heard.liveNodes())
                .setEcho(heard.echo())
                .build();
    }

    static Directory.Heard fromProto(DirectoryProto.Heard proto) {
        return new Directory.Heard(proto.getId(), proto.getNode(), proto.getLiveNodes(), proto.getEcho());
    }

    static Directory fromProto(DirectoryProto.Told proto) {
        if (proto.hasGuests()) {
            var changes = proto.getGuests().getChangesList().stream()
                    .map(each -> new Directory.Guests.Change(
                            each.getKind(),
                            each.getSubject(),
                            each.getAsker(),
                            each.getConnection(),
                            each.getAgeNanos()))
                    .toList();
            return new Directory.Guests(
                    proto.getId(), changes, proto.getGuests().getAsOfNanos(), proto.getSentAtNanos(), proto.getEcho());
        }
        return new Directory.Told(
                proto.getId(), proto.hasDeleted() || proto.getEdited().getSettingsCount() > 0);
    }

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
