package baton.steps.codec;

import baton.steps.EntityType;
import java.util.List;

public record Catalog(List<Class<?>> classes, List<EntityType> types) {}
