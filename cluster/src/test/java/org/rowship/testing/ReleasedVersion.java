package org.rowship.testing;

/** The releases that this one upgrades. */
public enum ReleasedVersion {
  FORMAT_1("0.1.0", "c697abcde6c0be24702357978ccb5c74778fc2e3"),
  FORMAT_2("0.2.0", "a3aec06506dbf8f0de088e1eb66fe0b4fcf46c2e"),
  FORMAT_3("0.3.0", "341642e10c9b0b07519c9a3a2bc6f4ed8742f308"),
  FORMAT_4("0.4.0", "940583099e121ae54fd3f8c10010a73d912446fc");

  final String release;
  final String commit;

  ReleasedVersion(String release, String commit) {
    this.release = release;
    this.commit = commit;
  }
}
