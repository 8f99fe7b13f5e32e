package io.cleave.lab.check;

import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import java.util.Arrays;
import java.util.List;

/**
 * Each node's load in each second of timed traffic. It goes by what the clients sent and read, and by who owned it in the table,
 * so it doesn't depend on what the nodes measure.
 */
public final class NodeLoads {
    private final long clockStart;
    private final double[][] bySecondAndNode;

    public NodeLoads(RunRecord run) {
        clockStart = run.clockStart();
        bySecondAndNode = new double[(int) ((run.trafficEnd() - clockStart) / LabClock.SECOND)][0];
    }

    public int seconds() {
        return bySecondAndNode.length;
    }

    public double of(int second, int node) {
        return node < bySecondAndNode[second].length ? bySecondAndNode[second][node] : 0;
    }

    /** @param grants of the append's topic, oldest first */
    void count(AppendHistory append, List<Ownership.Grant> grants) {
        long second = Math.floorDiv(append.dueAt - clockStart, LabClock.SECOND);
        int owner = Ownership.ownerAt(append.dueAt, grants);
        if (second >= 0 && second < seconds() && owner >= 0) {
            add((int) second, owner, append.cost());
        }
    }

    public void add(List<double[]> packed) {
        for (int second = 0; second < packed.size(); second++) {
            for (int node = packed.get(second).length - 1; node >= 0; node--) {
                add(second, node, packed.get(second)[node]);
            }
        }
    }

    List<double[]> packed() {
        return List.of(bySecondAndNode);
    }

    private void add(int second, int node, double load) {
        if (node >= bySecondAndNode[second].length) {
            bySecondAndNode[second] = Arrays.copyOf(bySecondAndNode[second], node + 1);
        }
        bySecondAndNode[second][node] += load;
    }
}
