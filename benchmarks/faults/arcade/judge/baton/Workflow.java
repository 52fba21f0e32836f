package baton;

public @interface Workflow {}
