package io.cleave.core.sim;

import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.util.List;

/**
 * Creates and deletes one topic over and over, and checks in between that it stays as it was left. It has one request
 * out at a time, so it always knows what the answer must be, unless its last change is still in doubt.
 */
final class Churner {
    private static final long POLL = 200 * World.MS;

    private final World world;
    private final Client client;
    private final String topic;
    private boolean exists;
    private boolean inDoubt;
    private boolean changing = true;
    private int confirmations;
    private int asked;

    Churner(Cluster cluster, String topic) {
        this.world = cluster.world;
        this.client = new Client(cluster);
        this.topic = topic;
        pauseThenAsk();
    }

    void stopChanging() {
        changing = false;
    }

    /** Grows each time that the topic is found as it should be. */
    int confirmations() {
        return confirmations;
    }

    private void pauseThenAsk() {
        asked++;
        world.after(world.between(20 * World.MS, World.SECOND), this::ask);
    }

    private void ask() {
        TopicAction change = exists ? TopicAction.DELETE : TopicAction.CREATE;
        TopicAction action = inDoubt || (changing && world.chance(0.4)) ? change : TopicAction.CHECK;
        client.refreshRing();
        NodeHost node = client.route(topic);
        int request = asked;
        boolean wasInDoubt = inDoubt;
        inDoubt = action != TopicAction.CHECK;
        int life = node.life();
        node.call(broker -> broker.manage(action, List.of(topic), outcomes -> {
            world.trace(() -> node + " answers " + outcomes + " to " + action + " " + topic);
            answered(action, outcomes.get(0), wasInDoubt);
            pauseThenAsk();
        }));
        watchForCrash(node, life, request);
    }

    private void watchForCrash(NodeHost node, int life, int request) {
        world.after(POLL, () -> {
            if (asked == request && node.life() != life) {
                pauseThenAsk();
            } else if (asked == request) {
                watchForCrash(node, life, request);
            }
        });
    }

    private void answered(TopicAction action, Outcome outcome, boolean wasInDoubt) {
        if (outcome == Outcome.NOT_OWNER) {
            inDoubt = wasInDoubt;
        } else if (outcome != Outcome.UNKNOWN) {
            boolean found =
                    action == TopicAction.CREATE ? outcome == Outcome.ALREADY_EXISTS : outcome != Outcome.NO_SUCH_TOPIC;
            world.require(
                    found == exists || wasInDoubt,
                    () -> "%s was left %s, but %s gave %s"
                            .formatted(topic, exists ? "there" : "deleted", action, outcome));
            exists = action == TopicAction.CHECK ? exists : action == TopicAction.CREATE;
            inDoubt = false;
            confirmations++;
        }
    }
}
