/** How the scenario runner launches and controls an application process. */
@NullMarked
package io.phasegate.harness.spec;

import org.jspecify.annotations.NullMarked;
