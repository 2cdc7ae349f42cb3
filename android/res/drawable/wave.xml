<vector xmlns:android="http://schemas.android.com/apk/res/android" android:width="24dp" android:height="24dp"
    android:viewportWidth="64" android:viewportHeight="64">
  <path android:strokeColor="#ffffffff" android:strokeWidth="5" android:strokeLineCap="round" android:strokeLineJoin="round"
      android:pathData="M12,25q6.7,-8 13.3,0t13.4,0t13.3,0M12,40q6.7,-8 13.3,0t13.4,0t13.3,0" />
</vector>
