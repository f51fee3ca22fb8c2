/** The Spring Boot starter. docs/reference/spring.md describes it. */
@NullMarked
package io.phasegate.spring;

import org.jspecify.annotations.NullMarked;
