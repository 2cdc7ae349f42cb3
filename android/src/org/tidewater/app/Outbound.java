package org.tidewater.app;

import android.content.ContentProvider;
import android.content.ContentValues;
import android.content.Context;
import android.database.Cursor;
import android.database.MatrixCursor;
import android.net.Uri;
import android.os.ParcelFileDescriptor;
import android.provider.OpenableColumns;
import java.io.File;
import java.io.FileNotFoundException;

/** The two files that another app can be given: our own signed package, and the place for a camera's photo. */
public final class Outbound extends ContentProvider {
    static final Uri PACKAGE = Uri.parse("content://org.tidewater.app.files/tidewater.apk");
    static final Uri PHOTO = Uri.parse("content://org.tidewater.app.files/photo.jpg");
    static final String PACKAGE_TYPE = "application/vnd.android.package-archive";

    static File photo(Context context) {
        return new File(context.getCacheDir(), "photo.jpg");
    }

    private File file(Uri uri) {
        return PHOTO.equals(uri) ? photo(getContext()) : new File(getContext().getApplicationInfo().sourceDir);
    }

    @Override
    public ParcelFileDescriptor openFile(Uri uri, String mode) throws FileNotFoundException {
        return ParcelFileDescriptor.open(file(uri), ParcelFileDescriptor.parseMode(PHOTO.equals(uri) ? mode : "r"));
    }

    @Override
    public Cursor query(Uri uri, String[] wanted, String where, String[] values, String order) {
        String[] all = {OpenableColumns.DISPLAY_NAME, OpenableColumns.SIZE};
        MatrixCursor table = new MatrixCursor(wanted == null ? all : wanted);
        table.newRow().add(all[0], uri.getLastPathSegment()).add(all[1], file(uri).length());
        return table;
    }

    @Override
    public String getType(Uri uri) {
        return PHOTO.equals(uri) ? "image/jpeg" : PACKAGE_TYPE;
    }

    @Override
    public boolean onCreate() {
        return true;
    }

    @Override
    public Uri insert(Uri uri, ContentValues values) {
        return null;
    }

    @Override
    public int delete(Uri uri, String where, String[] values) {
        return 0;
    }

    @Override
    public int update(Uri uri, ContentValues values, String where, String[] arguments) {
        return 0;
    }
}
