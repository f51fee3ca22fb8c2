/** The Spring Boot starter. docs/spring.md describes it. */
@NullMarked
package io.phasegate.spring;

import org.jspecify.annotations.NullMarked;
