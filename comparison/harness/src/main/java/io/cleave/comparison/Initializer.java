package io.cleave.comparison;

/** Tells NullAway that a method sets fields before any other uses them. */
public @interface Initializer {}
