package org.tidewater.node;

import java.util.Timer;
import java.util.TimerTask;

/** Repeats the most pressing alarm. It has a clock of its own, so an alarm goes on while the node is down. */
final class Ringer {
    private final Timer timer = new Timer("ringer", true);
    private final Node.Listener listener;
    private final long periodMs;
    private Alarm real;
    private Alarm trial;
    private Alarm ringing;
    private TimerTask repeats;
    private boolean hasEnded;

    Ringer(Node.Listener listener, long periodMs) {
        this.listener = listener;
        this.periodMs = periodMs;
    }

    /** Null is none. */
    synchronized void setReal(Alarm alarm) {
        real = alarm;
        update();
    }

    /** It gives way to a real one. */
    synchronized void setTrial(Alarm alarm) {
        trial = alarm;
        update();
    }

    synchronized void end() {
        hasEnded = true;
        update();
        timer.cancel();
    }

    private void update() {
        Alarm next = hasEnded ? null : real != null ? real : trial;
        boolean isSame = next == null ? ringing == null : ringing != null && next.id.equals(ringing.id);
        ringing = next;
        if (isSame) return;
        if (repeats != null) repeats.cancel();
        if (next == null) {
            listener.quiet();
            return;
        }
        repeats = new TimerTask() {
            @Override
            public void run() {
                ring();
            }
        };
        timer.schedule(repeats, 0, periodMs);
    }

    private synchronized void ring() {
        if (ringing != null) listener.ring(ringing);
    }
}
