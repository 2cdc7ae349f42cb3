package org.tidewater.app;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;

/** Starts the node after the first unlock that follows a boot, and after an upgrade, unless the user has stopped it. */
public final class Boot extends BroadcastReceiver {
    @Override
    public void onReceive(Context context, Intent intent) {
        if (!Keeper.settings(context).getBoolean(Keeper.IS_STOPPED, false)) Keeper.start(context);
    }
}
