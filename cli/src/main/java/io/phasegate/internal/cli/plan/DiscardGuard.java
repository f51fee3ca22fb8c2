package io.phasegate.internal.cli.plan;

import io.phasegate.internal.membership.AdminClient;
import io.phasegate.internal.membership.AdminMethods;
import io.phasegate.internal.protocol.DiscardCheck;

/**
 * Keeps a command that discards the data of an unused version from discarding that of a build which
 * starts meanwhile. The command reads a page, calls {@link #checkPage}, and then changes only those
 * records, each at the revision that it read. A build is admitted before it writes, so the check
 * knows every writer of the page.
 */
public final class DiscardGuard {
  private final AdminClient admin;
  private final DiscardCheck check;
  private final String description;
  private boolean recorded;

  /**
   * Throws if a build uses the version now.
   *
   * @param description the command's entry in the audit log
   */
  public DiscardGuard(AdminClient admin, DiscardCheck check, String description) {
    this.admin = admin;
    this.check = admin.call(AdminMethods.CHECK_DISCARD, check).join();
    this.description = description;
  }

  /** Throws unless the records that have been read may be discarded. */
  public void checkPage() {
    admin.call(AdminMethods.CHECK_DISCARD, check).join();
    if (!recorded) {
      admin.recordStoreAction(check.getFormat(), description).join();
      recorded = true;
    }
  }
}
